package org.trixel.model.dataset;

import java.util.Locale;

/**
 * One of the nested sizes of tile by which a dataset is cut. Each is a multiple of the federation's base tiling, so a
 * smaller tile lies within exactly one larger tile. Stored pieces are found by these numbers, so a change loses them.
 */
public enum TileSize {
    /** By default, level 2 by 4 days. */
    BASE(0, 1),
    /** By default, level 0 by 64 days. */
    LONG(2, 16),
    /** By default, level 0 by 1,024 days. */
    LONGEST(2, 256);

    private final int levelsAboveBase;
    private final int baseBuckets;

    TileSize(int levelsAboveBase, int baseBuckets) {
        this.levelsAboveBase = levelsAboveBase;
        this.baseBuckets = baseBuckets;
    }

    public int levelsAboveBase() {
        return levelsAboveBase;
    }

    public int baseBuckets() {
        return baseBuckets;
    }

    /** As users write it. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
