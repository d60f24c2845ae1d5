package org.trixel.cli.federation;

import java.util.ArrayList;
import java.util.List;
import org.trixel.cli.command.ClientCommand;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.protocol.v1.RecoverReply;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code trixel recover}: has a node found the catalog again, and says which version was the last to be kept. */
@Command(
        name = "recover",
        description = {
            "Founds the catalog again after most of its seats were lost. A last resort.",
            "It keeps the most advanced log of any node that answers, so first start all that you can."
        })
public final class RecoverCommand extends ClientCommand {
    @Option(
            names = "--lost",
            paramLabel = "NAME",
            arity = "1..*",
            split = ",",
            description = "The nodes, or whole sites, that do not answer and are gone for good.")
    List<String> lost = new ArrayList<>();

    @Option(
            names = "--restored",
            description =
                    "The federation was restored from a backup. Goes on even if it has a leader, so that no version is given twice.")
    boolean restored;

    record Recovered(long version, long nextVersion, List<String> voters) {}

    @Override
    public void run() {
        RecoverReply reply = request(
                "Recovering the catalog",
                (client, _) -> restored ? client.recoverRestored(lost) : client.recover(lost));
        terminal()
                .answer(
                        new Recovered(reply.getVersion(), reply.getNextVersion(), reply.getVotersList()),
                        () -> """
                        The catalog is recovered, with %s. The last version that it kept is %d.
                        The next will be %d. See 'trixel status' for what the federation survives now.\
                        """.formatted(
                                        HumanFormat.count(reply.getVotersCount(), "voter"),
                                        reply.getVersion(),
                                        reply.getNextVersion()));
    }
}
