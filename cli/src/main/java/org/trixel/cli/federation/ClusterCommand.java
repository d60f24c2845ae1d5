package org.trixel.cli.federation;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.trixel.catalog.placement.CopyRule;
import org.trixel.cli.command.AnsweringCommand;
import org.trixel.cli.terminal.Human;
import org.trixel.cli.terminal.ProgressLine;
import org.trixel.cluster.ClusterSpec;
import org.trixel.cluster.LocalCluster;
import org.trixel.cluster.LocalNode;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "cluster",
        description = "Starts and stops a federation on this machine.",
        subcommands = {
            ClusterCommand.Up.class,
            ClusterCommand.Env.class,
            ClusterCommand.StartNode.class,
            ClusterCommand.Down.class
        })
public final class ClusterCommand {

    abstract static class InFolder extends AnsweringCommand {
        @Option(
                names = "--dir",
                paramLabel = "D",
                required = true,
                description = "The cluster's data, settings and logs.")
        Path dir;
    }

    @Command(
            name = "up",
            description = {
                "Starts a cluster, and returns when its nodes serve.",
                "If D holds one, starts its stopped nodes with their data and settings."
            })
    static final class Up extends InFolder {
        @Mixin
        ClusterOptions options;

        record Started(List<LocalNode> nodes, String survives) {}

        @Override
        public void run() {
            ClusterSpec base = LocalCluster.find(dir).map(LocalCluster::spec).orElse(ClusterSpec.DEFAULT);
            LocalCluster cluster = LocalCluster.prepare(dir, options.applyTo(base));
            String nodes = Human.count(cluster.nodes().size(), "node");
            try (var line = new ProgressLine(terminal(), "Starting " + nodes)) {
                cluster.start(ready -> line.show("Starting " + nodes + ": " + ready + " ready"));
            }
            String survives = CopyRule.of(cluster.federation()).description();
            terminal().answer(new Started(cluster.nodes(), survives), () -> """
                    The cluster serves, with %s at %s.
                    Its data survives %s.
                    To use it: eval "$(./trixel cluster env --dir %s)"\
                    """.formatted(
                            nodes, String.join(", ", cluster.federation().sites()), survives, quote(dir.toString())));
        }
    }

    @Command(name = "env", description = "Prints `export` lines for all that a client needs.")
    static final class Env extends InFolder {
        @Option(
                names = "--site",
                paramLabel = "S",
                description = "Lists only this site's nodes: a name, or a number from 1.")
        Optional<String> site = Optional.empty();

        @Override
        public void run() {
            LocalCluster cluster = LocalCluster.open(dir);
            Map<String, String> variables =
                    cluster.environment(site.map(cluster::nodesAt).orElseGet(cluster::nodes));
            terminal()
                    .answer(
                            variables,
                            () -> variables.entrySet().stream()
                                    .map(variable -> "export " + variable.getKey() + "=" + quote(variable.getValue()))
                                    .collect(Collectors.joining("\n")));
        }
    }

    @Command(name = "start-node", description = "Starts a stopped node again, and returns when it serves.")
    static final class StartNode extends InFolder {
        @Parameters(paramLabel = "NAME", description = "As in D/cluster.json.")
        String name;

        record Started(String name, boolean ready) {}

        @Override
        public void run() {
            boolean ready;
            try (var _ = new ProgressLine(terminal(), "Starting " + name)) {
                ready = LocalCluster.open(dir).startNode(name);
            }
            String state = ready
                    ? "serves."
                    : "answers, but has not joined the catalog yet. It will serve once most nodes are up.";
            terminal().answer(new Started(name, ready), () -> name + " " + state);
        }
    }

    @Command(name = "down", description = "Ends all of a cluster's processes. Its data stays.")
    static final class Down extends InFolder {
        @Override
        public void run() {
            int stopped = LocalCluster.open(dir).down();
            terminal().answer(Map.of("stopped", stopped), () -> "Stopped " + Human.count(stopped, "node") + ".");
        }
    }

    private static String quote(String word) {
        return word.matches("[\\w./:,-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
    }
}
