package org.trixel.catalog.placement;

import java.util.List;
import org.trixel.model.tile.Tile;

/**
 * How two versions of the {@link TileMap} differ for one node. It tells the node which tiles it must check again after
 * a move or a split.
 *
 * @param hasMoves whether its slots differ, which may concern any tile
 * @param splitTiles the base tiles in which the splits that concern it differ
 */
public record MapDifference(boolean hasMoves, List<Tile> splitTiles) {
    public static final MapDifference NONE = new MapDifference(false, List.of());

    public boolean isEmpty() {
        return equals(NONE);
    }
}
