package org.trixel.model.federation;

/**
 * The size of the space on a node's disk that pieces may not use: 1 GiB, or a quarter of a smaller disk. It lets the
 * piece index, the catalog and the rewriting of segments go on working when the disk is otherwise full.
 */
public final class DiskReserve {
    private static final long MAX_BYTES = 1L << 30;
    private static final int RESERVED_SHARE = 4;

    private DiskReserve() {}

    public static long bytesOf(long diskBytes) {
        return Math.min(MAX_BYTES, diskBytes / RESERVED_SHARE);
    }
}
