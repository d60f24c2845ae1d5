package org.trixel.cli.job;

import java.nio.file.Path;
import java.time.Duration;
import org.trixel.cli.command.ClientCommand;
import org.trixel.client.JobReport;
import org.trixel.client.ProgressListener;
import org.trixel.client.TrixelClient;
import org.trixel.formats.write.ResultFile;
import org.trixel.model.result.ResultSink;

/**
 * The base of {@code run} and {@code result}, which stream a job's result into a {@link ResultFile} and then print a
 * {@link JobSummary}. The file appears only when it is complete; after a failure, an older file stays as it was.
 */
abstract class FetchingCommand extends ClientCommand {
    static final String OUTPUT_HELP = "Ends in .nc, .zarr or .csv. It appears only when it is whole.";

    interface Fetch {
        JobReport into(ResultSink sink, TrixelClient client, ProgressListener progress);
    }

    final void fetch(Path output, Fetch fetch) {
        long start = System.nanoTime();
        JobReport report;
        try (ResultFile file = ResultFile.create(output)) {
            report = request(
                    "Computing " + output.getFileName(), (client, progress) -> fetch.into(file, client, progress));
        }
        JobSummary summary = JobSummary.of(report, Duration.ofNanos(System.nanoTime() - start));
        terminal().answer(summary, () -> summary.describe(output));
    }
}
