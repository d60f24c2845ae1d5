package org.trixel.piece;

import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;

/**
 * Builds a piece out of other pieces, within a limit on its size, for a split, a compaction or a halo supplement.
 *
 * <p>The size of the sources says little about the result's, since a block that is encoded again may not compress as it
 * did. So each block is counted as it is made, against {@link #MAX_BYTES} and the current {@link MemoryAccount}. The result is
 * read back, and given out only if it has the cells that were {@link #expect}ed of its sources. Not thread-safe.
 */
public final class DerivedPiece {
    /** Twice what an ingest may make, and half of what a message may carry. */
    public static final int MAX_BYTES = 32 << 20;

    /** An array's header, and the references to it. */
    private static final int HEAP_BYTES_PER_BLOCK = 32;

    /** For buffers that grow by doubling, and for lists of steps, which are kept as objects too. */
    private static final int HEAP_BYTES_PER_HEADER_BYTE = 8;

    private final MemoryAccount account = MemoryAccount.current();
    private final PieceWriter writer = new PieceWriter();
    private long length;
    private long heapBytes;
    private long expectedDigest;

    /**
     * Counts a block of the next patch against the limit, and returns it. Fails with {@link ErrorCode#LIMIT_EXCEEDED}.
     */
    byte[] count(byte[] block) {
        grow(block.length, block.length + HEAP_BYTES_PER_BLOCK);
        YieldPoint.offer();
        return block;
    }

    /** All the patch's blocks must have passed through {@link #count}. */
    public void add(EncodedPatch patch) {
        int before = writer.headerSize();
        long overheadBefore = writer.overhead();
        writer.add(patch);
        int entry = writer.headerSize() - before;
        int indexed = (int) (writer.overhead() - overheadBefore);
        grow(entry + indexed, (long) entry * HEAP_BYTES_PER_HEADER_BYTE + indexed);
    }

    /** Adds some of its sources' cells, by their digest of {@link CellHashes}, to those that the piece must have. */
    void expect(long digest) {
        expectedDigest += digest;
    }

    public boolean isEmpty() {
        return writer.isEmpty();
    }

    /** About that of the piece, were it finished now. */
    public long length() {
        return length;
    }

    public long heapBytes() {
        return heapBytes;
    }

    /** Finishes and verifies the piece. Only the result stays charged to the memory account. */
    public byte[] toBytes() {
        account.add(MemoryUse.PIECES, writer.size());
        byte[] bytes = writer.toBytes();
        discard();
        return CellHashes.verified(bytes, expectedDigest);
    }

    /** Abandons the piece, and releases its charges to the memory account. */
    public void discard() {
        account.add(MemoryUse.PIECES, -heapBytes);
    }

    private void grow(int bytes, long inHeap) {
        length += bytes;
        if (length > MAX_BYTES) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "Some cells of one batch would take over %d MiB in one tile, once encoded again. Ingest them in"
                            + " smaller batches, or into datasets with fewer --variables.",
                    MAX_BYTES >> 20);
        }
        heapBytes += inHeap;
        account.add(MemoryUse.PIECES, inHeap);
    }
}
