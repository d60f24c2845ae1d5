package org.trixel.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.trixel.client.TrixelClient;
import org.trixel.node.process.Logging;

/** The {@code trixel} command's process. */
public final class Main {
    private static final Duration CLEAN_UP_TIMEOUT = Duration.ofSeconds(30);

    private Main() {}

    static void main(String[] arguments) {
        runAndExit(arguments, List.of());
    }

    /**
     * Runs one command line, and ends the JVM with its exit status.
     *
     * @param externalCommands picocli classes from another jar, each of which replaces an {@link ExternalCommand}
     */
    public static void runAndExit(String[] arguments, List<Class<?>> externalCommands) {
        CountDownLatch finished = new CountDownLatch(1);
        if (arguments.length > 0 && arguments[0].equals("node")) {
            Logging.forServer();
        } else {
            Logging.forClient();
            cancelOnSignal(Thread.currentThread(), finished);
        }
        var out = new PrintWriter(System.out, true);
        var err = new PrintWriter(System.err, true);
        int status = new TrixelCommand(out, err, TrixelClient::fromEnvironment, externalCommands).execute(arguments);
        finished.countDown();
        System.exit(status);
    }

    /** Turns Ctrl-C and SIGTERM into an interruption, and lets the command remove its temporary files. */
    private static void cancelOnSignal(Thread command, CountDownLatch finished) {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            command.interrupt();
            var _ = Uninterruptibles.awaitUninterruptibly(finished, CLEAN_UP_TIMEOUT);
        }));
    }
}
