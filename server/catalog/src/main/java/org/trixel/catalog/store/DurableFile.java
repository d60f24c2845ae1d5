package org.trixel.catalog.store;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A small file that holds one protobuf message and its CRC32C, and is replaced atomically: written beside, synced and
 * renamed. A node's identity and a voter's checkpoint are kept in such files.
 */
public record DurableFile(Path path) {
    private static final Logger LOG = LoggerFactory.getLogger(DurableFile.class);

    /** Empty if the file is absent or corrupt: callers must be safe with an empty disk anyway. */
    public <T> Optional<T> read(Parser<T> parser) {
        try {
            if (!Files.exists(path)) {
                return Optional.empty();
            }
            byte[] file = Files.readAllBytes(path);
            byte[] message = Arrays.copyOf(file, Math.max(0, file.length - Integer.BYTES));
            if (message.length == 0 || !Arrays.equals(file, withChecksum(message))) {
                LOG.warn("{} is corrupt, and counts as lost.", path);
                return Optional.empty();
            }
            return Optional.of(parser.parseFrom(message));
        } catch (IOException e) {
            throw new StoreFailure(e);
        }
    }

    public void write(MessageLite message) {
        Path next = path.resolveSibling(path.getFileName() + ".next");
        try {
            Files.write(next, withChecksum(message.toByteArray()), CREATE, TRUNCATE_EXISTING, SYNC);
            Files.move(next, path, ATOMIC_MOVE);
        } catch (IOException e) {
            throw new StoreFailure(e);
        }
        syncParent(path);
    }

    private static byte[] withChecksum(byte[] message) {
        return Bytes.concat(message, Hashing.crc32c().hashBytes(message).asBytes());
    }

    /** Makes the creation, renaming or removal of a file or folder survive a loss of power. */
    public static void syncParent(Path path) {
        syncFolder(requireNonNull(path.toAbsolutePath().getParent()));
    }

    /** Makes the names in a folder survive a loss of power. */
    public static void syncFolder(Path folder) {
        try (FileChannel names = FileChannel.open(folder)) {
            names.force(true);
        } catch (IOException e) {
            throw new StoreFailure(e);
        }
    }
}
