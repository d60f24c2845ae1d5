package org.trixel.piece;

import org.trixel.model.cells.CellPositions;

/** Neighbouring cells of a curvilinear grid or of one granule of a swath, in the order of their file. */
public non-sealed interface PointPatch extends Patch {
    /** The cell's row-major index in its file, which breaks the last tie of a {@code nearest} match. */
    long indexInFile(int cell);

    /** Every {@link #indexInFile}, in a new array that may be longer. It keeps nothing, and voids what the buffer held. */
    long[] indexesInFile(PointBuffer scratch);

    /** Of all its cells, with times only if it is of a swath. The arrays must not be changed. */
    CellPositions positions();

    /** Reads the positions, and keeps none: for those who need them once. */
    void locate(PointBuffer buffer);

    /** Equal only for patches whose cells have the same positions, times and indexes. Known without reading them. */
    PatchDigest digest();

    /** Throws {@link org.trixel.model.error.ErrorCode#CORRUPT_DATA} unless the {@link #digest} is that of its positions. */
    void verifyDigest();
}
