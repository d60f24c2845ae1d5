package org.trixel.disk;

import com.google.common.io.Closer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.file.DurableFiles;
import org.trixel.model.tile.PieceKey;
import org.trixel.piece.PieceBytes;

/**
 * A node's log-structured store of pieces, in the manner of Bitcask. Pieces are appended to segment files, and a
 * RocksDB index maps each key to its place. The segments are the only source of truth, and the index can be rebuilt
 * from them. {@code docs/reference/storage-format.md} describes the files.
 *
 * <p>A put goes through the {@link GroupCommitQueue} to the {@link PieceAppender}. A read finds its record in the
 * {@link SegmentInventory}, and gets {@link SegmentPieceBytes}. The {@link SegmentRewriter} reclaims the space of
 * removed pieces. Thread-safe.
 */
public final class DiskPieceStore implements PieceStore {
    private static final int MAX_OPEN_SEGMENTS = 256;
    private static final int KEYS_PER_PAGE = 1024;
    private static final int MAX_TRIAL_BYTES = 1 << 20;

    private final Path folder;
    private final SegmentWriter.Disk disk;
    /** A rewrite must not run beside a reload of the index, during which live segments look dead. */
    private final Object upkeep = new Object();

    private volatile boolean isReloadUnfinished;
    private final Closer resources;
    private final FreeSpace freeSpace;
    private final SegmentFiles segments;
    private final SegmentInventory inventory;
    private final PieceAppender appender;
    private final GroupCommitQueue queue;
    private final SegmentRewriter rewriter;
    private final List<Listener> listeners = new CopyOnWriteArrayList<>();

    /** The bytes of the puts under way, which the disk's free space may not show yet. */
    private final AtomicLong promisedBytes = new AtomicLong();

    /** The size of the last put that was refused, until it would fit. Puts stop short of the reserve by up to this. */
    private final AtomicLong refusedBytes = new AtomicLong();

    /** The size of the last put that the disk failed, until it takes as much. Free bytes do not show a quota, or inodes. */
    private final AtomicLong failedBytes = new AtomicLong();

    private final AtomicBoolean isOnTrial = new AtomicBoolean();

    /** Creates the folder if need be, and finds every piece that was synced there. */
    public static DiskPieceStore open(Path folder) {
        try {
            DurableFiles.createFolder(folder);
        } catch (IOException e) {
            throw failure("open", folder, e);
        }
        FreeSpace freeSpace = FreeSpace.of(folder);
        return open(folder, SegmentWriter.Disk.REAL, freeSpace, freeSpace.segmentBytes(), MAX_OPEN_SEGMENTS);
    }

    static DiskPieceStore open(
            Path folder, SegmentWriter.Disk disk, FreeSpace freeSpace, long segmentBytes, int maxOpenSegments) {
        Closer resources = Closer.create();
        try {
            return new DiskPieceStore(folder, disk, freeSpace, segmentBytes, maxOpenSegments, resources);
        } catch (IOException | RuntimeException e) {
            try {
                resources.close();
            } catch (IOException also) {
                e.addSuppressed(also);
            }
            throw failure("open", folder, e);
        }
    }

    private DiskPieceStore(
            Path folder,
            SegmentWriter.Disk disk,
            FreeSpace freeSpace,
            long segmentBytes,
            int maxOpenSegments,
            Closer resources)
            throws IOException {
        this.folder = folder;
        this.disk = disk;
        this.resources = resources;
        this.freeSpace = freeSpace;
        lock(folder.resolve("lock"));
        this.segments = new SegmentFiles(folder.resolve("segments"), maxOpenSegments);
        resources.register(segments::close);
        this.inventory = new SegmentInventory(folder.resolve("index"), segments, freeSpace);
        resources.register(inventory::close);
        SegmentWriter writer = new SegmentWriter(segments, disk, inventory.load());
        resources.register(writer::closeSegment);
        this.appender = new PieceAppender(writer, inventory, segmentBytes);
        this.queue = new GroupCommitQueue(this::write);
        resources.register(queue::close);
        this.rewriter = new SegmentRewriter(segments, inventory, freeSpace, queue, appender, this::announceRebuilt);
    }

