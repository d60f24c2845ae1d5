package org.trixel.node.query.coordinator;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.trixel.model.federation.Member;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;

/**
 * Bounds how many of a call's chunks are under way at each site. Whichever site finishes one gets the next, so a slow
 * site or link gets few. Another site takes part only once the {@link SiteChooser} has found it idle, and only up to its
 * share. One thread takes slots, and any may free them.
 */
final class ChunkSlots implements AutoCloseable {
    /**
     * @param merger at another site. Empty for this one, whose chunks go to their owners
     * @param chunksLeft of its site's share
     */
    record Slot(String site, Supplier<Optional<Member>> merger, AtomicLong chunksLeft) {}

    private final BlockingQueue<Slot> free = new LinkedBlockingQueue<>();
    private final TaskGroup pings = new TaskGroup(1);
    private final int slotsElsewhere;
    private volatile boolean areShared;

    /** Another site gets one more, for the chunk that is crossing the link. */
    ChunkSlots(String here, int slotsHere) {
        slotsElsewhere = slotsHere + 1;
        free.addAll(Collections.nCopies(slotsHere, new Slot(here, Optional::empty, new AtomicLong(Long.MAX_VALUE))));
    }

    /** Returns at once. */
    void invite(PeerNetwork network, String site, Predicate<String> isIdle, long maxChunks) {
        AtomicLong chunksLeft = new AtomicLong(maxChunks);
        var _ = pings.compute(() -> {
            if (isIdle.test(site)) {
                areShared = true;
                IntStream.range(0, slotsElsewhere)
                        .forEach(slot ->
                                free.add(new Slot(site, () -> mergerOf(slot, network.peersAt(site)), chunksLeft)));
            }
            return true;
        });
    }

    /** A slot keeps to one gateway, since a new connection between sites takes as long as a chunk does. */
    private Optional<Member> mergerOf(int slot, List<Member> gateways) {
        return gateways.isEmpty()
                ? Optional.empty()
                : Optional.of(gateways.get(slot * gateways.size() / slotsElsewhere));
    }

    /** Whether any other site takes part. */
    boolean areShared() {
        return areShared;
    }

    /** Waits for a site that can take one more chunk. */
    Slot take() {
        while (true) {
            Slot slot = InterruptibleWaits.take(free);
            if (slot.chunksLeft().getAndDecrement() > 0) {
                return slot;
            }
        }
    }

    void free(Slot slot) {
        free.add(slot);
    }

    @Override
    public void close() {
        pings.close();
    }
}
