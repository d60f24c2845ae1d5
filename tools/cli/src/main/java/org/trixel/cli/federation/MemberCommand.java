package org.trixel.cli.federation;

import com.google.common.base.Strings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.trixel.cli.command.AnsweringCommand;
import org.trixel.cli.command.ClientCommand;
import org.trixel.client.TrixelClient;
import org.trixel.cluster.Deployment;
import org.trixel.cluster.Removal;
import org.trixel.model.federation.Member;
import org.trixel.model.federation.MemberSettings;
import org.trixel.protocol.security.ClientTokens;
import org.trixel.protocol.v1.NodeStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * {@code trixel member}: changes the membership of a running federation. {@code join} only writes a new node's folder,
 * since that node joins when it starts. The other subcommands change the member registry in the catalog, and
 * rebalancing then moves the data.
 */
@Command(
        name = "member",
        description = "Adds, drains, removes and weighs a federation's nodes, while it runs.",
        subcommands = {
            MemberCommand.Join.class,
            MemberCommand.Weight.class,
            MemberCommand.Rack.class,
            MemberCommand.Drain.class,
            MemberCommand.Resume.class,
            MemberCommand.Remove.class
        })
public final class MemberCommand {
    static final String NAMES = "A node, or a site for all its nodes.";

    abstract static class ChangingCommand extends ClientCommand {
        final void answer(List<NodeStatus> nodes, String outcome) {
            List<String> names = nodes.stream().map(NodeStatus::getName).toList();
            terminal().answer(Map.of("nodes", names), () -> String.join(", ", names) + ": " + outcome);
        }
    }

    @Command(
            name = "join",
            description = {
                "Writes the certificate and configuration of a new node on a real machine.",
                "It joins, and gets its share of the data, as soon as it is started."
            })
    static final class Join extends AnsweringCommand {
        @Parameters(index = "0", paramLabel = "SITE", description = "One of the federation's, or a new one.")
        String site;

        @Parameters(index = "1", paramLabel = "HOST", description = "The machine's name or address.")
        String host;

        @Option(names = "--folder", paramLabel = "F", required = true, description = "What `configure` wrote.")
        Path folder;

        @Option(names = "--weight", paramLabel = "W", description = "Its capacity, relative to others' (default: 1).")
        double weight = MemberSettings.DEFAULT.weight();

        @Option(names = "--rack", paramLabel = "R", description = "The rack in which it stands.")
        String rack = "";

        @Option(
                names = "--port",
                paramLabel = "N",
                description = "It listens on this and the next (default: as the others).")
        Optional<Integer> port = Optional.empty();

        @Override
        public void run() {
            Member node = Deployment.join(
                    folder,
                    site,
                    host,
                    port.map(OptionalInt::of).orElseGet(OptionalInt::empty),
                    new MemberSettings(weight, false).withRack(rack));
            terminal().answer(Map.of("nodes", List.of(node)), () ->
                    """
                    Wrote %s. Copy it to %s, and run there:
                      ./trixel node --config %s/node.yaml
                    Each node.yaml and SITE.env now names the new node. Copy those too; no restart is needed.\
                    """.formatted(folder.resolve(node.name()), host, node.name()));
        }
    }

    @Command(name = "weight", description = "Sets a node's capacity. Data follows in the background.")
    static final class Weight extends ChangingCommand {
        @Parameters(index = "0", paramLabel = "NAME", description = NAMES)
        String name;

        @Parameters(index = "1", paramLabel = "W", description = "From 0.01 to 100. An ordinary node has 1.")
        double weight;

        @Override
        public void run() {
            answer(
                    request(
                            "Setting the weight",
                            (client, _) -> client.members().setWeight(List.of(name), weight)),
                    "weight %s. 'trixel status' shows how far rebalancing has come.".formatted(weight));
        }
    }

    @Command(name = "rack", description = "Says in which rack nodes stand. Copies and seats follow in the background.")
    static final class Rack extends ChangingCommand {
        @Parameters(index = "0", paramLabel = "NAME", split = ",", description = NAMES)
        List<String> names;

        @Parameters(index = "1", paramLabel = "RACK", description = "Its name at their site, or '' for none.")
        String rack;

        @Override
        public void run() {
            answer(
                    request("Setting the rack", (client, _) -> client.members().setRack(names, rack)),
                    "%s. 'trixel status' shows how far rebalancing has come."
                            .formatted(rack.isEmpty() ? "no rack" : "rack " + rack));
        }
    }

    @Command(
            name = "drain",
            description = {
                "Moves all data and catalog seats off nodes, dead or alive, and returns when they hold nothing.",
                "The drain goes on if this command is stopped. `resume` cancels it."
            })
    static final class Drain extends ChangingCommand {
        @Parameters(paramLabel = "NAME", arity = "1..*", description = NAMES)
        List<String> names;

        /**
         * Frees the terminal, and makes the drain no quicker. Off because exit status 0 then does not mean that the
         * node holds nothing. Give it in a script that watches {@code status} itself (journal/decisions/rebalancing.md).
         */
        @Option(names = "--no-wait", description = "Returns once the drain has begun.")
        boolean returnsAtOnce;

        @Override
        public void run() {
            if (returnsAtOnce) {
                answer(request("Draining", (client, _) -> client.members().beginDrain(names)), "draining.");
            } else {
                answer(
                        request(
                                "Draining",
                                (client, progress) -> client.members().drain(names, progress)),
                        "drained. 'trixel member remove' makes that final.");
            }
        }
    }

    @Command(name = "resume", description = "Cancels a drain. The nodes get their share again.")
    static final class Resume extends ChangingCommand {
        @Parameters(paramLabel = "NAME", arity = "1..*", description = NAMES)
        List<String> names;

        @Override
        public void run() {
            answer(request("Resuming", (client, _) -> client.members().resume(names)), "active.");
        }
    }

    @Command(
            name = "remove",
            description = {
                "Removes drained nodes for good, once all data is proven safe without them.",
                "They stop, and their disks may be erased. It returns when every other node has revoked their keys."
            })
    static final class Remove extends ChangingCommand {
        @Parameters(paramLabel = "NAME", arity = "1..*", description = NAMES)
        List<String> names;

        @Option(
                names = "--folder",
                paramLabel = "F",
                description = "What `configure` wrote (default: " + Removal.FOLDER_VARIABLE + ").")
        Optional<Path> folder = Optional.empty();

        record Removed(List<String> nodes, boolean complete) {}

        @Override
        public void run() {
            // The variable comes with the operator's token, which may have been copied to another machine.
            Optional<Removal> removal = folder.or(
                            () -> Optional.ofNullable(Strings.emptyToNull(System.getenv(Removal.FOLDER_VARIABLE)))
                                    .map(Path::of)
                                    .filter(Files::isDirectory))
                    .map(Removal::new);
            Removed removed = request(
                    "Removing", (client, _) -> removal.isEmpty() ? leave(client) : revoke(client, removal.get()));
            terminal().answer(removed, () -> String.join(", ", removed.nodes()) + ": removed.");
            if (!removed.complete()) {
                terminal()
                        .note("The removal is not complete, since only the authority can revoke a key. Repeat the"
                                + " command with --folder, where the folder from 'trixel configure' is.");
            }
        }

        private Removed leave(TrixelClient client) {
            return new Removed(
                    client.members().remove(names).stream()
                            .map(NodeStatus::getName)
                            .toList(),
                    false);
        }

        private Removed revoke(TrixelClient client, Removal removal) {
            removal.checkIsOf(ClientTokens.fromEnvironment(System.getenv()).token());
            return new Removed(removal.run(client, names, timeout()), true);
        }
    }
}
