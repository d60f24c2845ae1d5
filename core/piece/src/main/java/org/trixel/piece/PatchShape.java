package org.trixel.piece;

import org.trixel.piece.codec.bitmap.CellMask;

/** Which cells a patch has, as far as its piece's header says. */
public sealed interface PatchShape permits GridShape, PointShape {
    int cellCount();

    /** As the bitmaps of its {@link Layer}s have them. */
    CellMask cells();

    /** How many blocks come before those of the layers. */
    int leadingBlocks();
}
