package org.trixel.formats.read.zarr;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trixel.formats.read.array.FileBytes;
import org.trixel.formats.read.array.UnreadableFile;

/**
 * Finds and opens the file of a Zarr array's chunk, or shard, from its index. This is Zarr's chunk key encoding.
 *
 * <p>Zarr leaves out whatever holds only the fill value. So a file that is absent for any other reason would read as
 * missing values, and this class looks for such reasons. A chunk that has changed since the array was opened is refused
 * too, since it may belong to other coordinates than those that were read.
 */
final class ChunkFiles {
    private static final Duration FRESH = Duration.ofHours(1);
    private static final int MAX_FILES_TIMED = 100_000;

    private final Path folder;
    private final String prefix;
    private final String separator;
    private final InstantSource clock;
    private final Instant openedAt;
    private final Optional<Object> identity;

    ChunkFiles(Path folder, String prefix, String separator) {
        this(folder, prefix, separator, InstantSource.system());
    }

    ChunkFiles(Path folder, String prefix, String separator, InstantSource clock) {
        if (!separator.equals(".") && !separator.equals("/")) {
            throw UnreadableFile.damaged("chunk names are separated by '%s'".formatted(separator));
        }
        this.folder = folder;
        this.prefix = prefix;
        this.separator = separator;
        this.clock = clock;
        openedAt = newestChange(clock.instant());
        identity = identityOf(folder);
    }

    /** Null if the chunk was never written. */
    @Nullable
    FileBytes open(int[] index) throws IOException {
        Path file = pathOf(index, separator);
        FileBytes bytes;
        try {
            bytes = new FileBytes(file);
        } catch (NoSuchFileException e) {
            checkNeverWritten(file);
            if (Files.isRegularFile(pathOf(index, separator.equals(".") ? "/" : "."))) {
                throw new UnreadableFile(
                        "the names of the chunks in %s are not separated by '%s', as its metadata says. Correct that",
                        folder, separator);
            }
            return null;
        }
        try {
            checkSameFolder();
            checkUnchanged(file);
            return bytes;
        } catch (IOException | RuntimeException e) {
            bytes.close();
            throw e;
        }
    }

    private Path pathOf(int[] index, String between) {
        String key = Stream.concat(Stream.of(prefix), Arrays.stream(index).mapToObj(Integer::toString))
                .filter(part -> !part.isEmpty())
                .collect(Collectors.joining(between));
        return folder.resolve(key.isEmpty() ? "0" : key);
    }

    /** Removing a file or a folder changes the time of the folder that it was in. */
    private void checkNeverWritten(Path file) throws IOException {
        Path nearest = file;
        while (!nearest.equals(folder) && !Files.exists(nearest, LinkOption.NOFOLLOW_LINKS)) {
            nearest = requireNonNull(nearest.getParent());
        }
        checkSameFolder();
        if (!Files.exists(nearest)) {
            throw new UnreadableFile("%s is a link to nothing. Fetch what it stands for", nearest);
        }
        checkUnchanged(nearest);
    }

    private void checkSameFolder() {
        if (identity.isEmpty() || !identity.equals(identityOf(folder))) {
            throw changed();
        }
    }

    /**
     * A file server's clock may be ahead, and then a store that was just written seems to change later on. Its newest
     * file tells how far that clock had come.
     */
    private Instant newestChange(Instant now) {
        Instant newest = now;
        try (Stream<Path> all = Files.walk(folder)) {
            boolean isFresh = changeOf(folder).isAfter(now.minus(FRESH));
            for (Iterator<Path> files = all.limit(MAX_FILES_TIMED).iterator(); isFresh && files.hasNext(); ) {
                newest = Comparators.max(newest, changeOf(files.next()));
            }
        } catch (IOException | UncheckedIOException _) {
            // Reading that chunk will say what is wrong with it.
        }
        return newest;
    }

    /** A copy may bring any time of modification with it, but only the file system sets that of the last change. */
    private static Instant changeOf(Path path) throws IOException {
        boolean isUnix = path.getFileSystem().supportedFileAttributeViews().contains("unix");
        return ((FileTime) Files.getAttribute(path, isUnix ? "unix:ctime" : "lastModifiedTime")).toInstant();
    }

    private void checkUnchanged(Path path) throws IOException {
        Instant changedAt = changeOf(path);
        // A time in the future is from a file server's clock.
        if (changedAt.isAfter(openedAt) && !changedAt.isAfter(clock.instant())) {
            throw changed();
        }
    }

    private static Optional<Object> identityOf(Path folder) {
        try {
            BasicFileAttributes attributes = Files.readAttributes(folder, BasicFileAttributes.class);
            return Optional.of(requireNonNullElse(attributes.fileKey(), attributes.creationTime()));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private UnreadableFile changed() {
        return new UnreadableFile("%s was moved or changed while it was read. Leave it alone, and try again", folder);
    }
}
