package org.trixel.piece.codec;

/**
 * What the writer of a layer's block may do to a smooth field, beyond joining its frames. Readers need not know.
 *
 * @param wantsFewestBytes even if scans then take longer
 * @param allowsStrips which only readers of piece format 5 know
 */
public record BlockStyle(boolean wantsFewestBytes, boolean allowsStrips) {
    /** Frames, in piece format 4. */
    public static final BlockStyle PLAIN = new BlockStyle(false, false);

    /**
     * Strips take a fifth to a quarter fewer bytes of a smooth field, and scans by rows decode them in up to a third less
     * time. They are off because whatever still reads a grid by frames must expand them first, which takes longer than its
     * whole scan. Turn them on, at all nodes alike, if data is far beyond memory, and for good once every job on a grid
     * goes by rows (journal/decisions/strips.md).
     */
    private static final boolean WRITES_STRIPS = Boolean.getBoolean("trixel.strips");

    /** The format of the catalog from which every node reads piece format 5. */
    private static final int FIRST_FORMAT_WITH_STRIPS = 9;

    /** For blocks that only this release will read. */
    public static final BlockStyle NEWEST = of(Integer.MAX_VALUE);

    /** For blocks that are to be stored in a federation whose catalog has this format. */
    public static BlockStyle of(int catalogFormat) {
        return new BlockStyle(false, WRITES_STRIPS && catalogFormat >= FIRST_FORMAT_WITH_STRIPS);
    }

    public BlockStyle withFewestBytes(boolean isWanted) {
        return new BlockStyle(isWanted, allowsStrips);
    }

    /** Strips are only for the rectangles of a grid. */
    public BlockStyle forRectangles(boolean areRectangles) {
        return new BlockStyle(wantsFewestBytes, allowsStrips && areRectangles);
    }
}
