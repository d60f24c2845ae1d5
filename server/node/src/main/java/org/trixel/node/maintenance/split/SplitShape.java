package org.trixel.node.maintenance.split;

import java.util.ArrayList;
import java.util.List;
import org.trixel.catalog.placement.TileSplit;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tilings;
import org.trixel.protocol.v1.SplitShapeProto;

/** A way to split a tile: into 4^{@code levels} trixels, times {@code parts} equal periods. */
record SplitShape(int levels, int parts) {
    private static final int MAX_CHILDREN = 64;

    /** The shapes that an automatic split chooses from. There are none if the tile is as small as tiles get. */
    static List<SplitShape> possibleFor(Tile tile, Tilings tilings) {
        List<SplitShape> shapes = new ArrayList<>();
        long maxParts = !tilings.splitsInTime(tile) ? 1 : tile.period().length() / TileSplit.MIN_PERIOD_MILLIS;
        for (int levels = 0; tile.trixel().level() + levels <= TileSplit.FINEST_LEVEL; levels++) {
            for (int parts = levels == 0 ? 2 : 1;
                    parts <= Math.min(maxParts, MAX_CHILDREN >> (2 * levels));
                    parts *= 2) {
                shapes.add(new SplitShape(levels, parts));
            }
        }
        return shapes;
    }

    static SplitShape of(SplitShapeProto proto) {
        return new SplitShape(proto.getLevels(), proto.getParts());
    }

    SplitShapeProto encode() {
        return SplitShapeProto.newBuilder().setLevels(levels).setParts(parts).build();
    }

    /** Returns the tile's children, or refuses a shape that no split may have. */
    List<Tile> childrenOf(Tile tile) {
        return TileSplit.childrenOf(tile, levels, parts);
    }
}
