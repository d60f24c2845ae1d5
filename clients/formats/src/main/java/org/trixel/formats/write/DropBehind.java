package org.trixel.formats.write;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.trixel.model.error.TrixelException;

/**
 * Drop-behind for a large file: while it is being written, it is synced in the background, and what has been synced leaves
 * the page cache. So the disk works all the time, and the same few pages serve again and again. On a virtual machine, fresh
 * ones cost five times what the disk does (journal/decisions/drop-behind.md). Not thread-safe.
 */
final class DropBehind {
    private static final long BYTES_BETWEEN_SYNCS = 64 << 20;

    /** A writer that is further ahead of its disk would only take fresh pages. */
    private static final long MAX_UNSYNCED_BYTES = 4 * BYTES_BETWEEN_SYNCS;

    private static final int PAGE_BYTES = 4096;

    private final Consumer<Set<Range<Long>>> syncAndDrop;

    /** Only these are dropped. A page that is partly written stays, or it would be read back for its other part. */
    private RangeSet<Long> unsynced = TreeRangeSet.create();

    private long unsyncedBytes;
    private CompletableFuture<Void> syncs = CompletableFuture.completedFuture(null);

    DropBehind(Consumer<Set<Range<Long>>> syncAndDrop) {
        this.syncAndDrop = syncAndDrop;
    }

    static DropBehind of(FileChannel file, Path path) {
        return new DropBehind(ranges -> {
            try {
                file.force(false);
            } catch (IOException e) {
                throw new UncheckedIOException(e.getMessage(), e);
            }
            PageCache.drop(path, ranges);
        });
    }

    /** It may wait for the disk, and throws if an earlier sync has failed. */
    void wrote(long position, long bytes) throws IOException {
        if (bytes >= PAGE_BYTES) {
            unsynced.add(Range.closedOpen(position, position + bytes));
        }
        unsyncedBytes += bytes;
        if (unsyncedBytes >= (syncs.isDone() ? BYTES_BETWEEN_SYNCS : MAX_UNSYNCED_BYTES)) {
            await();
            Set<Range<Long>> ranges = unsynced.asRanges();
            unsynced = TreeRangeSet.create();
            unsyncedBytes = 0;
            syncs = CompletableFuture.runAsync(() -> syncAndDrop.accept(ranges), Thread::startVirtualThread);
        }
    }

    /** For the sync under way. The system reports a failed write only once, so a later sync would not. */
    void await() throws IOException {
        try {
            syncs.get();
        } catch (ExecutionException e) {
            throw new IOException(requireNonNull(e.getCause()).getMessage(), e);
        } catch (InterruptedException e) {
            throw TrixelException.interrupted();
        }
    }
}
