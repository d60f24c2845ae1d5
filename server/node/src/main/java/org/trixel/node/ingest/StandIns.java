package org.trixel.node.ingest;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Pong;
import org.trixel.protocol.v1.StandInRequest;

/**
 * Has living nodes make up for the copies that a write lost between its commit and its acknowledgement. Each fetches its
 * pieces from the copies that are left, and keeps them as a handoff node does. Before format 8 that is left to repair.
 * An instance serves one acknowledgement.
 */
final class StandIns {

    private final PeerNetwork network;
    private final CatalogView catalog;
    private final Duration timeout;
    private final Set<Member> failed = ConcurrentHashMap.newKeySet();

    StandIns(PeerNetwork network, CatalogView catalog, Duration timeout) {
        this.network = network;
        this.catalog = catalog;
        this.timeout = timeout;
    }

    /** Does what it can. Only a new count shows whether that was enough. */
    void makeUp(List<CopyCount.Shortfall> shortfalls) {
        if (!Feature.STAND_INS.isIn(catalog.format())) {
            return;
        }
        Set<Member> able = ableNodes();
        Map<Member, List<StandInRequest>> requests = new LinkedHashMap<>();
        for (CopyCount.Shortfall each : shortfalls) {
            Map<Member, List<Tile>> shares = new LinkedHashMap<>();
            each.copies()
                    .forEach((leaf, copies) -> choose(leaf, copies, able)
                            .forEach(node -> shares.computeIfAbsent(node, _ -> new ArrayList<>())
                                    .add(leaf)));
            shares.forEach((node, tiles) -> requests.computeIfAbsent(node, _ -> new ArrayList<>())
                    .add(StandInRequest.newBuilder()
                            .setSerial(each.batch().serial())
                            .setNumber(each.batch().id().number())
                            .setTiles(TileSetWire.encode(tiles))
                            .setTimeoutMillis(timeout.toMillis())
                            .build()));
        }
        if (requests.isEmpty()) {
            failed.clear();
        }
        TaskGroup.forEach(requests.entrySet(), share -> ask(share.getKey(), share.getValue()));
    }

    private Set<Member> ableNodes() {
        List<Member> likely = catalog.federation().members().stream()
                .filter(node -> !network.isSuspect(node) && !failed.contains(node))
                .toList();
        return Maps.filterValues(
                        network.askAll(likely, ClientsGrpc.getPingMethod(), Empty.getDefaultInstance(), timeout),
                        Pong::getReady)
                .keySet();
    }

    /** Adds to the sites with the fewest copies, holders first and then other racks. It chooses none if the copy rule cannot be met. */
    private Set<Member> choose(Tile leaf, Set<Member> copies, Set<Member> able) {
        List<Member> candidates = catalog.federation().sites().stream()
                .flatMap(site -> catalog.tileMap().candidates(leaf, site).stream())
                .filter(able::contains)
                .toList();
        Set<Member> all = new LinkedHashSet<>(copies);
        while (!catalog.copyRule().isMet(all)) {
            Optional<Member> next = candidates.stream()
                    .filter(node -> !all.contains(node))
                    .min(Comparator.comparingLong((Member node) -> all.stream()
                                    .filter(other -> other.site().equals(node.site()))
                                    .count())
                            .thenComparing(node -> !catalog.tileMap().isWellPlaced(node, leaf, all)));
            if (next.isEmpty()) {
                return Set.of();
            }
            all.add(next.get());
        }
        return Sets.difference(all, copies);
    }

    private void ask(Member node, List<StandInRequest> requests) {
        try {
            for (StandInRequest request : requests) {
                var _ = network.call(node, PeersGrpc.getStandInMethod(), request, timeout);
            }
        } catch (TrixelException _) {
            TrixelException.throwIfInterrupted();
            failed.add(node);
        }
    }
}
