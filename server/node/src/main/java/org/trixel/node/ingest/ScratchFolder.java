package org.trixel.node.ingest;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.trixel.piece.cut.ScratchSpace;

/**
 * The {@link ScratchSpace} of a node's ingests. Its files lose their names as they are opened, so even a node that is
 * killed leaves none behind. Thread-safe.
 *
 * @param diskHasRoom whether there is any beyond the reserve, which the catalog needs
 */
public record ScratchFolder(Path folder, BooleanSupplier diskHasRoom) implements ScratchSpace {
    /** Four days of a dense, hourly field at 0.1 degrees take 1.6 GB. */
    private static final long MAX_FILE_BYTES = 4L << 30;

    /** An ingest has two files at a time, several may run, and their pieces need room too. */
    private static final int DISK_SHARE = 8;

    @Override
    public long maxFileBytes() {
        return diskHasRoom.getAsBoolean()
                ? Math.min(MAX_FILE_BYTES, folder.toFile().getUsableSpace() / DISK_SHARE)
                : 0;
    }

    @Override
    public FileChannel newFile() throws IOException {
        return FileChannel.open(folder.resolve(UUID.randomUUID() + ".spool"), CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
    }
}
