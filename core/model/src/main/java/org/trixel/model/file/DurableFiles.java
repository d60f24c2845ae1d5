package org.trixel.model.file;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.util.Set;

/**
 * Changes files and folders so that the change survives a loss of power. A file's bytes are safe once it is synced, and its
 * name only once its folder is.
 */
public final class DurableFiles {
    private DurableFiles() {}

    /** Creates or replaces a file. After a crash or an error it is whole, either old or new. For one writer at a time. */
    public static void write(Path file, byte[] content, FileAttribute<?>... attributes) throws IOException {
        Path draft = file.resolveSibling(file.getFileName() + ".next");
        Files.deleteIfExists(draft);
        try (FileChannel channel = FileChannel.open(draft, Set.of(CREATE_NEW, WRITE), attributes)) {
            Channels.newOutputStream(channel).write(content);
            channel.force(true);
        }
        rename(draft, file);
    }

    /** Gives what has been synced another name, in place of any file that has it. */
    public static void rename(Path from, Path to) throws IOException {
        Files.move(from, to, ATOMIC_MOVE);
        syncParent(to);
    }

    /** With any parents that it lacks. */
    public static Path createFolder(Path folder) throws IOException {
        if (!FileStatus.isFolder(folder)) {
            createFolder(parentOf(folder));
            Files.createDirectories(folder);
            syncParent(folder);
        }
        return folder;
    }

    /** Saves the creation, renaming or removal of a file or folder. */
    public static void syncParent(Path path) throws IOException {
        sync(parentOf(path));
    }

    /** Saves the bytes of a file, or the names in a folder. */
    public static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    private static Path parentOf(Path path) {
        return requireNonNull(path.toAbsolutePath().getParent(), "The root has no parent");
    }
}
