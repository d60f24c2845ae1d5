package org.trixel.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** Whether one disk takes more pieces, going by its {@link FreeSpace} and by how its last writes fared. Thread-safe. */
final class DiskRoom {
    private static final int MAX_TRIAL_BYTES = 1 << 20;

    private final Path folder;
    private final SegmentWriter.Disk disk;
    private final FreeSpace freeSpace;

    /** The size of the last put that was refused, until it would fit. Puts stop short of the reserve by up to this. */
    private final AtomicLong refusedBytes = new AtomicLong();

    /** The size of the last put that the disk failed, until it takes as much. Free bytes do not show a quota, or inodes. */
    private final AtomicLong failedBytes = new AtomicLong();

    private final AtomicBoolean isOnTrial = new AtomicBoolean();

    private volatile boolean isReadOnly;

    DiskRoom(Path folder, SegmentWriter.Disk disk, FreeSpace freeSpace) {
        this.folder = folder;
        this.disk = disk;
        this.freeSpace = freeSpace;
    }

    FreeSpace freeSpace() {
        return freeSpace;
    }

    /** @param promised includes the bytes, and those of other writes that the free space may not show yet */
    boolean takes(long bytes, long promised) {
        if (isReadOnly) {
            return false;
        }
        boolean fits = freeSpace.fitsPieces(promised);
        if (!fits) {
            // Bounded, so that one put which no small disk could take does not mark it as full for good.
            refusedBytes.set(Math.min(bytes, freeSpace.reserve()));
        }
        return fits;
    }

    void noteFailure(long bytes) {
        failedBytes.set(Math.min(bytes, MAX_TRIAL_BYTES));
    }

    void noteReadOnly(boolean isSo) {
        isReadOnly = isSo;
    }

    boolean isReadOnly() {
        return isReadOnly;
    }

    boolean awaitsTrial() {
        return failedBytes.get() != 0;
    }

    /** Whether the last put that was refused would fit now. It writes nothing. */
    boolean hasSpace() {
        long refused = refusedBytes.get();
        boolean fits = freeSpace.fitsPieces(refused);
        if (fits) {
            refusedBytes.compareAndSet(refused, 0);
        }
        return fits && !isReadOnly;
    }

    /** As {@link PieceStore#hasRoom}. After a failure it tries the disk. */
    boolean hasRoom() {
        return hasSpace() && (!awaitsTrial() || passesTrial());
    }

    /** Writes and syncs a new file, and deletes it. No caller waits for another's trial. */
    private boolean passesTrial() {
        if (!isOnTrial.compareAndSet(false, true)) {
            return false;
        }
        Path path = folder.resolve("trial");
        try {
            Files.deleteIfExists(path);
            try (FileChannel file = disk.create(path)) {
                Files.delete(path);
                ByteBuffer block = ByteBuffer.allocate(4096);
                for (long left = failedBytes.get(); left > 0; ) {
                    left -= file.write(block.clear());
                }
                file.force(false);
            }
            failedBytes.set(0);
            return true;
        } catch (IOException _) {
            return false;
        } finally {
            isOnTrial.set(false);
        }
    }
}
