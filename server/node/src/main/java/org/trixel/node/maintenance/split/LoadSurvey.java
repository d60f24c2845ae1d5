package org.trixel.node.maintenance.split;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.LoadRequest;
import org.trixel.protocol.v1.NodeLoadReport;
import org.trixel.protocol.v1.PeersGrpc;

/**
 * The load reports of all nodes that are up, gathered at one moment from their {@link TileLoadReporter}s. Each gives
 * the node's total bytes and scan load, and its largest and busiest tiles. Load is stored nowhere else: whoever needs
 * it takes a new survey.
 */
record LoadSurvey(Map<Member, NodeLoadReport> nodes) {
    /** One tile's bytes (of one copy) and its scan load at each holder, combined from their reports. */
    record TileLoad(Tile tile, long bytes, Map<Member, Double> loadByNode) {
        double load() {
            return loadByNode.values().stream().mapToDouble(Double::doubleValue).sum();
        }

        Map<String, Double> loadBySite() {
            Map<String, Double> loads = new HashMap<>();
            loadByNode.forEach((node, load) -> loads.merge(node.site(), load, Double::sum));
            return loads;
        }

        private TileLoad combine(TileLoad other) {
            Map<Member, Double> loads = new LinkedHashMap<>(loadByNode);
            loads.putAll(other.loadByNode);
            return new TileLoad(tile, Math.max(bytes, other.bytes), loads);
        }
    }

    static LoadSurvey take(PeerNetwork network, Collection<Member> members, LoadRequest request) {
        // The other holders report the tiles of a node that is down.
        return new LoadSurvey(network.askAll(members, PeersGrpc.getReportLoadMethod(), request));
    }

    /** The tiles that any node named. */
    List<TileLoad> tiles() {
        Map<Tile, TileLoad> tiles = new TreeMap<>();
        nodes.forEach((node, report) -> report.getHottestList().forEach(named -> {
            Tile tile = ModelWire.decode(named.getTile());
            tiles.merge(tile, new TileLoad(tile, named.getBytes(), Map.of(node, named.getLoad())), TileLoad::combine);
        }));
        return List.copyOf(tiles.values());
    }
}
