package org.trixel.catalog.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * Finds out whether a disk takes writes, by writing a file and deleting it. Free space does not tell, as under a quota.
 * It comes before what would do harm if it failed half way, and tells a disk's errors from damage to its files.
 */
public final class WriteTrial {
    private static final int BLOCK_BYTES = 64 << 10;

    private WriteTrial() {}

    /** @param beside a file or folder, which need not exist */
    public static boolean passes(Path beside, long bytes) {
        Path path = beside.resolveSibling(beside.getFileName() + ".trial");
        ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
        try (FileChannel file = FileChannel.open(path, CREATE, WRITE, DELETE_ON_CLOSE)) {
            for (long written = 0; written < bytes; ) {
                written += file.write(block.clear());
            }
            file.force(false);
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
