package org.trixel.cli.command;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.function.BiFunction;
import org.trixel.cli.terminal.ProgressLine;
import org.trixel.cli.terminal.TimeLeft;
import org.trixel.client.ProgressListener;
import org.trixel.client.TrixelClient;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import picocli.CommandLine.Option;

/**
 * The base of every command that calls a federation through a {@link TrixelClient}. It adds the option
 * {@code --timeout}, and shows a {@link ProgressLine} while a request runs.
 */
public abstract class ClientCommand extends AnsweringCommand {
    @Option(
            names = "--timeout",
            paramLabel = "T",
            defaultValue = "60s",
            description = "How long to wait without progress (default: ${DEFAULT-VALUE}).")
    Duration timeout;

    protected final Duration timeout() {
        return timeout;
    }

    protected final TrixelClient connect() {
        if (timeout.isZero()) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "--timeout must be longer than 0s.");
        }
        return newClient();
    }

    protected TrixelClient newClient() {
        return context().connect(timeout);
    }

    /** Connects, and shows progress for as long as the request takes. */
    protected final <T> T request(String activity, BiFunction<TrixelClient, ProgressListener, T> request) {
        try (TrixelClient client = connect();
                var line = new ProgressLine(terminal(), activity)) {
            var timeLeft = new TimeLeft(Ticker.systemTicker());
            return request.apply(client, fraction -> line.show(activity + ": " + timeLeft.at(fraction)));
        }
    }
}
