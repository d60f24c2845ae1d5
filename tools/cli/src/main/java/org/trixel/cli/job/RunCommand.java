package org.trixel.cli.job;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trixel.cli.terminal.JsonObject;
import org.trixel.client.JobText;
import org.trixel.client.SaveReport;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code trixel run}: where a job begins. It reads the job's file and calls {@code TrixelClient.run}, which sends the
 * job to a coordinator, and streams the result back into the output file. With {@code --save}, the result stays on the nodes.
 */
@Command(name = "run", description = "Runs a job and saves its result.")
public final class RunCommand extends FetchingCommand {
    @Mixin
    JobOptions job;

    @Option(
            names = {"-o", "--output"},
            paramLabel = "OUT",
            description = OUTPUT_HELP)
    @Nullable
    Path output;

    @Option(
            names = "--save",
            paramLabel = "NAME",
            description = "Makes the result a dataset, or replaces the steps in its range there.")
    @Nullable
    String dataset;

    private record Saved(JobSummary summary, long version) implements JsonObject {
        @Override
        public Map<String, @Nullable Object> members() {
            Map<String, @Nullable Object> members = JsonObject.membersOf(summary);
            members.put("version", version);
            return members;
        }
    }

    @Override
    public void run() {
        if (output != null && dataset == null) {
            JobText text = job.read();
            // The JSON always has the job's id.
            fetch(
                    output,
                    (sink, client, progress) -> terminal().wantsJson()
                            ? client.runForId(text, job.snapshot(), sink, progress)
                            : client.run(text, job.snapshot(), sink, progress));
        } else if (output == null && dataset != null) {
            save(job.read(), dataset);
        } else {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "Say where the result goes, with one of --output OUT and --save NAME.");
        }
    }

    private void save(JobText text, String name) {
        long start = System.nanoTime();
        SaveReport report =
                request("Computing " + name, (client, progress) -> client.save(text, job.snapshot(), name, progress));
        JobSummary summary = JobSummary.of(report.job(), Duration.ofNanos(System.nanoTime() - start));
        terminal()
                .answer(
                        new Saved(summary, report.version()),
                        () -> summary.describe("dataset %s, as version %d,".formatted(name, report.version())));
    }
}
