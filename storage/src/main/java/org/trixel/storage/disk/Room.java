package org.trixel.storage.disk;

import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * The free space on a store's disk. Pieces leave a reserve, in which the index, the catalog and the rewriting of
 * segments go on working.
 */
record Room(LongSupplier freeBytes, long reserve) {
    private static final long LARGEST_RESERVE = 1L << 30;
    private static final int RESERVED_SHARE = 4;

    /** The folder must exist. */
    static Room of(Path folder) {
        return new Room(
                folder.toFile()::getUsableSpace,
                Math.min(LARGEST_RESERVE, folder.toFile().getTotalSpace() / RESERVED_SHARE));
    }

    boolean fitsPieces(long bytes) {
        return freeBytes.getAsLong() - bytes > reserve;
    }

    /** May use half of the reserve, since it gives back more than it takes. */
    boolean fitsRewrite(long bytes) {
        return freeBytes.getAsLong() - bytes > reserve / 2;
    }

    /** Small enough to be rewritten within the reserve. */
    long segmentBytes() {
        return reserve / 4;
    }
}
