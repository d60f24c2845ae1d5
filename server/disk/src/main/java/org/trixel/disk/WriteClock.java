package org.trixel.disk;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.trixel.model.file.DurableFiles;

/**
 * A logical clock in the node's folder, which ticks about once a second while listed disks are written. Their probes copy it
 * once it is durable. So a disk that is ahead of it was written after the folder was copied, even by the same process. Thread-safe.
 */
final class WriteClock {
    private static final Duration SHORTEST_TICK = Duration.ofMillis(500);

    private final Path file;
    private final OlderFolderMark olderFolder;
    private long ticks;
    private long lastTickNanos = System.nanoTime() - SHORTEST_TICK.toNanos();
    private volatile boolean isDue;

    WriteClock(Path file, OlderFolderMark olderFolder) {
        this.file = file;
        this.olderFolder = olderFolder;
        ticks = readFrom(file);
    }

    /** Of the clock's file or a disk's copy. One that is absent or unreadable shows no later write. */
    static long readFrom(Path file) {
        try {
            byte[] bytes = Files.readAllBytes(file);
            return bytes.length < Long.BYTES ? 0 : Longs.fromByteArray(bytes);
        } catch (IOException _) {
            return 0;
        }
    }

    /** Never blocks. */
    void noteWrite() {
        isDue = true;
    }

    /** Returns the time that the folder has made durable. */
    synchronized long tickIfDue() {
        if (isDue && System.nanoTime() - lastTickNanos >= SHORTEST_TICK.toNanos()) {
            isDue = false;
            lastTickNanos = System.nanoTime();
            try {
                DurableFiles.write(file, Longs.toByteArray(ticks + 1));
                ticks++;
            } catch (IOException _) {
                // The node's folder may be full, which is no fault of a disk.
                isDue = true;
            }
        }
        return ticks;
    }

    /** To be called before that copy is overwritten. It is never lowered, since the folder may be restored again. */
    synchronized void compareWith(long ticksOfDisk) throws IOException {
        if (ticksOfDisk > ticks) {
            olderFolder.set();
            DurableFiles.write(file, Longs.toByteArray(ticksOfDisk));
            ticks = ticksOfDisk;
        }
    }
}
