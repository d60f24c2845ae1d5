package org.trixel.simulation.scenario;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.v1.Command;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.GiveReceiptsReply;
import org.trixel.protocol.v1.IngestReply;
import org.trixel.protocol.v1.Receipts;
import org.trixel.simulation.machine.Cluster;
import org.trixel.simulation.network.Sockets;
import org.trixel.simulation.world.Dice;
import org.trixel.simulation.world.Host;

/**
 * Aims faults: waits until a chosen call or log entry of a protocol occurs, and picks a victim that is involved in it.
 * Faults at random times would seldom fall within those few milliseconds.
 */
final class Ambush {
    private static final List<String> CALLS = List.of(
            "Ingest",
            "Replicate",
            "Relay",
            "Store",
            "Commit",
            "Submit",
            "Fetch",
            "Merge",
            "Scan",
            "Extract",
            "Copy",
            "Backfill",
            "GiveReceipts",
            "Renew");

    private static final Duration WAIT_FOR_A_CALL = Duration.ofSeconds(4);
    private static final Duration WAIT_FOR_GROWTH = Duration.ofSeconds(10);

    private final Cluster cluster;
    private final Dice dice;
    /** The old and the new holders, of the last changes that were pending. */
    private List<Member> concerned = List.of();

    Ambush(Cluster cluster) {
        this.cluster = cluster;
        dice = cluster.world().dice();
        cluster.log().onEntry(this::noteConcerned);
    }

    Host atAnyCall() {
        Host victim = await(WAIT_FOR_A_CALL, dice.pick(CALLS), 0.4).orElseGet(this::anyNode);
        InterruptibleWaits.sleep(dice.millis(0.05, 100));
        return victim;
    }

    /** @param step a call's name, or "before" or "after" and the kind of a log entry */
    Host at(String step) {
        Optional<Host> actor = await(WAIT_FOR_GROWTH, step, 0.6);
        actor.ifPresent(_ -> cluster.world().count("ambush " + step));
        InterruptibleWaits.sleep(dice.millis(0.05, 100));
        return step.contains(" ") && !concerned.isEmpty() && dice.chance(0.6)
                ? cluster.machine(dice.pick(concerned).name()).host()
                : actor.orElseGet(this::anyNode);
    }

    /** Whoever is about to show receipts to the catalog. */
    Host holderOfReceipts() {
        return await(WAIT_FOR_A_CALL, seen -> (from, to, method, message) -> {
                    if ((message instanceof Receipts && method.equals("Replicate"))
                            || message instanceof GiveReceiptsReply) {
                        seen.accept(to);
                    } else if (message instanceof IngestReply reply && reply.hasStaged()) {
                        seen.accept(from);
                    }
                })
                .orElseGet(this::anyNode);
    }

    void awaitProposal(Command.KindCase kind) {
        await(WAIT_FOR_GROWTH, "before " + kind, 1)
                .ifPresent(_ -> cluster.world().count("late " + kind));
    }

    Host anyNode() {
        return dice.pick(cluster.machines()).host();
    }

    private Optional<Host> await(Duration timeout, String step, double chance) {
        return await(timeout, seen -> (from, to, method, _) -> {
            if (method.equals(step) && dice.chance(chance)) {
                seen.accept(dice.chance(0.5) ? from : to);
            }
        });
    }

    private Optional<Host> await(Duration timeout, Function<Consumer<Host>, Sockets.Tap> watcher) {
        BlockingQueue<Host> seen = new LinkedBlockingQueue<>();
        Sockets.Tap tap = watcher.apply(seen::add);
        List<Runnable> untaps =
                List.of(cluster.sockets().tap(tap), cluster.log().tap(tap));
        Host victim = InterruptibleWaits.poll(seen, timeout);
        untaps.forEach(Runnable::run);
        return Optional.ofNullable(victim);
    }

    private void noteConcerned(Command entry) {
        if (entry.hasBegin()) {
            TileMap map = cluster.log().view().tileMap();
            Stream<Integer> slots = Stream.concat(
                    map.moves().keySet().stream(),
                    map.pendingSplits().stream()
                            .flatMap(split ->
                                    Stream.concat(Stream.of(map.slotOf(split.tile())), split.slots().stream())));
            concerned = Stream.concat(slots.map(map::holdersOfSlot), map.moves().values().stream())
                    .flatMap(List::stream)
                    .distinct()
                    .toList();
        }
    }
}
