package org.trixel.disk;

import java.nio.file.Path;
import java.util.function.LongSupplier;
import org.trixel.model.federation.DiskReserve;

/**
 * Decides whether a write fits on the store's disk. New pieces must leave the {@link DiskReserve} free, so that the
 * catalog and the rewriting of segments still have room on a full disk.
 *
 * @param cheapRewriteBytes a segment with no more live bytes than this is rewritten however little that frees
 */
record FreeSpace(LongSupplier freeBytes, long reserve, long cheapRewriteBytes) {
    /**
     * Unlike the reserve and the segments, this does not shrink with the disk: copying takes no longer on a small one.
     */
    private static final long MAX_CHEAP_REWRITE_BYTES = 8 << 20;

    /** The folder must exist. */
    static FreeSpace of(Path folder) {
        return of(folder.toFile()::getUsableSpace, folder.toFile().getTotalSpace());
    }

    static FreeSpace of(LongSupplier freeBytes, long diskBytes) {
        return new FreeSpace(freeBytes, DiskReserve.bytesOf(diskBytes), MAX_CHEAP_REWRITE_BYTES);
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
