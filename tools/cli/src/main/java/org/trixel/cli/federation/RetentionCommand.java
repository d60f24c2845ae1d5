package org.trixel.cli.federation;

import org.trixel.cli.command.ClientCommand;
import org.trixel.model.time.Durations;
import org.trixel.protocol.v1.RetentionStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/**
 * {@code trixel retention}: shows or changes how long the catalog keeps superseded versions and confirmed jobs, and
 * says which versions can still be read.
 */
@Command(
        name = "retention",
        description = {
            "Shows or changes how long old versions and jobs are kept.",
            "A shorter time applies to those that exist already, and what has expired cannot be brought back."
        })
public final class RetentionCommand extends ClientCommand {
    @Mixin
    RetentionOptions options;

    record View(String keepVersions, String keepJobs, long oldestVersion, long version) {}

    @Override
    public void run() {
        RetentionStatus status = request(
                "Asking the catalog",
                (client, _) -> options.isGiven() ? client.retain(options::applyTo) : client.retention());
        View view = new View(
                Durations.format(status.getVersionsMillis()),
                Durations.format(status.getJobsMillis()),
                status.getOldestVersion(),
                status.getNewestVersion());
        terminal().answer(view, () ->
                """
                Versions are kept for %s after they are superseded, and jobs for %s after they are confirmed.
                Versions %d to %d can be read.\
                """.formatted(view.keepVersions(), view.keepJobs(), view.oldestVersion(), view.version()));
    }
}
