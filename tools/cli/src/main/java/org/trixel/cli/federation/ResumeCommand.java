package org.trixel.cli.federation;

import java.nio.file.Path;
import java.time.Duration;
import org.trixel.cli.command.AnsweringCommand;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.cli.terminal.ProgressLine;
import org.trixel.cluster.Resumption;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code trixel resume}: see {@link Resumption}. */
@Command(
        name = "resume",
        description = {
            "Lets a small federation go on after most of its voters have rebooted.",
            "It is refused if their catalog lacks a member that the folder lists, as after a restore."
        })
public final class ResumeCommand extends AnsweringCommand {
    @Option(
            names = "--folder",
            paramLabel = "F",
            required = true,
            description = "The folder from `configure`, as `member join` has kept it.")
    Path folder;

    @Option(
            names = "--timeout",
            paramLabel = "T",
            defaultValue = "60s",
            description = "How long to wait for the catalog (default: ${DEFAULT-VALUE}).")
    Duration timeout;

    @Override
    public void run() {
        Resumption.Outcome outcome;
        try (var _ = new ProgressLine(terminal(), "Resuming")) {
            outcome = Resumption.run(folder, timeout);
        }
        String silent =
                outcome.silent().isEmpty() ? "" : " No answer came from " + String.join(", ", outcome.silent()) + ".";
        terminal()
                .answer(
                        outcome,
                        () -> "The federation serves, with "
                                + HumanFormat.count(outcome.serving().size(), "node") + "." + silent);
    }
}
