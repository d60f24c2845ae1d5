package org.trixel.node.data;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.disk.DiskReport;
import org.trixel.disk.PieceStore;
import org.trixel.disk.ScrubMark;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;

/**
 * The pieces on this node's disk, as scans, ingests and repair use them: a layer over the {@link PieceStore} that adds
 * checksum verification and a cache of piece headers. A piece that cannot be read or fails a check is put in
 * {@link PieceStore#doubt}, and {@link #onLoss} listeners are told, so that repair fetches a good copy. Its bytes stay
 * until then, and it is trusted again if it passes every check meanwhile.
 *
 * <p>A piece that is absent or corrupt never reads as a piece without cells: the caller gets an exception or an empty
 * {@link Optional}. Thread-safe.
 */
public final class LocalPieces {
    private static final Logger LOG = LoggerFactory.getLogger(LocalPieces.class);

    /** A longer piece is verified a block at a time, since no budget is charged for it. */
    private static final int MAX_BYTES_VERIFIED_WHOLE = 1 << 20;

    private static final int MAX_HEADER_BYTES_PREFETCHED = 12 << 10;

    private final PieceStore store;
    private final PieceHeaderCache headerCache = new PieceHeaderCache();
    private final List<Runnable> lossListeners = new CopyOnWriteArrayList<>();

    public LocalPieces(PieceStore store) {
        this.store = store;
        store.listen(new PieceStore.Listener() {
            @Override
            public void rebuilt() {
                headerCache.forgetAll();
                lossListeners.forEach(Runnable::run);
            }
        });
    }

    /** Registers a listener for when a piece is put in doubt, or the store has had to rebuild its index. */
    public void onLoss(Runnable listener) {
        lossListeners.add(listener);
    }

    /** False for a piece that is in doubt. */
    public boolean has(PieceKey key) {
        return store.has(key);
    }

    /** Returns once the pieces would survive a power loss. */
    public void put(Map<PieceKey, byte[]> pieces) {
        if (!pieces.isEmpty()) {
            store.put(pieces);
            pieces.keySet().forEach(headerCache::forget);
        }
    }

    /**
     * Opens a piece and verifies its header. A caller that meets corruption further in must call {@link #verify}, so
     * that the piece is repaired.
     */
    public Piece open(PieceKey key) {
        return open(key, Piece::open);
    }

    private Piece open(PieceKey key, Function<PieceBytes, Piece> opener) {
        try {
            return opener.apply(store.open(key)
                    .orElseThrow(() -> new TrixelException(ErrorCode.DATA_UNAVAILABLE, "This node lacks %s.", key)));
        } catch (TrixelException e) {
            doubtIfCorrupt(key, e);
            throw e;
        }
    }

    /**
     * As {@link #open}, but takes the header from the cache if the piece was opened recently. A caller that then fails
     * to read the piece must {@link #forget} it.
     */
    public Piece openCached(PieceKey key, Function<PieceBytes, Piece> opener) {
        return headerCache.open(key, _ -> open(key, opener));
    }

    /** Starts to fetch a piece's header and directory, unless they are cached. It is only advice. */
    public void prefetchHeader(PieceKey key, int layers) {
        if (!headerCache.has(key)) {
            // A small part of one layer's share, since a job may read no more than that layer.
            store.prefetch(
                    key,
                    length -> Math.clamp(
                            length / Math.max(1, layers) / 16, Piece.HEAD_BYTES, MAX_HEADER_BYTES_PREFETCHED));
        }
    }

    /** Drops a piece's header from the cache. */
    public void forget(PieceKey key) {
        headerCache.forget(key);
    }

    /** Returns the piece's length, if it is here and passes every check. */
    public Optional<Integer> verify(PieceKey key) {
        return unlessLost(
                key,
                () -> store.open(key).map(stored -> {
                    Piece.verify(
                            stored.length() <= MAX_BYTES_VERIFIED_WHOLE
                                    ? PieceBytes.of(stored.readAll())
                                    : stored.prefetch(0, stored.length()));
                    trust(key);
                    return stored.length();
                }));
    }

    /** As {@link #verify}, but gives the whole piece. */
    public Optional<byte[]> readIntact(PieceKey key) {
        return readIntact(key, Integer.MAX_VALUE, _ -> {});
    }

    private Optional<byte[]> readIntact(PieceKey key, int maxBytes, IntConsumer beforeReading) {
        try {
            Optional<PieceBytes> stored = store.open(key).filter(piece -> piece.length() <= maxBytes);
            stored.map(PieceBytes::length).ifPresent(beforeReading::accept);
            Optional<byte[]> bytes = stored.map(PieceBytes::readAll);
            bytes.ifPresent(Piece::verify);
            return bytes;
        } catch (TrixelException e) {
            if (!doubtIfCorrupt(key, e)) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** As {@link #readIntact}, but first charges the piece's length to the current {@link MemoryAccount}. */
    public Optional<byte[]> readCharged(PieceKey key) {
        return readCharged(key, Integer.MAX_VALUE);
    }

    /**
     * As {@link #readCharged(PieceKey)}, but a piece longer than {@code maxBytes} is not read, and counts as absent.
     */
    public Optional<byte[]> readCharged(PieceKey key, int maxBytes) {
        return readIntact(key, maxBytes, length -> MemoryAccount.current().add(MemoryUse.PIECES, length));
    }

    /**
     * Applies a function to a piece without reading all of it. Returns empty if the piece is absent, or corrupt where
     * it was read.
     */
    public <T> Optional<T> read(PieceKey key, Function<Piece, T> work) {
        return unlessLost(key, () -> store.open(key).map(Piece::open).map(work));
    }

    private <T> Optional<T> unlessLost(PieceKey key, Supplier<Optional<T>> reading) {
        try {
            return reading.get();
        } catch (TrixelException e) {
            if (e.code() != ErrorCode.DATA_UNAVAILABLE && !doubtIfCorrupt(key, e)) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** Whether the disk takes more pieces. */
    public boolean hasRoom() {
        return store.hasRoom();
    }

    public boolean hasRoomInFolder() {
        return store.hasRoomInFolder();
    }

    public boolean hasWorkingDisk() {
        return store.hasWorkingDisk();
    }

    public boolean isFull() {
        return store.isFull();
    }

    public long bytesStored() {
        return store.bytesStored();
    }

    public List<DiskReport> disks() {
        return store.disks();
    }

    public ScrubMark scrubMark() {
        return store.scrubMark();
    }

    public void noteScrubMark(ScrubMark mark) {
        store.noteScrubMark(mark);
    }

    private void trust(PieceKey key) {
        if (!store.has(key)) {
            LOG.info("{} can be read again", key);
            store.trust(key);
        }
    }

    private boolean doubtIfCorrupt(PieceKey key, TrixelException failure) {
        if (failure.code() != ErrorCode.CORRUPT_DATA || Thread.currentThread().isInterrupted()) {
            return false;
        }
        headerCache.forget(key);
        if (store.has(key)) {
            LOG.warn("Counting {} as missing, to copy it again: {}", key, failure.getMessage());
            store.doubt(key);
            lossListeners.forEach(Runnable::run);
        }
        return true;
    }
}
