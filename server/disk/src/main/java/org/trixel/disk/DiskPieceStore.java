package org.trixel.disk;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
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
 * removed pieces. The segments lie in the store's folder, or on {@link ListedDisks}, each of which has a {@link DiskBay}.
 * Thread-safe.
 */
public final class DiskPieceStore implements PieceStore {
    private static final int MAX_OPEN_SEGMENTS = 256;
    private static final int KEYS_PER_PAGE = 1024;

    private final Path folder;
    /** A rewrite must not run beside a reload of the index, during which live segments look dead. */
    private final Object upkeep = new Object();

    private volatile boolean isReloadUnfinished;
    private final Closer resources;
    private final DiskRoom room;
    private final DiskRoster roster;
    private final OlderFolderMark olderFolder;
    private final Volumes volumes;
    private final DiskBays bays;
    private final SegmentInventory inventory;
    private final PieceAppender appender;
    private final GroupCommitQueue queue;
    private final SegmentRewriter rewriter;
    private final DiskLeveller leveller;
    private final List<Listener> listeners = new CopyOnWriteArrayList<>();

    /** The bytes of the puts under way, which the disk's free space may not show yet. */
    private final AtomicLong promisedBytes = new AtomicLong();

    /** Creates the folder if need be, and finds every piece that was synced there. */
    public static DiskPieceStore open(Path folder) {
        return open(folder, ListedDisks.NONE);
    }

    /** Also finds the pieces on each listed disk that works. One that does not is left out until it does. */
    public static DiskPieceStore open(Path folder, ListedDisks listed) {
        try {
            DurableFiles.createFolder(folder);
        } catch (IOException e) {
            throw failure("open", folder, e);
        }
        FreeSpace freeSpace = FreeSpace.of(folder);
        return open(
                folder,
                SegmentWriter.Disk.REAL,
                freeSpace,
                freeSpace.segmentBytes(),
                new DiskBay.Settings(listed, SegmentWriter.Disk.REAL, DiskSurroundings.REAL, MAX_OPEN_SEGMENTS));
    }

    static DiskPieceStore open(
            Path folder, SegmentWriter.Disk disk, FreeSpace freeSpace, long segmentBytes, int maxOpenSegments) {
        var settings = new DiskBay.Settings(ListedDisks.NONE, disk, DiskSurroundings.REAL, maxOpenSegments);
        return open(folder, disk, freeSpace, segmentBytes, settings);
    }

