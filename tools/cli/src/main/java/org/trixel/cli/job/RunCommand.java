package org.trixel.cli.job;

import org.trixel.client.JobText;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/**
 * {@code trixel run}: where a job begins. It reads the job's file and calls {@code TrixelClient.run}, which sends the
 * job to a coordinator, and streams the result back into the output file.
 */
@Command(name = "run", description = "Runs a job and saves its result.")
public final class RunCommand extends FetchingCommand {
    @Mixin
    JobOptions job;

    @Override
    public void run() {
        JobText text = job.read();
        save((sink, client, progress) -> client.run(text, job.snapshot(), sink, progress));
    }
}
