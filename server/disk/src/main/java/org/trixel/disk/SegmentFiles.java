package org.trixel.disk;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.cache.RemovalNotification;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.MoreExecutors;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.trixel.model.file.DurableFiles;
import org.trixel.model.file.FileStatus;

/**
 * The read side of one {@link Volume}'s segment files. It knows their lengths, caches open channels and memory mappings,
 * and deletes a segment when told to. Whatever may wait for the disk runs on its {@link DiskThreads}. Thread-safe.
 *
 * <p>Interrupting a thread that reads a {@code FileChannel} closes it for everyone, and jobs are cancelled by
 * interruption. An asynchronous channel ignores interrupts; with a direct executor it reads on the calling thread.
 */
final class SegmentFiles implements AutoCloseable {
    private static final Pattern NAME = Pattern.compile("(\\d{9})\\.segment");

    /** The JDK keeps a native buffer for each thread, as large as its largest read. */
    private static final int MAX_READ_BYTES = 256 << 10;

    /** Where reads go that are only to fill the page cache. Nothing looks at it. */
    private static final ByteBuffer WASTE = ByteBuffer.allocateDirect(1 << 20);

    private final Path folder;
    private final NavigableMap<Integer, Long> lengths = new ConcurrentSkipListMap<>();
    private final LoadingCache<Integer, AsynchronousFileChannel> channels;
    private final Set<Integer> unmarked = ConcurrentHashMap.newKeySet();
    private final SegmentMappings mappings;
    private final DiskCalls calls;
    private final DiskThreads threads;
    private volatile boolean isClosed;

    /**
     * It knows no segment yet.
     *
     * @param shares among how many disks the node's mappings are divided
     */
    SegmentFiles(Path folder, DiskCalls calls, DiskThreads threads, int maxOpenFiles, int shares) {
        this.folder = folder;
        this.calls = calls;
        this.threads = threads;
        this.mappings = new SegmentMappings(shares, advice -> threads.begin(() -> calls.run("read", 0, advice::run)));
        this.channels = CacheBuilder.newBuilder()
                .maximumSize(maxOpenFiles)
                .removalListener(SegmentFiles::closeRemoved)
                .build(new CacheLoader<>() {
                    @Override
                    public AsynchronousFileChannel load(Integer segment) throws IOException {
                        return AsynchronousFileChannel.open(
                                path(segment),
                                Set.of(StandardOpenOption.READ),
                                MoreExecutors.newDirectExecutorService());
                    }
                });
    }

    /** The lengths of the segments that are in the folder now. The caller makes the calls. */
    NavigableMap<Integer, Long> list() throws IOException {
        NavigableMap<Integer, Long> found = new TreeMap<>();
        for (Path file : calls.call("read", 0, () -> FileStatus.list(folder))) {
            Matcher name = NAME.matcher(file.getFileName().toString());
            if (name.matches()) {
                found.put(Integer.parseInt(name.group(1)), calls.call("read", 0, () -> Files.size(file)));
            }
        }
        return found;
    }

    DiskThreads threads() {
        return threads;
    }

    /** For a disk that is lost. All who wait for it go on, and find its segments {@linkplain #wasDeleted deleted}. Never blocks. */
    void abandon() {
        threads.abandon();
    }

    DiskCalls calls() {
        return calls;
    }

    Path folder() {
        return folder;
    }

    Path path(int segment) {
        return folder.resolve(Strings.padStart(Integer.toString(segment), 9, '0') + ".segment");
    }

    /** The length of each segment, by its number. */
    NavigableMap<Integer, Long> lengths() {
        return Collections.unmodifiableNavigableMap(lengths);
    }

    void noteLength(int segment, long length) {
        lengths.put(segment, length);
    }

    /** Asks the disk for a segment's length. */
    long size(int segment) throws IOException {
        return call("read", () -> Files.size(path(segment)));
    }

    /** As {@link #size}, but 0 if its file cannot be found, and the caller makes the call. A fault may pass, so it is not noted. */
    long measure(int segment) {
        try {
            return calls.call("read", 0, () -> Files.size(path(segment)));
        } catch (IOException _) {
            return 0;
        }
    }

