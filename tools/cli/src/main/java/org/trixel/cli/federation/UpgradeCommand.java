package org.trixel.cli.federation;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trixel.cli.command.ClientCommand;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.protocol.v1.NodeRelease;
import org.trixel.protocol.v1.UpgradeStatus;
import picocli.CommandLine.Command;

/** {@code trixel upgrade}: shows which release each node runs, and turns a new release's formats on once all run it. */
@Command(
        name = "upgrade",
        description = "Shows how far an upgrade has come, and makes it final.",
        subcommands = {UpgradeCommand.Status.class, UpgradeCommand.Finalize.class})
public final class UpgradeCommand {
    record NodeView(
            String name,
            boolean up,
            @Nullable String release,
            @Nullable Integer newestFormat) {
        static NodeView of(NodeRelease node) {
            return new NodeView(
                    node.getName(),
                    node.getUp(),
                    node.getRelease().isEmpty() ? null : node.getRelease(),
                    node.getUp() ? node.getNewestFormat() : null);
        }

        List<String> row() {
            return up
                    ? List.of(name, release == null ? "earlier" : release, String.valueOf(newestFormat))
                    : List.of(name, "(down)", "");
        }
    }

    record View(int format, boolean finalized, List<NodeView> nodes) {
        static View of(UpgradeStatus status) {
            return new View(
                    status.getFormat(),
                    status.getNodesList().stream().allMatch(node -> node.getNewestFormat() <= status.getFormat()),
                    status.getNodesList().stream().map(NodeView::of).toList());
        }

        String summary() {
            return "The federation has format %d. %s"
                    .formatted(
                            format,
                            finalized
                                    ? "It is finalized."
                                    : "Nodes can still go back. Once all are upgraded, run 'trixel upgrade finalize'.");
        }

        String table() {
            List<List<String>> rows = new ArrayList<>();
            rows.add(List.of("NODE", "RELEASE", "NEWEST FORMAT"));
            nodes.forEach(node -> rows.add(node.row()));
            return HumanFormat.table(rows);
        }
    }

    @Command(name = "status", description = "Shows the federation's format, and each node's release.")
    static final class Status extends ClientCommand {
        @Override
        public void run() {
            View view = View.of(
                    request("Asking the nodes", (client, _) -> client.upgrade().status()));
            terminal().answer(view, () -> view.summary() + "\n" + view.table());
        }
    }

    @Command(
            name = "finalize",
            description = {
                "Turns on the formats of the release that every node now runs.",
                "No node can go back to an earlier release afterwards."
            })
    static final class Finalize extends ClientCommand {
        @Override
        public void run() {
            View view = View.of(
                    request("Finalizing", (client, _) -> client.upgrade().makeFinal()));
            terminal().answer(view, view::summary);
        }
    }
}
