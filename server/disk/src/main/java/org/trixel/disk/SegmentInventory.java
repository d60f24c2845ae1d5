package org.trixel.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.PieceKey;

/**
 * Wraps the {@link PieceIndex}, and counts the live bytes of each segment and of each tile as the index changes. If the
 * index fails, this refuses writes until the store has had it loaded again. Any thread may read it; only the store's
 * writing thread may change it.
 */
final class SegmentInventory implements AutoCloseable {
    /** Opening the index writes a few files, and one that fails for want of space answers no more reads. */
    private static final long BYTES_TO_REOPEN = 2 << 20;

    private final Path folder;
    private final Volumes volumes;
    private final FreeSpace freeSpace;
    private final Map<Integer, Long> liveBytes = new ConcurrentHashMap<>();
    private final TileSizes sizes = new TileSizes();

    /** Null while it is being reloaded. */
    private volatile @Nullable PieceIndex index;

    private volatile @Nullable IndexFailure failure;

    SegmentInventory(Path folder, Volumes volumes, FreeSpace freeSpace) {
        this.folder = folder;
        this.volumes = volumes;
        this.freeSpace = freeSpace;
    }

    /**
     * Opens the index anew, and catches up with the segments in the store's own folder: all of them, if it proves corrupt.
     * As {@link IndexRecovery#run}, it returns the highest segment number ever used.
     */
    int load(int used) throws IOException {
        close();
        PieceIndex opened = PieceIndex.open(folder);
        try {
            int highest = new IndexRecovery(volumes.home().files(), opened).run(used);
            liveBytes.clear();
            sizes.clear();
            opened.scan(new byte[0], (key, location) -> {
                count(key, location, 1);
                return true;
            });
            index = opened;
            failure = null;
            return highest;
        } catch (IOException | RuntimeException e) {
            opened.close();
            throw e;
        }
    }

    boolean shouldReload() {
        IndexFailure last = failure;
        return last != null && (!last.isOutOfSpace() || freeSpace.freeBytes().getAsLong() >= BYTES_TO_REOPEN);
    }

    /** Throws if the index has failed, so that writers go elsewhere rather than queue behind a reload. */
    void checkWritable() {
        IndexFailure last = failure;
        if (last != null) {
            throw unavailable(last);
        }
    }

    /** After a load that failed, live segments would look dead. */
    void checkLoaded() {
        loaded();
    }

    /** Empty too if its segment is gone. */
    Optional<RecordLocation> find(byte[] key) {
        return heldEntry(key).map(PieceIndex.Entry::location);
    }

    boolean hasUndoubted(byte[] key) {
        return heldEntry(key).filter(entry -> !entry.isInDoubt()).isPresent();
    }

    private Optional<PieceIndex.Entry> heldEntry(byte[] key) {
        Optional<PieceIndex.Entry> found = entry(key);
        while (found.isPresent() && !volumes.holds(found.get().location())) {
            // A rewrite may have moved the piece, and deleted its segment, between the two looks.
            Optional<PieceIndex.Entry> again = entry(key);
            found = again.equals(found) ? Optional.empty() : again;
        }
        return found;
    }

    boolean pointsTo(RecordHeader record) {
        return location(record.key()).equals(Optional.of(record.location()));
    }

    /** The first few keys from a bound on that pass a test, up to one that fails it. */
    List<PieceKey> keysFrom(byte[] bound, int limit, Predicate<PieceKey> test) {
        List<PieceKey> keys = new ArrayList<>();
        run(open -> open.scan(bound, (name, _) -> {
            PieceKey key = PieceKeyCodec.decode(name);
            return test.test(key) && keys.add(key) && keys.size() < limit;
        }));
        return keys;
    }

    TileSizes sizes() {
        return sizes;
    }

    Set<Integer> liveSegments() {
        return Set.copyOf(liveBytes.keySet());
    }

    long liveBytes(int segment) {
        return liveBytes.getOrDefault(segment, 0L);
    }

    long liveBytes(Volume volume) {
        return volume.files().lengths().keySet().stream()
                .mapToLong(this::liveBytes)
                .sum();
    }

