package org.trixel.simulation.scenario;

import io.grpc.StatusException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.trixel.client.TrixelClient;
import org.trixel.model.error.ErrorCode;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.AskAllRequest;
import org.trixel.protocol.v1.FetchRequest;
import org.trixel.protocol.v1.NodeStatus;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.simulation.machine.Cluster;
import org.trixel.simulation.machine.Machine;
import org.trixel.simulation.oracle.Archive;
import org.trixel.simulation.oracle.Change;
import org.trixel.simulation.oracle.Question;
import org.trixel.simulation.world.Host;
import org.trixel.simulation.world.World;

/**
 * A script for large sites, in which a node that was asked only to save time lets its caller down: the node of a stripe, or
 * the head of a branch. Every request must succeed all the same.
 */
public final class Detours {
    /** So that a branch has four nodes. */
    private static final int NODES_A_SITE = 33;

    private static final int JOBS = 3;

    private static final Duration PATIENCE_OF_A_STRIPE = Duration.ofSeconds(10);

    private record Sent(Host from, Host to, Object message) {}

    private final World world;
    private final Cluster cluster;
    private final Requests requests;
    private final Users users;

    private Detours(Host director, Path folder) {
        world = director.world();
        world.enlargeResults();
        cluster = new Cluster(director, folder, NODES_A_SITE);
        cluster.skipFounding();
        requests = new Requests(cluster);
        users = Users.of(cluster, requests);
    }

    static void main(String[] arguments) {
        Player.playEach(arguments, director -> new Detours(director, Path.of(arguments[0])).play());
    }

    private void play() {
        InterruptibleWaits.sleep(Duration.ofSeconds(5));
        List.of(Archive.values()).forEach(users::create);
        Archive.WITHOUT_BOUNDS.forEach(archive -> users.change(Change.drawIngest(archive, world.dice())));
        cluster.sockets().tap((_, _, _, message) -> {
            if (message instanceof StatusException failure
                    && failure.getTrailers().toString().contains(ErrorCode.OVERLOADED.name())) {
                world.count("stripe refused");
            }
        });
        for (int job = 0; job < JOBS; job++) {
            Question question = Question.draw(world.dice());
            strikeFirst(Detours::asksForStripe, (_, node) -> node.feelBusy(), () -> users.run(question));
            IdleTimeout patience = new IdleTimeout(PATIENCE_OF_A_STRIPE);
            strikeFirst(Detours::asksForStripe, this::silence, () -> users.run(question));
            world.check(!patience.isOver(), "The client waited for a stripe that lagged far behind the others");
        }
        cutOffAHead();
    }

    private static boolean asksForStripe(Sent sent) {
        return sent.message instanceof FetchRequest fetch && fetch.getPart() == FetchRequest.Part.STRIPE;
    }

    private Runnable silence(Host client, Host node) {
        world.count("stripe fell silent");
        return cluster.links().cut((from, to) -> from == node && to == client);
    }

    /** It still reaches the node that asks, and tells it that the rest of its branch is down. */
    private void cutOffAHead() {
        Machine asker = world.dice().pick(cluster.members());
        strikeFirst(
                sent -> sent.message instanceof AskAllRequest all
                        && all.getMethod().equals(PeersGrpc.getHealthMethod().getFullMethodName())
                        && sent.from == asker.host()
                        && sent.to.site().equals(sent.from.site()),
                (root, head) -> {
                    world.count("head cut off from its branch");
                    return cluster.links()
                            .cut((from, to) ->
                                    from == head && to != root && to.site().equals(root.site()));
                },
                () -> requests.make("status", "", _ -> checkAllUpAt(asker)));
    }

    private void checkAllUpAt(Machine asker) {
        try (TrixelClient client = requests.clientOf(asker.member())) {
            List<String> down = client.status().getNodesList().stream()
                    .filter(node -> !node.getUp())
                    .map(NodeStatus::getName)
                    .toList();
            world.check(down.isEmpty(), "Nodes %s were called down on one head's word", down);
        }
    }

    /** @param harm is given the message's sender and receiver, and returns what undoes it */
    private void strikeFirst(Predicate<Sent> cue, BiFunction<Host, Host, Runnable> harm, Runnable request) {
        List<Runnable> undo = new ArrayList<>();
        Runnable untap = cluster.sockets().tap((from, to, _, message) -> {
            if (undo.isEmpty() && cue.test(new Sent(from, to, message))) {
                undo.add(harm.apply(from, to));
            }
        });
        request.run();
        untap.run();
        undo.forEach(Runnable::run);
    }
}
