package org.trixel.cli.dataset;

import java.util.List;
import org.trixel.cli.command.ClientCommand;
import org.trixel.client.TrixelClient;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;
import picocli.CommandLine.Parameters;

/** The base of the commands whose first argument is a dataset's name. */
abstract class NamedDatasetCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The dataset.")
    String name;

    /** The two values of {@code --time}, in the dataset's calendar. */
    final TimeRange range(List<String> time, TrixelClient client) {
        Calendar calendar = client.dataset(name).dataset().schema().calendar();
        long start = calendar.parse(time.get(0));
        long end = calendar.parse(time.get(1));
        if (start > end) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "--time runs backwards, from %s to %s. Give the start first.",
                    time.get(0),
                    time.get(1));
        }
        return new TimeRange(start, end);
    }
}
