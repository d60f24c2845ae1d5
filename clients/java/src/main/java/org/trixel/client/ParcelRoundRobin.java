package org.trixel.client;

import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.trixel.protocol.v1.Pong;

/**
 * Load balancing for a bulk loader: spreads the parcels of a long ingest round-robin over the client's current node and
 * up to five other listed nodes at the same site, which it finds by pings. The node that takes a parcel verifies it and
 * sends it on to two holders at its own site and to a relay at each other site, so one small node would otherwise set
 * the pace. Thread-safe.
 */
final class ParcelRoundRobin {
    /** A short ingest would not repay the handshakes. */
    private static final int TURNS_ALONE = 4;

    private static final int MAX_NEIGHBOURS = 5;

    /** Lists usually go site by site, so only this many places before and after the client's own node are looked at. */
    private static final int MAX_LIST_DISTANCE = 8;

    private final int listed;
    private final IntFunction<CompletableFuture<Pong>> ping;
    private final Map<Integer, String> sitesOfReadyNodes = new TreeMap<>();
    private long turns;
    private long probes;

    ParcelRoundRobin(int listed, IntFunction<CompletableFuture<Pong>> ping) {
        this.listed = listed;
        this.ping = ping;
    }

    /** Empty when it is the turn of the client's own node. Never waits, but may begin to look for one more. */
    synchronized OptionalInt next(int own, String site) {
        List<Integer> near = sitesOfReadyNodes.keySet().stream()
                .filter(node -> node != own && site.equals(sitesOfReadyNodes.get(node)))
                .limit(MAX_NEIGHBOURS)
                .toList();
        if (++turns > TURNS_ALONE && near.size() < MAX_NEIGHBOURS) {
            probe(own);
        }
        int turn = (int) (turns % (near.size() + 1));
        return turn == near.size() ? OptionalInt.empty() : OptionalInt.of(near.get(turn));
    }

    /** Leaves the node out until it answers a later ping. */
    synchronized void failed(int node) {
        sitesOfReadyNodes.remove(node);
    }

    private void probe(int own) {
        int distance = 1 + (int) (probes / 2 % MAX_LIST_DISTANCE);
        int node = Math.floorMod(probes++ % 2 == 0 ? own + distance : own - distance, listed);
        if (node != own && !sitesOfReadyNodes.containsKey(node)) {
            var _ = ping.apply(node).thenAccept(pong -> answered(node, pong));
        }
    }

    private synchronized void answered(int node, Pong pong) {
        if (pong.getReady()) {
            sitesOfReadyNodes.put(node, pong.getSite());
        }
    }
}
