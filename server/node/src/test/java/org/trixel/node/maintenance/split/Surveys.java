package org.trixel.node.maintenance.split;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.trixel.catalog.placement.TileMap;
import org.trixel.mesh.Trixel;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.NodeLoadReport;

/** Makes up the load reports of a federation's nodes: all alike, but for the tiles that are added. */
final class Surveys {
    final TileMap map;
    final Map<Member, NodeLoadReport> nodes = new LinkedHashMap<>();

    Surveys(int sites, long bytesANode, long medianTile, double loadANode) {
        map = TileMap.of(new Federation(
                IntStream.range(0, 10 * sites)
                        .mapToObj(node -> new Member("node" + node, "site" + node / 10, "host", 1, 2))
                        .toList(),
                Tiling.DEFAULT));
        NodeLoadReport even = NodeLoadReport.newBuilder()
                .setBytes(bytesANode)
                .setMedianBytes(medianTile)
                .setLoad(loadANode)
                .build();
        map.federation().members().forEach(node -> nodes.put(node, even));
    }

    static Tile tile(long trixel) {
        return new Tile(new Trixel(trixel), Tiling.DEFAULT.bucketOf(0));
    }

    /** The load is at the first holder alone. */
    Surveys with(Tile tile, long bytes, double load) {
        for (Member holder : map.holders(tile)) {
            double own = holder.equals(map.holders(tile).getFirst()) ? load : 0;
            NodeLoadReport.Builder report = requireNonNull(nodes.get(holder)).toBuilder();
            report.addHottestBuilder()
                    .setTile(ModelWire.encode(tile))
                    .setBytes(bytes)
                    .setLoad(own);
            nodes.put(
                    holder,
                    report.setBytes(report.getBytes() + bytes)
                            .setLoad(report.getLoad() + own)
                            .build());
        }
        return this;
    }

    LoadSurvey survey() {
        return new LoadSurvey(nodes);
    }
}
