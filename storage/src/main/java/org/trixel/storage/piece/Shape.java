package org.trixel.storage.piece;

/** Which cells a patch has, as far as its piece's header says. */
public sealed interface Shape permits GridShape, PointShape {
    int cellCount();

    /** How many blocks come before those of the layers. */
    int leadingBlocks();
}