    /** The records must be synced, and later than all that came before. */
    void add(List<RecordHeader> records) {
        add(records, open -> open.add(records));
    }

    /** As {@link PieceIndex#addListed}. */
    void addListed(List<RecordHeader> records, Map<Integer, Long> indexedLengths) {
        add(records, open -> open.addListed(records, indexedLengths));
    }

    long indexedLength(int segment) {
        return call(open -> open.indexedLength(segment));
    }

    /** As {@link PieceIndex#diskOf}. */
    Optional<String> diskOf(int segment) {
        return call(open -> open.diskOf(segment));
    }

    /** Before any of the segment's records is added. */
    void noteDisk(int segment, Volume volume) {
        run(open -> open.noteDisk(segment, volume.name()));
    }

    /** For a listed disk's segment that has been deleted. Any thread may call it. */
    void forgetSegment(int segment) {
        run(open -> open.forgetSegment(segment));
    }

    @SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole key, only to compare keys by content.
    private void add(List<RecordHeader> records, Consumer<PieceIndex> change) {
        Map<ByteBuffer, RecordLocation> latest = new HashMap<>();
        records.forEach(record -> latest.put(ByteBuffer.wrap(record.key()), record.location()));
        Map<ByteBuffer, RecordLocation> replaced = new HashMap<>();
        latest.keySet().forEach(key -> location(key.array()).ifPresent(old -> replaced.put(key, old)));
        run(change);
        latest.forEach((key, location) -> count(key.array(), location, 1));
        replaced.forEach((key, location) -> count(key.array(), location, -1));
    }

    /** A piece that is in doubt stays live, so that no rewrite frees its bytes. */
    void mark(byte[] key, boolean isInDoubt) {
        location(key).ifPresent(location -> run(open -> open.replace(key, new PieceIndex.Entry(location, isInDoubt))));
    }

    void doubtAllIn(Set<Integer> damagedSegments) {
        run(open -> open.scan(new byte[0], (key, location) -> {
            if (damagedSegments.contains(location.segment())) {
                open.replace(key, new PieceIndex.Entry(location, true));
            }
            return true;
        }));
    }

    void remove(byte[] key) {
        location(key).ifPresent(location -> {
            run(open -> open.remove(key));
            count(key, location, -1);
        });
    }

    ScrubMark scrubMark() {
        return call(PieceIndex::scrubMark);
    }

    void noteScrubMark(ScrubMark mark) {
        run(open -> open.noteScrubMark(mark));
    }

    void beginSaving() {
        run(PieceIndex::beginSaving);
    }

    void save() {
        run(PieceIndex::save);
    }

    @Override
    public void close() {
        PieceIndex open = index;
        index = null;
        if (open != null) {
            open.close();
        }
    }

    /** Where the index points, even if that segment is gone. */
    Optional<RecordLocation> location(byte[] key) {
        return entry(key).map(PieceIndex.Entry::location);
    }

    private Optional<PieceIndex.Entry> entry(byte[] key) {
        return call(open -> open.find(key));
    }

    private void count(byte[] key, RecordLocation location, int sign) {
        long bytes = sign * (location.end() - location.offset());
        sizes.add(PieceKeyCodec.decode(key).tile(), bytes);
        liveBytes.merge(location.segment(), bytes, (old, more) -> old + more == 0 ? null : old + more);
    }

    private void run(Consumer<PieceIndex> action) {
        call(open -> {
            action.accept(open);
            return true;
        });
    }

    private <T> T call(Function<PieceIndex, T> action) {
        try {
            return action.apply(loaded());
        } catch (IndexFailure e) {
            failure = e;
            throw unavailable(e);
        }
    }

    private PieceIndex loaded() {
        PieceIndex open = index;
        if (open == null) {
            checkWritable();
            throw DiskPieceStore.closed();
        }
        return open;
    }

    private static TrixelException unavailable(IndexFailure cause) {
        return new TrixelException(
                        cause.isOutOfSpace() ? ErrorCode.DISK_FULL : ErrorCode.DATA_UNAVAILABLE,
                        "The index of pieces failed, and the node is rebuilding it: %s.",
                        String.valueOf(cause.getMessage()))
                .causedBy(cause);
    }
}
