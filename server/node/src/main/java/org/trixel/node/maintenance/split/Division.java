package org.trixel.node.maintenance.split;

import java.util.ArrayList;
import java.util.List;
import org.trixel.catalog.placement.Split;
import org.trixel.model.tile.Tile;
import org.trixel.protocol.v1.DivisionProto;

/** A way to split a tile: into 4^{@code levels} trixels, times {@code parts} equal periods. */
record Division(int levels, int parts) {
    private static final int MOST_CHILDREN = 64;

    /** Those that an automatic split chooses from. None, if the tile is as small as tiles get. */
    static List<Division> possibleFor(Tile tile) {
        List<Division> divisions = new ArrayList<>();
        long mostParts = tile.period().length() / Split.SHORTEST_PERIOD_MILLIS;
        for (int levels = 0; tile.trixel().level() + levels <= Split.FINEST_LEVEL; levels++) {
            for (int parts = levels == 0 ? 2 : 1;
                    parts <= Math.min(mostParts, MOST_CHILDREN >> 2 * levels);
                    parts *= 2) {
                divisions.add(new Division(levels, parts));
            }
        }
        return divisions;
    }

    static Division of(DivisionProto proto) {
        return new Division(proto.getLevels(), proto.getParts());
    }

    DivisionProto encode() {
        return DivisionProto.newBuilder().setLevels(levels).setParts(parts).build();
    }

    /** Refuses a division that no split may make. */
    List<Tile> childrenOf(Tile tile) {
        return Split.childrenOf(tile, levels, parts);
    }
}
