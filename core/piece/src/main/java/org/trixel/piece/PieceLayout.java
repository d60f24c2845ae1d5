package org.trixel.piece;

import java.util.List;

/** The part of a {@link PieceWriter} that depends on the format: the directory, and the order of the blocks. */
sealed interface PieceLayout permits LayoutByPatch, LayoutByLayer {
    /**
     * @param shape the patch's, as it is stored
     * @param steps the number of its list of steps
     */
    void add(EncodedPatch patch, byte[] shape, int steps);

    /** At least the bytes that it adds to the header, beyond the patches' entries as format 3 has them. */
    long overhead();

    /** The whole piece. Its first part has the header and the directory. */
    List<byte[]> toParts(byte[] stepLists);
}
