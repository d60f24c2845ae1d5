package org.trixel.formats.read;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Optional;
import org.trixel.formats.read.array.UnreadableFile;

/**
 * Tells whether a file has been written to since it was opened. Its new values would be read under its old times and
 * packing. A Zarr store is many files, which {@code ChunkFiles} checks.
 *
 * @param opened empty if there was no plain file
 */
record FileEdition(Path path, Optional<Stamp> opened) {
    record Stamp(String identity, long bytes, FileTime modified) {}

    static FileEdition of(Path path) {
        return new FileEdition(path, stampOf(path));
    }

    /** For when the opening is done, since some readers open the path twice. */
    void checkStillThere() {
        if (!stampOf(path).equals(opened)) {
            throw UnreadableFile.changed();
        }
    }

    /** An open file that was removed, or replaced by a rename, is still read whole as it was. */
    void checkNotRewritten() {
        Optional<Stamp> now = stampOf(path);
        if (now.map(Stamp::identity).equals(opened.map(Stamp::identity)) && !now.equals(opened)) {
            throw UnreadableFile.changed();
        }
    }

    private static Optional<Stamp> stampOf(Path path) {
        try {
            return Optional.of(Files.readAttributes(path, BasicFileAttributes.class))
                    .filter(BasicFileAttributes::isRegularFile)
                    .map(file -> new Stamp(String.valueOf(file.fileKey()), file.size(), file.lastModifiedTime()));
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
