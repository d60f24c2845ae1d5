package org.trixel.piece;

import org.trixel.piece.codec.bitmap.Cells;

/** Which cells a patch has, as far as its piece's header says. */
public sealed interface Shape permits GridShape, PointShape {
    int cellCount();

    /** As the bitmaps of its {@link Layer}s have them. */
    Cells cells();

    /** How many blocks come before those of the layers. */
    int leadingBlocks();
}
