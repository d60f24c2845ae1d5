package org.trixel.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** What a {@link DiskBay} takes from the machine. Tests put faults here, and decide when time passes. */
interface DiskSurroundings {
    DiskSurroundings REAL = new DiskSurroundings() {};

    default FreeSpace freeSpaceOf(Path disk) {
        return FreeSpace.of(disk);
    }

    default MountTable mounts() {
        return MountTable.REAL;
    }

    /** At random, so that a disk which was away while its node's folder was replaced has none of the new numbers. */
    default int firstSegmentNumber() {
        return ThreadLocalRandom.current().nextInt(100_000_000);
    }

    /** @param what "read", "write" or "sync" */
    default void beforeCall(Path disk, String what) throws IOException {}

    default void awaitProbe() throws InterruptedException {
        Thread.sleep(Duration.ofSeconds(1));
    }

    default void awaitLook(Path disk) throws InterruptedException {
        Thread.sleep(DiskCalls.LOOK_PAUSE);
    }
}
