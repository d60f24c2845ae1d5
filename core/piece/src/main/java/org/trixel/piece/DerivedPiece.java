package org.trixel.piece;

import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;

/**
 * A piece that is being made from other pieces. Their size says little of its own, since a block that is encoded again
 * may not compress as it did. So each block is counted as it is made, against a limit and the current {@link
 * MemoryAccount}. Not thread-safe.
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

    /** Returns a block that is meant for the next patch. Fails with {@link ErrorCode#LIMIT_EXCEEDED}. */
    byte[] count(byte[] block) {
        grow(block.length, block.length + HEAP_BYTES_PER_BLOCK);
        YieldPoint.offer();
        return block;
    }

    /** All its blocks must have been counted. */
    public void add(EncodedPatch patch) {
        int before = writer.headerSize();
        writer.add(patch);
        int entry = writer.headerSize() - before;
        grow(entry, (long) entry * HEAP_BYTES_PER_HEADER_BYTE);
    }

    public boolean isEmpty() {
        return writer.isEmpty();
    }

    public long heapBytes() {
        return heapBytes;
    }

    /** Ends it. Only the result stays charged. */
    public byte[] toBytes() {
        account.add(MemoryUse.PIECES, writer.size());
        byte[] bytes = writer.toBytes();
        discard();
        return bytes;
    }

    /** Ends it, and takes back its charges. */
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
