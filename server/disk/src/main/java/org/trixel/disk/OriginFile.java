package org.trixel.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import org.trixel.model.file.ChecksummedBytes;
import org.trixel.model.file.DurableFiles;

/**
 * The file in a node's folder that names its federation, of which each listed disk keeps a copy. A file that fails its
 * checksum names none, and is written again from a sound one. Thread-safe.
 */
final class OriginFile {
    private final Path path;
    private Optional<byte[]> lastSound = Optional.empty();

    OriginFile(Path path) {
        this.path = path;
    }

    /** The whole of such a file, unless it is absent or corrupt. */
    static Optional<byte[]> readSound(Path file) throws IOException {
        try {
            return Optional.of(Files.readAllBytes(file))
                    .filter(bytes -> ChecksummedBytes.decode(bytes).isPresent());
        } catch (NoSuchFileException _) {
            return Optional.empty();
        }
    }

    /** Empty until the node has a federation. */
    synchronized Optional<byte[]> read() throws IOException {
        Optional<byte[]> found = readSound(path);
        if (found.isPresent()) {
            lastSound = found;
        } else if (lastSound.isPresent()) {
            DurableFiles.write(path, lastSound.get());
        }
        return lastSound;
    }

    /** Whether a disk with pieces and this copy is of the node's federation. If the node's folder names none, the disk does. */
    synchronized boolean accepts(byte[] copy) throws IOException {
        Optional<byte[]> own = read();
        if (own.isEmpty()) {
            DurableFiles.write(path, copy);
        }
        return own.isEmpty() || Arrays.equals(own.get(), copy);
    }
}
