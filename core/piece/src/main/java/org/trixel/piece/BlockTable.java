package org.trixel.piece;

import org.trixel.piece.codec.BlockBounds;

/** Says where the blocks of some patches lie in their piece. It may read an index to find out. Thread-safe. */
sealed interface BlockTable permits BlockTable.Listed, DirectoryPage {
    /** Of each patch: its positions, if it is made of points, and then one for each layer. */
    int blockCount();

    int start(PieceBytes bytes, int patch, int block);

    int end(PieceBytes bytes, int patch, int block);

    BlockBounds bounds(PieceBytes bytes, int patch, int block);

    /** Starts to fetch whatever the other methods would read for these blocks of all its patches. */
    default void prefetchIndex(PieceBytes bytes, int block) {}

    /**
     * The blocks of one patch, one after the other.
     *
     * @param starts where each starts, and where the last one ends
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
    record Listed(int[] starts) implements BlockTable {
        @Override
        public int blockCount() {
            return starts.length - 1;
        }

        @Override
        public int start(PieceBytes bytes, int patch, int block) {
            return starts[block];
        }

        @Override
        public int end(PieceBytes bytes, int patch, int block) {
            return starts[block + 1];
        }

        @Override
        public BlockBounds bounds(PieceBytes bytes, int patch, int block) {
            return BlockBounds.UNKNOWN;
        }
    }
}
