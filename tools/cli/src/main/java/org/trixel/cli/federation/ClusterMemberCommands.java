package org.trixel.cli.federation;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.cli.terminal.ProgressLine;
import org.trixel.client.TrixelClient;
import org.trixel.cluster.LocalCluster;
import org.trixel.cluster.LocalNode;
import org.trixel.cluster.Removal;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.MemberSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * {@code trixel cluster add-node} and {@code remove-node}. Unlike {@link MemberCommand}, they also start and stop the
 * nodes' processes, and keep {@code cluster.json} current.
 */
final class ClusterMemberCommands {
    private ClusterMemberCommands() {}

    @Command(
            name = "add-node",
            description = "Starts a new node, and returns when it serves. Its share of the data follows.")
    static final class AddNode extends ClusterCommand.FolderCommand {
        private static final int MAX_AT_ONCE = 50;

        @Option(
                names = "--site",
                paramLabel = "S",
                required = true,
                description = "A name or a number from 1, or the name of a new site.")
        String site;

        @Option(names = "--weight", paramLabel = "W", description = "Its capacity, relative to others' (default: 1).")
        double weight = MemberSettings.DEFAULT.weight();

        @Option(names = "--rack", paramLabel = "R", description = "Its rack (default: the emptiest of `up --racks`).")
        String rack = "";

        @Option(names = "--count", paramLabel = "N", description = "How many to add (default: 1).")
        int count = 1;

        @Override
        public void run() {
            if (count < 1 || count > MAX_AT_ONCE) {
                throw new TrixelException(
                        ErrorCode.BAD_ARGUMENT, "--count must be from 1 to %d, not %d.", MAX_AT_ONCE, count);
            }
            List<LocalNode> added;
            try (var _ = new ProgressLine(terminal(), "Starting " + HumanFormat.count(count, "node"))) {
                added = LocalCluster.open(dir)
                        .addNodes(Collections.nCopies(count, site), new MemberSettings(weight, false).withRack(rack));
            }
            terminal()
                    .answer(
                            Map.of("nodes", added),
                            () -> "%s joined. 'trixel status' shows how far rebalancing has come."
                                    .formatted(
                                            added.stream().map(LocalNode::name).collect(Collectors.joining(", "))));
        }
    }

    @Command(
            name = "remove-node",
            description = "Drains nodes, removes them from the federation, and stops them. Their folders stay.")
    static final class RemoveNode extends ClusterCommand.FolderCommand {
        @Parameters(paramLabel = "NAME", arity = "1..*", description = MemberCommand.NAMES)
        List<String> names;

        @Option(
                names = "--timeout",
                paramLabel = "T",
                description = "How long to wait without progress (default: 60s).")
        Duration timeout = Duration.ofSeconds(60);

        @Override
        public void run() {
            LocalCluster cluster = LocalCluster.open(dir);
            List<String> removed;
            try (TrixelClient client = cluster.operator(timeout);
                    var line = new ProgressLine(terminal(), "Draining")) {
                client.members().drain(names, fraction -> line.show("Draining: " + (int) (100 * fraction) + "%"));
                line.show("Removing");
                try {
                    removed = new Removal(dir).run(client, names, timeout);
                } catch (TrixelException e) {
                    throw e.afterChange("The nodes are drained.");
                }
            }
            cluster.forget(removed);
            terminal().answer(Map.of("nodes", removed), () -> String.join(", ", removed) + ": removed.");
        }
    }
}
