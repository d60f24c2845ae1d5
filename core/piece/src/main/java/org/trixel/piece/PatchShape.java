package org.trixel.piece;

import org.trixel.piece.codec.bitmap.CellMask;

/**
 * Describes the cells of a patch in its piece's header: row masks for a rectilinear grid, and a count and a bounding
 * box for points.
 */
public sealed interface PatchShape permits GridShape, PointShape {
    int cellCount();

    /** Which bits of the bitmaps of its {@link Layer}s stand for cells. */
    CellMask cells();

    /** How many blocks come before those of the layers. */
    int leadingBlocks();
}
