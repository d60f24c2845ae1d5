package org.trixel.disk;

import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** RocksDB failed a call. */
final class IndexFailure extends RuntimeException {
    private final boolean isForWantOfSpace;

    IndexFailure(RocksDBException cause) {
        super(cause.getMessage(), cause);
        isForWantOfSpace = isForWantOfSpace(cause);
    }

    static boolean isForWantOfSpace(RocksDBException failure) {
        return failure.getStatus() != null && failure.getStatus().getSubCode() == Status.SubCode.NoSpace;
    }

    boolean isForWantOfSpace() {
        return isForWantOfSpace;
    }
}
