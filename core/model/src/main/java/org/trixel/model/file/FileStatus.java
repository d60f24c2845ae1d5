package org.trixel.model.file;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Optional;

/**
 * Asks what is on a disk, and throws if the disk does not say. {@code Files.exists}, {@code File.length} and their like
 * answer an error as they answer absence, and whoever believes them writes over what is there.
 */
public final class FileStatus {
    private FileStatus() {}

    public static boolean exists(Path path) throws IOException {
        return of(path).isPresent();
    }

    public static boolean isFolder(Path path) throws IOException {
        return of(path).filter(BasicFileAttributes::isDirectory).isPresent();
    }

    /** False if it is absent. */
    public static boolean isEmptyFile(Path path) throws IOException {
        return of(path).filter(file -> file.isRegularFile() && file.size() == 0).isPresent();
    }

    /** Nothing if the folder is absent. */
    public static List<Path> list(Path folder) throws IOException {
        try {
            return MoreFiles.listFiles(folder);
        } catch (NoSuchFileException _) {
            return List.of();
        }
    }

    private static Optional<BasicFileAttributes> of(Path path) throws IOException {
        try {
            return Optional.of(Files.readAttributes(path, BasicFileAttributes.class));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        }
    }
}
