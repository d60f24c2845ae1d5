package org.trixel.model.federation;

/** The room that pieces leave on a node's disk, in which the index, the catalog and the rewriting of segments go on working. */
public final class DiskReserve {
    private static final long MAX_BYTES = 1L << 30;
    private static final int RESERVED_SHARE = 4;

    private DiskReserve() {}

    public static long bytesOf(long diskBytes) {
        return Math.min(MAX_BYTES, diskBytes / RESERVED_SHARE);
    }
}
