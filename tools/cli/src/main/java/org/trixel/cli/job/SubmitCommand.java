package org.trixel.cli.job;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import org.jspecify.annotations.Nullable;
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

    record Submitted(
            String job,
            long snapshot,
            @Nullable String snapshotId,
            @Nullable String zarrUrl) {
        String describe() {
            return "Confirmed at snapshot %s. To fetch it: ./trixel result %s -o OUT.nc"
                    .formatted(requireNonNullElse(snapshotId, snapshot), job);
        }
    }

    @Override
    public void run() {
        JobText text = job.read();
        Confirmation confirmed = request("Submitting", (client, _) -> client.submit(text, job.snapshot()));
        var submitted = new Submitted(
                confirmed.getJob(),
                confirmed.getSnapshot(),
                Strings.emptyToNull(confirmed.getSnapshotId()),
                Strings.emptyToNull(confirmed.getZarrUrl()));
        terminal().answer(submitted, submitted::describe);
    }
}
