package org.trixel.catalog.store;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** A small file of one message, replaced whole and synced. */
public record DurableFile(Path path) {
    public <T> Optional<T> read(Parser<T> parser) {
        try {
            return Files.exists(path) ? Optional.of(parser.parseFrom(Files.readAllBytes(path))) : Optional.empty();
        } catch (IOException e) {
            throw new StoreFailure(e);
        }
    }

    public void write(MessageLite message) {
        Path next = path.resolveSibling(path.getFileName() + ".next");
        try {
            Files.write(next, message.toByteArray(), CREATE, TRUNCATE_EXISTING, SYNC);
            Files.move(next, path, ATOMIC_MOVE);
        } catch (IOException e) {
            throw new StoreFailure(e);
        }
        syncFolder(path.toAbsolutePath().getParent());
    }

    /** Makes the names in a folder survive a loss of power. */
    private static void syncFolder(Path folder) {
        try (FileChannel names = FileChannel.open(folder)) {
            names.force(true);
        } catch (IOException e) {
            throw new StoreFailure(e);
        }
    }
}
