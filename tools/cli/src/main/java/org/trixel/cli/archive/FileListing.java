package org.trixel.cli.archive;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.nio.file.FileSystemLoopException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trixel.formats.read.FileReaders;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * Expands a command's files, folders and wildcards. A Zarr store is one file. Links are followed, and whatever has a name
 * that begins with a dot is left out of folders, as shells leave it out of wildcards.
 */
public final class FileListing {
    private static final CharMatcher WILDCARDS = CharMatcher.anyOf("*?[{");

    /** @param isNamed whether the user named it, and so it cannot be a stray */
    public record Listed(Path path, boolean isNamed) {}

    private final List<Listed> files = new ArrayList<>();
    private final Set<Path> seen = new HashSet<>();

    private FileListing() {}

    /** In the arguments' order, and within each in order of name. Refuses an argument that stands for nothing. */
    public static List<Listed> of(List<Path> arguments) {
        var listing = new FileListing();
        arguments.forEach(listing::add);
        return List.copyOf(listing.files);
    }

    private void add(Path argument) {
        boolean isPattern =
                !Files.exists(argument, LinkOption.NOFOLLOW_LINKS) && WILDCARDS.matchesAnyOf(argument.toString());
        if (!isPattern && !isFolder(argument)) {
            seen.add(argument.toAbsolutePath().normalize());
            files.add(new Listed(argument, true));
            return;
        }
        List<Path> found = isPattern ? matching(argument) : within(argument);
        if (found.isEmpty()) {
            throw new TrixelException(
                    ErrorCode.BAD_FILE,
                    isPattern ? "%s does not exist, and matches no file." : "The folder %s holds no files.",
                    argument);
        }
        found.stream()
                .sorted()
                .filter(path -> seen.add(path.toAbsolutePath().normalize()))
                .forEach(path -> files.add(new Listed(path, false)));
    }

    /** A name at a time, so that only the folders that may match are read. */
    private static List<Path> matching(Path pattern) {
        List<Path> reached = List.of(Objects.requireNonNullElse(pattern.getRoot(), Path.of("")));
        for (Path part : pattern) {
            reached = reached.stream()
                    .flatMap(folder -> step(folder, part))
                    .distinct()
                    .toList();
        }
        return reached.stream()
                .flatMap(path -> isFolder(path) ? within(path).stream() : Stream.of(path))
                .toList();
    }

    private static Stream<Path> step(Path folder, Path part) {
        if (!WILDCARDS.matchesAnyOf(part.toString()) || Files.exists(folder.resolve(part))) {
            return Stream.of(folder.resolve(part)).filter(path -> Files.exists(path, LinkOption.NOFOLLOW_LINKS));
        }
        if (!Files.isDirectory(folder)) {
            return Stream.empty();
        }
        if (part.toString().equals("**")) {
            return Stream.concat(Stream.of(folder), walk(folder, true).stream());
        }
        try (Stream<Path> entries = Files.list(folder)) {
            PathMatcher matcher = folder.getFileSystem().getPathMatcher("glob:" + part);
            return entries.filter(path -> !isHidden(path) && matcher.matches(path.getFileName())).toList().stream();
        } catch (PatternSyntaxException e) {
            return Stream.empty();
        } catch (IOException e) {
            throw unlistable(folder, e);
        }
    }

    private static List<Path> within(Path folder) {
        return walk(folder, false);
    }

    /** Either the folders beneath one, or the files. One that cannot be read counts as a file, and so is refused later. */
    private static List<Path> walk(Path top, boolean wantsFolders) {
        List<Path> found = new ArrayList<>();
        try {
            Files.walkFileTree(top, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, new SimpleFileVisitor<>() {
                @Override
                public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes attributes) {
                    TrixelException.throwIfInterrupted();
                    if (folder.equals(top)) {
                        return FileVisitResult.CONTINUE;
                    }
                    boolean isStore = FileReaders.isStore(folder);
                    if (!isHidden(folder) && isStore != wantsFolders) {
                        found.add(folder);
                    }
                    return isStore || isHidden(folder) ? FileVisitResult.SKIP_SUBTREE : FileVisitResult.CONTINUE;
                }

                @Override
                public FileVisitResult visitFile(Path file, @Nullable BasicFileAttributes attributes) {
                    if (!wantsFolders && !isHidden(file)) {
                        found.add(file);
                    }
                    return FileVisitResult.CONTINUE;
                }

                @Override
                public FileVisitResult visitFileFailed(Path file, IOException failure) {
                    return failure instanceof FileSystemLoopException
                            ? FileVisitResult.CONTINUE
                            : visitFile(file, null);
                }
            });
        } catch (IOException e) {
            throw unlistable(top, e);
        }
        return found;
    }

    private static boolean isFolder(Path path) {
        return Files.isDirectory(path) && !FileReaders.isStore(path);
    }

    private static boolean isHidden(Path path) {
        return String.valueOf(path.getFileName()).startsWith(".");
    }

    private static TrixelException unlistable(Path folder, IOException cause) {
        return new TrixelException(ErrorCode.BAD_FILE, "Cannot list the folder %s. Make it readable.", folder)
                .causedBy(cause);
    }
}