    /** Returns the segments whose files are gone or cut short behind our back, and stops reading them. */
    Set<Integer> closeVanished() throws IOException {
        Set<Integer> vanished = threads.call(() -> lengths.entrySet().stream()
                .filter(known -> measure(known.getKey()) < known.getValue())
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet()));
        vanished.forEach(this::closeFile);
        return vanished;
    }

    boolean hasFolder() throws IOException {
        return call("read", () -> Files.isDirectory(folder));
    }

    /** Makes the next reads of a part of a segment give only what is durable. */
    void settle(int segment, long from, long length) throws IOException {
        closeFile(segment);
        new CachedPages(path(segment), from, length, calls).settle();
        calls.run("sync", 0, () -> DurableFiles.sync(folder));
    }

    /** Leaves a mark beside a segment that has bytes which the index knows nothing of, so that it is never deleted. */
    void keep(int segment) throws IOException {
        try {
            calls.run("write", 0, () -> Files.write(markOf(segment), new byte[0]));
            calls.run("sync", 0, () -> DurableFiles.sync(folder));
        } catch (IOException e) {
            if (!WriteRefusals.isReadOnly(e)) {
                throw e;
            }
            unmarked.add(segment);
        }
    }

    /** Whether it is kept, but its disk took no mark. The next recovery must then find the damage again. */
    boolean lacksMark(int segment) {
        return unmarked.contains(segment);
    }

    /** Also if that cannot be told. */
    boolean isKept(int segment) {
        try {
            return lacksMark(segment) || !call("read", () -> Files.notExists(markOf(segment)));
        } catch (IOException _) {
            return true;
        }
    }

    private <T> T call(String what, DiskCalls.Work<T> work) throws IOException {
        return threads.call(() -> calls.call(what, 0, work));
    }

    private Path markOf(int segment) {
        return Path.of(path(segment) + ".damaged");
    }

    /** As far as is known: the pieces of a file that shrinks behind our back are put in doubt instead. */
    boolean holds(RecordLocation location) {
        return !threads.isAbandoned() && location.end() <= lengths.getOrDefault(location.segment(), 0L);
    }

    /** Readers that are under way either finish or fail, and then see that it {@link #wasDeleted}. */
    void delete(int segment) throws IOException {
        lengths.remove(segment);
        var _ = call("write", () -> Files.deleteIfExists(path(segment)));
        closeFile(segment);
    }

    /** The next read opens it anew. */
    void closeFile(int segment) {
        try {
            var _ = threads.call(() -> {
                channels.invalidate(segment);
                mappings.forget(segment);
                return true;
            });
        } catch (IOException _) {
            // Its disk is lost, and all its files are closed together.
        }
    }

    /** Whether a segment that once was here is gone by {@link #delete} or with its disk, rather than behind our back. */
    boolean wasDeleted(int segment) {
        return threads.isAbandoned() || !lengths.containsKey(segment);
    }

    /** Null if the segment cannot be mapped. It may not reach to the segment's very end. */
    @Nullable
    SegmentMapping map(int segment) {
        long known = lengths.getOrDefault(segment, 0L);
        SegmentMapping mapping = mappings.find(segment, known);
        if (mapping != null || known == 0) {
            return mapping;
        }
        try {
            return call("read", () -> Optional.ofNullable(mappings.open(segment, known, path(segment))))
                    .orElse(null);
        } catch (IOException _) {
            return null;
        }
    }

    /** Waits until some bytes are in the page cache, and returns whether they can be read through the mapping. */
    boolean load(int segment, SegmentMapping mapping, long offset, long length) {
        if (!mapping.reaches(offset + length)) {
            return false;
        }
        if (mapping.prefetch(offset, length)) {
            return true;
        }
        // Reads mostly end in the order in which they were started, so waiting for the last byte spares a copy.
        cache(segment, offset + length - 1, 1);
        if (mapping.isInMemory(offset, length)) {
            return true;
        }
        cache(segment, offset, length);
        return mapping.isInMemory(offset, length);
    }

    private void cache(int segment, long offset, long length) {
        try {
            var _ = threads.call(() -> {
                for (long done = 0; done < length; ) {
                    int count = readSome(
                            segment, WASTE.slice(0, (int) Math.min(length - done, WASTE.capacity())), offset + done);
                    if (count <= 0) {
                        return false;
                    }
                    done += count;
                }
                return true;
            });
        } catch (IOException _) {
            // Whoever needs those bytes reads them next, and learns what is the matter.
        }
    }

    byte[] read(int segment, long offset, int length) throws IOException {
        return threads.call(() -> readHere(segment, offset, length, new byte[length]));
    }

    /** Fills the start of an array. */
    void read(int segment, long offset, int length, byte[] into) throws IOException {
        if (threads == DiskThreads.NONE) {
            var _ = readHere(segment, offset, length, into);
            return;
        }
        SegmentMapping mapping = mappings.find(segment, 0);
        if (mapping == null || !mapping.isInMemory(offset, length) || !mapping.copy(offset, length, into)) {
            // Not into the caller's array, which a read that hung could overwrite long after.
            System.arraycopy(read(segment, offset, length), 0, into, 0, length);
        }
    }

    private byte[] readHere(int segment, long offset, int length, byte[] bytes) throws IOException {
        // Only for a segment that is being scanned, since it takes a mapping.
        SegmentMapping mapping = mappings.find(segment, 0);
        if (mapping != null) {
            calls.run("read", length, () -> mapping.request(offset, length));
        }
        for (int done = 0; done < length; ) {
            ByteBuffer slice = ByteBuffer.wrap(bytes, done, Math.min(length - done, MAX_READ_BYTES));
            int count = readSome(segment, slice, offset + done);
            if (count < 0) {
                throw new EOFException("it ends at byte " + measure(segment));
            }
            done += count;
        }
        return bytes;
    }

    @Override
    public void close() {
        isClosed = true;
        channels.invalidateAll();
        mappings.close();
    }

    /** Returns 0 if the file was closed to make room for another, so that the caller tries again. */
    private int readSome(int segment, ByteBuffer buffer, long offset) throws IOException {
        if (isClosed) {
            throw DiskPieceStore.closed();
        }
        try {
            return calls.call("read", buffer.remaining(), () -> {
                try {
                    return requireNonNull(Futures.getDone(channels.get(segment).read(buffer, offset)));
                } catch (ExecutionException e) {
                    if (e.getCause() instanceof ClosedChannelException) {
                        return 0;
                    }
                    throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
                }
            });
        } finally {
            if (wasDeleted(segment)) {
                // This read may have opened it just before it went, and an open file keeps its space.
                channels.invalidate(segment);
            }
        }
    }

    private static void closeRemoved(RemovalNotification<Integer, AsynchronousFileChannel> removed) {
        try {
            removed.getValue().close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
