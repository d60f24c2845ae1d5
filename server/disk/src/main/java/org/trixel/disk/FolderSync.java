package org.trixel.disk;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Creates and syncs folders durably. A new file or folder survives a power loss only once the folder that names it has
 * been synced.
 */
final class FolderSync {
    private FolderSync() {}

    static void create(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            Path parent = requireNonNull(folder.toAbsolutePath().getParent(), "The root is no folder");
            create(parent);
            Files.createDirectories(folder);
            sync(parent);
        }
    }

    /** Also syncs a file. */
    static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }
}
