package org.trixel.node.query.coordinator;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.trixel.model.federation.Member;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.Pong;

/**
 * Bounds how many of a call's chunks are under way at each site. Whichever site finishes one gets the next, so a slow
 * site or link gets few. Another site takes part only once a node there has said that it is idle, and only up to its
 * share. One thread takes slots, and any may free them.
 */
final class ChunkSlots implements AutoCloseable {
    /** The job itself may be one. */
    private static final int MAX_JOBS_WAITING_IF_IDLE = 1;

    /** @param nodes none for this site, whose chunks go to their owners */
    record Site(List<Member> nodes, AtomicLong chunksLeft) {
        /** A stripe's chunks are a whole turn of the owners apart, so at a site of like size they share one connection. */
        Optional<Member> mergerOf(int chunk) {
            return nodes.isEmpty() ? Optional.empty() : Optional.of(nodes.get(chunk % nodes.size()));
        }
    }

    private final BlockingQueue<Site> free = new LinkedBlockingQueue<>();
    private final TaskGroup pings = new TaskGroup(1);
    private final int slotsASite;

    ChunkSlots(int slotsASite) {
        this.slotsASite = slotsASite;
        open(new Site(List.of(), new AtomicLong(Long.MAX_VALUE)));
    }

    /** Returns at once. */
    void invite(PeerNetwork network, List<Member> nodes, long maxChunks, int firstChunk) {
        Site site = new Site(nodes, new AtomicLong(maxChunks));
        var _ = pings.compute(() -> {
            Pong pong = network.call(
                    site.mergerOf(firstChunk).orElseThrow(), ClientsGrpc.getPingMethod(), Empty.getDefaultInstance());
            if (pong.getReady() && !pong.getLacksCatalog() && pong.getLargeJobsWaiting() <= MAX_JOBS_WAITING_IF_IDLE) {
                open(site);
            }
            return true;
        });
    }

    /** Waits for a site that can take one more chunk. */
    Site take() {
        while (true) {
            Site site = InterruptibleWaits.take(free);
            if (site.chunksLeft().getAndDecrement() > 0) {
                return site;
            }
        }
    }

    void free(Site site) {
        free.add(site);
    }

    private void open(Site site) {
        free.addAll(Collections.nCopies(slotsASite, site));
    }

    @Override
    public void close() {
        pings.close();
    }
}