    @Override
    public void put(Map<PieceKey, byte[]> pieces) {
        if (pieces.isEmpty()) {
            return;
        }
        long bytes = pieces.values().stream()
                .mapToLong(piece -> RecordHeader.BYTES + piece.length)
                .sum();
        try {
            long promised = promisedBytes.addAndGet(bytes);
            listeners.forEach(listener -> listener.makeRoom(promised));
            if (!freeSpace.fitsPieces(promised)) {
                // Bounded, so that one put which no small disk could take does not mark it as full for good.
                refusedBytes.set(Math.min(bytes, freeSpace.reserve()));
                throw full();
            }
            inventory.checkWritable();
            queue.put(pieces);
        } catch (IOException e) {
            failedBytes.set(Math.min(bytes, MAX_TRIAL_BYTES));
            throw freeSpace.fitsPieces(bytes) ? failure("write to", folder, e) : full().causedBy(e);
        } finally {
            promisedBytes.addAndGet(-bytes);
        }
    }

    @Override
    public boolean hasRoom() {
        long refused = refusedBytes.get();
        boolean fits = freeSpace.fitsPieces(refused);
        if (fits) {
            refusedBytes.compareAndSet(refused, 0);
        }
        return fits && (failedBytes.get() == 0 || passesTrial());
    }

    /** Writes and syncs a new file, and deletes it. No caller waits for another's trial. */
    private boolean passesTrial() {
        if (!isOnTrial.compareAndSet(false, true)) {
            return false;
        }
        Path path = folder.resolve("trial");
        try {
            Files.deleteIfExists(path);
            try (FileChannel file = disk.create(path)) {
                Files.delete(path);
                ByteBuffer block = ByteBuffer.allocate(4096);
                for (long left = failedBytes.get(); left > 0; ) {
                    left -= file.write(block.clear());
                }
                file.force(false);
            }
            failedBytes.set(0);
            return true;
        } catch (IOException _) {
            return false;
        } finally {
            isOnTrial.set(false);
        }
    }

    @Override
    public boolean has(PieceKey key) {
        return inventory.hasUndoubted(PieceKeyCodec.encode(key));
    }

    @Override
    public Optional<PieceBytes> open(PieceKey key) {
        return SegmentPieceBytes.open(segments, inventory, PieceKeyCodec.encode(key));
    }

    @Override
    public void prefetch(PieceKey key, IntUnaryOperator bytes) {
        inventory.find(PieceKeyCodec.encode(key)).ifPresent(location -> {
            SegmentMapping mapping = segments.map(location.segment());
            int wanted = Math.min(location.length(), bytes.applyAsInt(location.length()));
            if (mapping != null) {
                mapping.prefetch(location.offset(), RecordHeader.BYTES + wanted);
            }
        });
    }

    @Override
    public Stream<UUID> ingests() {
        return Stream.iterate(
                        inventory.keysFrom(new byte[0], 1, _ -> true),
                        first -> !first.isEmpty(),
                        first -> inventory.keysFrom(PieceKeyCodec.after(ingestOf(first.getFirst())), 1, _ -> true))
                .map(first -> ingestOf(first.getFirst()));
    }

    @Override
    public Stream<PieceKey> keysOf(UUID ingest) {
        Predicate<PieceKey> isIts = key -> ingestOf(key).equals(ingest);
        return Stream.iterate(
                        inventory.keysFrom(PieceKeyCodec.before(ingest), KEYS_PER_PAGE, isIts),
                        page -> !page.isEmpty(),
                        page -> inventory.keysFrom(PieceKeyCodec.after(page.getLast()), KEYS_PER_PAGE, isIts))
                .flatMap(List::stream);
    }

    @Override
    public void doubt(PieceKey key) {
        change(() -> inventory.mark(PieceKeyCodec.encode(key), /* isInDoubt= */ true));
    }

    @Override
    public void trust(PieceKey key) {
        change(() -> inventory.mark(PieceKeyCodec.encode(key), /* isInDoubt= */ false));
    }

