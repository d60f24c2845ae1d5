package org.trixel.cli.job;

import org.trixel.cli.command.ClientCommand;
import org.trixel.client.JobText;
import org.trixel.protocol.v1.Confirmation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/**
 * {@code trixel submit}: starts a job, and returns once the catalog has recorded its id and its snapshot.
 * {@link ResultCommand} fetches the result later.
 */
@Command(name = "submit", description = "Starts a job, and returns once its snapshot is fixed.")
public final class SubmitCommand extends ClientCommand {
    @Mixin
    JobOptions job;

    record Submitted(String job, long snapshot) {}

    @Override
    public void run() {
        JobText text = job.read();
        Confirmation confirmed = request("Submitting", (client, _) -> client.submit(text, job.snapshot()));
        terminal()
                .answer(
                        new Submitted(confirmed.getJob(), confirmed.getSnapshot()),
                        () -> "Confirmed at snapshot %d. To fetch it: ./trixel result %s -o OUT.nc"
                                .formatted(confirmed.getSnapshot(), confirmed.getJob()));
    }
}
