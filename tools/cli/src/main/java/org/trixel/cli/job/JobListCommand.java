package org.trixel.cli.job;

import java.util.List;
import java.util.Map;
import org.trixel.cli.command.Choices;
import org.trixel.cli.command.ClientCommand;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.protocol.v1.JobList;
import picocli.CommandLine.Command;

/** {@code trixel jobs}: lists the user's jobs, or all for an operator, newest first. */
@Command(name = "jobs", description = "Lists your jobs and their states. An operator sees everyone's.")
public final class JobListCommand extends ClientCommand {
    record View(String job, String user, String state, long snapshot) {
        static View of(JobList.Entry entry) {
            return new View(entry.getJob(), entry.getUser(), Choices.wordFor(entry.getState()), entry.getSnapshot());
        }

        List<String> row() {
            return List.of(job, user, state, Long.toString(snapshot));
        }
    }

    @Override
    public void run() {
        List<View> jobs = request("Asking the nodes", (client, _) -> client.jobs()).stream()
                .map(View::of)
                .toList();
        terminal()
                .answer(
                        Map.of("jobs", jobs),
                        () -> HumanFormat.list(
                                "jobs",
                                List.of("JOB", "USER", "STATE", "SNAPSHOT"),
                                jobs.stream().map(View::row)));
    }
}
