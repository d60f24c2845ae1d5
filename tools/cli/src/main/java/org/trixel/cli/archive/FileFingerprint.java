package org.trixel.cli.archive;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Tells, without reading a file, whether it may have changed. A copy can bring any time of modification with it, so the
 * time of the last change of status counts too, which only the file system sets.
 */
final class FileFingerprint {
    /** On a file system that keeps whole seconds, a file that is this new could change again unnoticed. */
    private static final Duration COARSEST_CLOCK = Duration.ofSeconds(2);

    private FileFingerprint() {}

    /**
     * Of a Zarr store, it covers every file in it. Empty if a change could go unseen.
     *
     * @param options whatever else decides which cells the file gives
     */
    static Optional<String> of(Path file, String options) {
        Hasher hasher = Hashing.sha256().newHasher();
        hasher.putUnencodedChars(options).putChar('\0');
        boolean isUnix = file.getFileSystem().supportedFileAttributeViews().contains("unix");
        try (Stream<Path> all = Files.walk(file, FileVisitOption.FOLLOW_LINKS)) {
            for (Path part : all.sorted().toList()) {
                Map<String, Object> status = new TreeMap<>(Files.readAttributes(
                        part, isUnix ? "unix:size,lastModifiedTime,ctime,ino" : "size,lastModifiedTime,creationTime"));
                if (status.values().stream()
                        .anyMatch(value -> value instanceof FileTime time && isTooNew(time.toInstant()))) {
                    return Optional.empty();
                }
                hasher.putUnencodedChars(part.toAbsolutePath().normalize().toUri() + " " + status)
                        .putChar('\0');
            }
        } catch (IOException | UncheckedIOException _) {
            // Reading it will say why.
            return Optional.empty();
        }
        return Optional.of(hasher.hash().toString().substring(0, 32));
    }

    private static boolean isTooNew(Instant time) {
        return time.equals(time.truncatedTo(ChronoUnit.SECONDS))
                && Duration.between(time, Instant.now()).abs().compareTo(COARSEST_CLOCK) < 0;
    }
}
