package org.trixel.cli.job;

import com.google.common.collect.ImmutableMap;
import org.trixel.cli.command.ClientCommand;
import org.trixel.model.result.JobId;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code trixel cancel}: stops a job's work on every node, for good. */
@Command(name = "cancel", description = "Stops one of your jobs, for good. An operator may stop anyone's.")
public final class CancelCommand extends ClientCommand {
    @Parameters(paramLabel = "JOB_ID", description = "As `submit` or `jobs` printed it.")
    String job;

    @Override
    public void run() {
        var _ = request("Cancelling", (client, _) -> {
            client.cancel(new JobId(job));
            return true;
        });
        terminal().answer(ImmutableMap.of("job", job, "state", "cancelled"), () -> "Cancelled job " + job + ".");
    }
}