    static DiskPieceStore open(
            Path folder, SegmentWriter.Disk disk, FreeSpace freeSpace, long segmentBytes, DiskBay.Settings settings) {
        Closer resources = Closer.create();
        try {
            return new DiskPieceStore(folder, disk, freeSpace, segmentBytes, settings, resources);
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
            DiskBay.Settings settings,
            Closer resources)
            throws IOException {
        this.folder = folder;
        this.resources = resources;
        this.room = new DiskRoom(folder, disk, freeSpace);
        lock(folder.resolve("lock"));
        this.roster =
                new DiskRoster(folder.resolve("disks"), settings.surroundings().firstSegmentNumber());
        this.olderFolder = new OlderFolderMark(folder.resolve("older-than-disks"));
        SegmentFiles segments = new SegmentFiles(
                DurableFiles.createFolder(folder.resolve("segments")),
                new DiskCalls(),
                DiskThreads.NONE,
                settings.maxOpenSegments(),
                settings.shares());
        Volume home = new Volume(segments, new SegmentWriter(segments, disk, roster), room, segmentBytes, () -> {});
        resources.register(home::close);
        segments.list().forEach(segments::noteLength);
        this.volumes = new Volumes(home, !settings.listed().paths().isEmpty(), this::announceLoss);
        this.inventory = new SegmentInventory(folder.resolve("index"), volumes, freeSpace);
        resources.register(inventory::close);
        loadIndex();
        this.appender = new PieceAppender(volumes, inventory);
        this.queue = new GroupCommitQueue(this::write);
        resources.register(queue::close);
        this.rewriter = new SegmentRewriter(volumes, inventory, queue, appender, this::announceRebuilt);
        this.leveller = new DiskLeveller(volumes, inventory, rewriter);
        DiskRecovery recovery = new DiskRecovery(volumes, inventory, queue, roster, olderFolder);
        this.bays = new DiskBays(settings, recovery, new DiskBay.Events() {
            @Override
            public void lost() {
                announceLoss();
            }

            @Override
            public void returned() {
                announceRebuilt();
            }
        });
        resources.register(bays::close);
        bays.awaitSettled();
        bays.checkNoneIsLocked();
        recovery.noteDeletedSegments();
    }

    private void loadIndex() throws IOException {
        roster.pass(inventory.load(roster.exists() ? roster.last() : 0));
    }

    @Override
    public void put(Map<PieceKey, byte[]> pieces) {
        if (pieces.isEmpty()) {
            return;
        }
        // On listed disks, they take no more of the store's folder than their lines of the index.
        long bytes = volumes.areListed() ? 0 : PieceDealer.bytesOf(List.copyOf(pieces.entrySet()));
        try {
            long promised = promisedBytes.addAndGet(bytes);
            listeners.forEach(listener -> listener.makeRoom(promised));
            if (!room.takes(bytes, promised)) {
                throw full();
            }
            inventory.checkWritable();
            queue.put(pieces);
        } catch (IOException e) {
            room.noteFailure(bytes);
            throw room.freeSpace().fitsPieces(bytes) ? failure("write to", folder, e) : full().causedBy(e);
        } finally {
            promisedBytes.addAndGet(-bytes);
        }
    }

    @Override
    public boolean hasRoom() {
        return room.hasRoom()
                && (!volumes.areListed() || volumes.working().stream().anyMatch(DiskBay::hasRoom));
    }

    @Override
    public boolean hasRoomInFolder() {
        return room.hasRoom();
    }

    @Override
    public boolean hasWorkingDisk() {
        return !volumes.areListed()
                || bays.reports().stream().anyMatch(disk -> disk.state() != DiskReport.State.FAILED);
    }

    @Override
    public boolean has(PieceKey key) {
        return inventory.hasUndoubted(PieceKeyCodec.encode(key));
    }

    @Override
    public Optional<PieceBytes> open(PieceKey key) {
        return SegmentPieceBytes.open(volumes, inventory, PieceKeyCodec.encode(key));
    }

    @Override
    public void prefetch(PieceKey key, IntUnaryOperator bytes) {
        inventory.find(PieceKeyCodec.encode(key)).ifPresent(location -> {
            SegmentMapping mapping = volumes.filesOf(location.segment()).map(location.segment());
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
                leveller.step();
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
            queue.run(() -> {
                bays.recoverAgain();
                loadIndex();
            });
            isReloadUnfinished = false;
            bays.awaitSettled();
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
    public Optional<Path> olderFolderMark() {
        return volumes.areListed() && olderFolder.isSet() ? Optional.of(olderFolder.file()) : Optional.empty();
    }

    @Override
    public void clearOlderFolderMark() {
        try {
            olderFolder.clear();
        } catch (IOException e) {
            throw failure("change", folder, e);
        }
    }

    @Override
    public void listen(Listener listener) {
        listeners.add(listener);
    }

    @Override
    public TileSizes sizes() {
        return inventory.sizes();
    }

    /** Its reads, writes and syncs of segments in its own folder. */
    public DiskCalls calls() {
        return volumes.home().files().calls();
    }

    /** The size of the segment files. */
    @Override
    public long bytesStored() {
        return volumes.all().stream().mapToLong(Volume::bytesStored).sum();
    }

    /** Without listed disks, the one is the folder that has the store's own. */
    @Override
    public List<DiskReport> disks() {
        if (volumes.areListed()) {
            return bays.reports();
        }
        Path path = requireNonNull(folder.toAbsolutePath().getParent());
        return List.of(DiskReport.of(path, volumes.home(), hasRoom()));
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

    private void announceLoss() {
        announceRebuilt();
        listeners.forEach(Listener::lostDisk);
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
                room.freeSpace().freeBytes().getAsLong(),
                room.freeSpace().reserve());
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
