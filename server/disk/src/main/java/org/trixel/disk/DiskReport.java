package org.trixel.disk;

import java.nio.file.Path;

/**
 * How one of a node's disks is.
 *
 * @param fault in words, if it has failed; else empty
 */
public record DiskReport(Path path, State state, long bytesStored, long freeBytes, String fault) {
    public enum State {
        OK,
        /** Its pieces are read, but it takes no more. */
        FULL,
        /** Its pieces count as missing. */
        FAILED
    }

    static DiskReport of(Path path, Volume working, boolean hasRoom) {
        long free = working.room().freeSpace().freeBytes().getAsLong();
        return new DiskReport(path, hasRoom ? State.OK : State.FULL, working.bytesStored(), free, "");
    }
}
