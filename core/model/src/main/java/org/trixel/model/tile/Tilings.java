package org.trixel.model.tile;

import java.util.Arrays;
import java.util.List;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.TileSize;

/**
 * A federation's nested tilings, one for each {@link TileSize}. A dataset is cut by one of them. A stored tile tells its
 * own size by the length of its period, since only tiles of the base size are ever split in time. Immutable.
 */
public final class Tilings {
    private final List<Tiling> bySize;

    public Tilings(Tiling base) {
        bySize = Arrays.stream(TileSize.values())
                .map(size -> new Tiling(
                        Math.max(0, base.level() - size.levelsAboveBase()),
                        Math.multiplyExact(base.bucketMillis(), size.baseBuckets())))
                .toList();
    }

    /** The one that the federation is configured with. Timeless tiles are all of its level. */
    public Tiling base() {
        return of(TileSize.BASE);
    }

    @SuppressWarnings("EnumOrdinal")
    public Tiling of(TileSize size) {
        return bySize.get(size.ordinal());
    }

    public Tiling of(Dataset dataset) {
        return of(dataset.tileSize());
    }

    /** The smallest size whose bucket is as long as the tile's period. */
    public TileSize sizeOf(Tile tile) {
        long length = tile.period().length();
        if (length <= base().bucketMillis() || tile.isTimeless()) {
            return TileSize.BASE;
        }
        return length <= of(TileSize.LONG).bucketMillis() ? TileSize.LONG : TileSize.LONGEST;
    }

    public boolean splitsInTime(Tile tile) {
        return !tile.isTimeless() && sizeOf(tile) == TileSize.BASE;
    }

    /** Names a tile's bucket among those of all sizes, which may start together. For the base size, it is the start. */
    public long bucketKeyOf(Tile tile) {
        return baseOf(tile).period().start() + sizeOf(tile).baseBuckets() - 1;
    }

    /** The tile, of its own size, from which another was split; or that one itself. */
    public Tile baseOf(Tile tile) {
        return of(sizeOf(tile)).baseOf(tile);
    }
}
