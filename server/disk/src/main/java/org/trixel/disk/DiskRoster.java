package org.trixel.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.trixel.model.file.DurableFiles;
import org.trixel.model.file.FileStatus;

/**
 * What a store must remember of its listed disks while they are away: the paths at which there has been one, and how far
 * the numbers of segments have come. All disks draw those from one sequence, so that a number says which of two records is
 * later, and a disk that returns has none of another's.
 *
 * <p>The file's first line is a number that no segment has passed, and each other line is a path, or the label of a disk
 * that has been in use. A store that has never had listed disks has no such file, and just counts. Thread-safe.
 */
final class DiskRoster implements SegmentWriter.Numbers {
    /** Numbers are reserved so many at a time. As many are skipped if a disk has later ones than the file, since an absent disk may too. */
    private static final int BLOCK = 1000;

    private static final int MAX_NUMBER = 999_999_999;

    private final Path file;
    private final int first;
    private Set<String> paths = Set.of();
    private boolean exists;
    private int reserved;
    private int last;

    /** @param first where the numbers begin, if none has been reserved yet */
    DiskRoster(Path file, int first) throws IOException {
        this.first = first;
        this.file = file;
        exists = FileStatus.exists(file);
        if (exists) {
            List<String> lines = Files.readAllLines(file);
            if (lines.isEmpty() || !lines.getFirst().matches("\\d{1,9}")) {
                throw new IOException(file + " is damaged. With every disk mounted, delete it");
            }
            reserved = Integer.parseInt(lines.getFirst());
            last = reserved;
            paths = Set.copyOf(lines.subList(1, lines.size()));
        }
    }

    synchronized boolean exists() {
        return exists;
    }

    synchronized boolean knows(Path disk) {
        return paths.contains(disk.toString());
    }

    /** Creates the file if need be. A path is never forgotten. */
    synchronized void note(Collection<Path> disks) throws IOException {
        noteLines(disks.stream().map(Path::toString).toList());
    }

    synchronized boolean hasUsed(DiskLabel label) {
        return paths.contains(lineOf(label));
    }

    synchronized void noteUsed(DiskLabel label) throws IOException {
        noteLines(List.of(lineOf(label)));
    }

    private static String lineOf(DiskLabel label) {
        return "disk " + label.id() + " of " + label.node();
    }

    /** Whether this file can have given out a number. */
    synchronized boolean hasReserved(int segment) {
        return segment <= reserved;
    }

    private void noteLines(List<String> lines) throws IOException {
        Set<String> more = new TreeSet<>(paths);
        if (more.addAll(lines) || !exists) {
            save(reserved, more);
        }
    }

    synchronized int last() {
        return last;
    }

    /** Makes all further numbers higher than one that has been used. */
    synchronized void pass(int used) {
        if (used > last) {
            last = exists ? used + BLOCK : used;
        }
    }

    @Override
    public synchronized int next() throws IOException {
        if (last >= MAX_NUMBER - BLOCK) {
            throw new IOException("the numbers of segments are used up");
        }
        if (exists && last >= reserved) {
            last = reserved == 0 ? Math.max(last, first) : last;
            save(last + BLOCK, paths);
        }
        return ++last;
    }

    private void save(int newReserved, Set<String> newPaths) throws IOException {
        StringBuilder text = new StringBuilder().append(newReserved).append('\n');
        newPaths.forEach(path -> text.append(path).append('\n'));
        DurableFiles.write(file, text.toString().getBytes(UTF_8));
        reserved = newReserved;
        paths = newPaths;
        exists = true;
    }
}
