package org.trixel.disk;

import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * An unchecked wrapper for a failure of RocksDB in the {@link PieceIndex}. The {@link SegmentInventory} catches it, and
 * has the index opened again.
 */
final class IndexFailure extends RuntimeException {
    private final boolean isOutOfSpace;

    IndexFailure(RocksDBException cause) {
        super(cause.getMessage(), cause);
        isOutOfSpace = isOutOfSpace(cause);
    }

    static boolean isOutOfSpace(RocksDBException failure) {
        return failure.getStatus() != null && failure.getStatus().getSubCode() == Status.SubCode.NoSpace;
    }

    boolean isOutOfSpace() {
        return isOutOfSpace;
    }
}
