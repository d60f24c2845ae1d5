package org.trixel.piece;

import org.trixel.model.cells.CellPositions;

/**
 * A {@link Patch} whose cells have stored positions: neighbouring cells of a curvilinear grid or of one granule of a
 * swath, in the order of their file.
 */
public non-sealed interface PointPatch extends Patch {
    /** The cell's row-major index in its file, which breaks the last tie of a {@code nearest} match. */
    long indexInFile(int cell);

    /** Every {@link #indexInFile}, in a new array that may be longer. It caches nothing, and overwrites the buffer. */
    long[] indexesInFile(PointBuffer scratch);

    /** The positions of all its cells, with times only for a swath. The arrays must not be changed. */
    CellPositions positions();

    /** Decodes the positions into a buffer without caching them, for a caller that needs them once. */
    void locate(PointBuffer buffer);

    /** Equal only for patches whose cells have the same positions, times and indexes. Known without reading them. */
    PatchDigest digest();

    /**
     * Throws {@link org.trixel.model.error.ErrorCode#CORRUPT_DATA} unless the {@link #digest} is that of its positions.
     */
    void verifyDigest();
}
