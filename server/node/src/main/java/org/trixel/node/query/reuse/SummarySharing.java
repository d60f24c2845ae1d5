package org.trixel.node.query.reuse;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.HashCode;
import com.google.protobuf.UnsafeByteOperations;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.trixel.catalog.view.CatalogView;
import org.trixel.compute.reuse.SummaryStore;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.SharedSummaries;

/**
 * Copies new summaries to their tiles' other holders at this site. Mergers ask whichever holder is less busy, so without
 * that the second job would find only half of them. Nothing depends on a copy's arrival, and none is sent twice.
 * Thread-safe.
 */
final class SummarySharing {
    private static final int MAX_WAITING = 1 << 15;
    private static final int SUMMARIES_A_CALL = 32;
    private static final int MAX_SUMMARY_BYTES = 96 << 10;
    private static final Duration PAUSE = Duration.ofMillis(50);

    /** It waits this long at most for scans to end, so that the job which makes the summaries does not pay. */
    private static final Duration MAX_DELAY = Duration.ofSeconds(20);

    private final PeerNetwork network;
    private final CatalogView catalog;
    private final SummaryStore store;
    private final BooleanSupplier isScanning;
    private SetMultimap<Member, HashCode> waiting = LinkedHashMultimap.create();
    private boolean isSending;
    private boolean hasNews;

    SummarySharing(PeerNetwork network, CatalogView catalog, SummaryStore store, BooleanSupplier isScanning) {
        this.network = network;
        this.catalog = catalog;
        this.store = store;
        this.isScanning = isScanning;
    }

    void offer(Tile tile, Set<HashCode> keys) {
        catalog.tileMap().holders(tile).stream()
                .filter(holder -> network.isAtThisSite(holder) && !holder.equals(network.self()))
                .forEach(holder -> enqueue(holder, keys));
    }

    private synchronized void enqueue(Member holder, Set<HashCode> keys) {
        if (waiting.size() < MAX_WAITING) {
            waiting.putAll(holder, keys);
        }
        hasNews = true;
        if (!isSending) {
            isSending = true;
            Thread.startVirtualThread(this::sendAll);
        }
    }

    private void sendAll() {
        do {
            IdleTimeout delay = new IdleTimeout(MAX_DELAY);
            while (mayWait() && !delay.isOver()) {
                InterruptibleWaits.sleep(PAUSE);
            }
            takeWaiting().asMap().forEach(this::send);
        } while (goesOnSending());
    }

    private synchronized boolean mayWait() {
        boolean isBusy = hasNews || isScanning.getAsBoolean();
        hasNews = false;
        return isBusy && waiting.size() < MAX_WAITING / 2;
    }

    private synchronized SetMultimap<Member, HashCode> takeWaiting() {
        SetMultimap<Member, HashCode> taken = waiting;
        waiting = LinkedHashMultimap.create();
        return taken;
    }

    private synchronized boolean goesOnSending() {
        isSending = !waiting.isEmpty();
        return isSending;
    }

    private void send(Member holder, Collection<HashCode> keys) {
        try {
            for (List<HashCode> some : Iterables.partition(keys, SUMMARIES_A_CALL)) {
                if (network.isSuspect(holder)) {
                    return;
                }
                SharedSummaries.Builder request = SharedSummaries.newBuilder();
                Maps.filterValues(store.getAll(some), summary -> summary.length <= MAX_SUMMARY_BYTES)
                        .forEach((key, summary) -> request.addSummariesBuilder()
                                .setKey(UnsafeByteOperations.unsafeWrap(key.asBytes()))
                                .setContent(UnsafeByteOperations.unsafeWrap(summary)));
                var _ = network.call(holder, PeersGrpc.getKeepSummariesMethod(), request.build());
            }
        } catch (TrixelException _) {
            // That holder will make its own.
        }
    }

    static void keep(SharedSummaries request, SummaryStore store) {
        Map<HashCode, byte[]> summaries = new LinkedHashMap<>();
        request.getSummariesList()
                .forEach(summary -> summaries.put(
                        HashCode.fromBytes(summary.getKey().toByteArray()),
                        summary.getContent().toByteArray()));
        store.putAll(summaries);
    }
}