    @Override
    public void remove(Collection<PieceKey> keys) {
        if (!keys.isEmpty()) {
            List<byte[]> names = keys.stream().map(PieceKeyCodec::encode).toList();
            change(() -> names.forEach(inventory::remove));
            inventory.save();
        }
    }

    @Override
    public void reclaimSpace() {
        reclaimSpace(/* isThorough= */ true);
    }

    @Override
    public void reclaimSpaceIfWasteful() {
        reclaimSpace(/* isThorough= */ false);
    }

    private void reclaimSpace(boolean isThorough) {
        try {
            synchronized (upkeep) {
                reloadIfDue();
                rewriter.run(isThorough);
            }
        } catch (IOException e) {
            throw failure("reclaim space from", folder, e);
        }
    }

    /** Tries again to load an index that could not be loaded, and throws while that still fails. */
    public void retryFailedReload() throws IOException {
        if (isReloadUnfinished) {
            synchronized (upkeep) {
                try {
                    reloadIfDue();
                } catch (IndexFailure | TrixelException e) {
                    throw new IOException(e.getMessage(), e);
                }
            }
        }
    }

    private void reloadIfDue() throws IOException {
        if (inventory.shouldReload()) {
            isReloadUnfinished = true;
            queue.run(inventory::load);
            isReloadUnfinished = false;
            announceRebuilt();
        }
    }

    @Override
    public ScrubMark scrubMark() {
        return inventory.scrubMark();
    }

    @Override
    public void noteScrubMark(ScrubMark mark) {
        change(() -> {
            inventory.noteScrubMark(mark);
            inventory.beginSaving();
        });
    }

    @Override
    public void listen(Listener listener) {
        listeners.add(listener);
    }

    @Override
    public TileSizes sizes() {
        return inventory.sizes();
    }

    /** Its reads, writes and syncs of segments. */
    public DiskCalls calls() {
        return segments.calls();
    }

    /** The size of the segment files. */
    @Override
    public long bytesStored() {
        return segments.lengths().values().stream().mapToLong(Long::longValue).sum();
    }

    @Override
    public synchronized void close() {
        try {
            resources.close();
        } catch (IOException e) {
            throw failure("close", folder, e);
        }
    }

    static TrixelException closed() {
        return new TrixelException(ErrorCode.IO_FAILURE, "The node is shutting down, and has closed its pieces.");
    }

    private void write(List<Map.Entry<PieceKey, byte[]>> pieces) throws IOException {
        appender.append(pieces);
        pieces.stream()
                .map(piece -> ingestOf(piece.getKey()))
                .distinct()
                .forEach(ingest -> listeners.forEach(listener -> listener.added(ingest)));
    }

    private void change(GroupCommitQueue.Action action) {
        inventory.checkWritable();
        try {
            queue.run(action);
        } catch (IOException e) {
            throw failure("change", folder, e);
        }
    }

    private void announceRebuilt() {
        listeners.forEach(Listener::rebuilt);
    }

    private static UUID ingestOf(PieceKey key) {
        return key.batch().ingest();
    }

    private void lock(Path file) throws IOException {
        FileChannel channel =
                resources.register(FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE));
        try {
            if (channel.tryLock() == null) {
                throw new IOException("another process is using them");
            }
        } catch (OverlappingFileLockException e) {
            throw new IOException("they are already open", e);
        }
    }

    private TrixelException full() {
        return new TrixelException(
                ErrorCode.DISK_FULL,
                "The disk of %s is full: it has %,d bytes free, and keeps %,d in reserve.",
                folder,
                freeSpace.freeBytes().getAsLong(),
                freeSpace.reserve());
    }

    static TrixelException failure(String verb, Path folder, Exception cause) {
        return new TrixelException(
                        ErrorCode.IO_FAILURE,
                        "Cannot %s the pieces in %s: %s. Check that the disk works and has room, and that no other node"
                                + " has the same folder.",
                        verb,
                        folder,
                        String.valueOf(cause.getMessage()))
                .causedBy(cause);
    }
}
