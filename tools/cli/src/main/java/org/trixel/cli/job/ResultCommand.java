package org.trixel.cli.job;

import java.nio.file.Path;
import org.trixel.model.result.JobId;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code trixel result}: waits for a job that was submitted earlier, through any node, and saves its result. */
@Command(name = "result", description = "Waits for a submitted job and saves its result.")
public final class ResultCommand extends FetchingCommand {
    @Parameters(paramLabel = "JOB_ID", description = "As `submit` printed it, at most a day ago.")
    String job;

    @Option(
            names = {"-o", "--output"},
            paramLabel = "OUT",
            required = true,
            description = OUTPUT_HELP)
    Path output;

    @Override
    public void run() {
        fetch(output, (sink, client, progress) -> client.result(new JobId(job), sink, progress));
    }
}
