package org.trixel.storage.piece;

/** Neighbouring cells of a curvilinear grid or of one granule of a swath, in the order of their file. */
public non-sealed interface PointPatch extends Patch {
    /** The cell's row-major index in its file, which breaks the last tie of a {@code nearest} match. */
    long indexInFile(int cell);
}
