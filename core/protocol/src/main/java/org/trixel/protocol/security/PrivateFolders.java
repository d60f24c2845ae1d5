package org.trixel.protocol.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.trixel.model.file.DurableFiles;

/**
 * Creates the folders for a node's data, secrets and logs so that only their owner can enter them. That protects every
 * file in them, even one that a library creates, whatever the umask.
 */
public final class PrivateFolders {
    private PrivateFolders() {}

    /** Closes an existing folder to others as well. Its parents are left as they are. */
    public static Path create(Path folder) throws IOException {
        return Files.setPosixFilePermissions(
                DurableFiles.createFolder(folder), PosixFilePermissions.fromString("rwx------"));
    }

    /** Writes a token or a key for its owner alone, as a copy of the file will be too. Replaces it durably. */
    public static void write(Path file, String secret) throws IOException {
        DurableFiles.write(
                file,
                secret.getBytes(UTF_8),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }
}
