package org.trixel.node.ingest;

import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.PieceKey;
import org.trixel.node.data.LocalPieces;

/**
 * Makes the writes of an ingest idempotent and write-once on a holder. Storing the same piece again is harmless, so
 * senders may retry; other bytes under the same key are refused, and so is a new piece for an ingest that has
 * committed. All replicas of a key are therefore identical.
 *
 * <p>{@link SiteRelay#store} writes through it to {@link LocalPieces}, and so to the {@code DiskPieceStore}. Repair,
 * compaction and halo supplements do not, since nodes make or copy those pieces themselves. Thread-safe.
 */
final class WriteOnceStore {
    private final LocalPieces pieces;
    private final Predicate<UUID> hasCommitted;

    /**
     * The parcels that have not reached the disk yet. Claiming keys, unlike locking them, lets parcels share a sync.
     */
    private final Set<Map<PieceKey, byte[]>> beingPut = Collections.newSetFromMap(new IdentityHashMap<>());

    /**
     * Counts cancelled puts. One gives up its claim while its write may still be queued, and the disk keeps the later
     * of two pieces under a key. So until a later put shows that the queue has drained, a repeated piece is written
     * again, behind it. At other times a repeat is not written.
     */
    private final AtomicLong cancelledPuts = new AtomicLong();

    /** How many of the cancelled puts are known to have left the queue. */
    private final AtomicLong landedPuts = new AtomicLong();

    WriteOnceStore(LocalPieces pieces, Predicate<UUID> hasCommitted) {
        this.pieces = pieces;
        this.hasCommitted = hasCommitted;
    }

    private static TrixelException committedAlready(BatchId batch) {
        return new TrixelException(
                ErrorCode.BAD_PIECE,
                "Ingest %s has committed, and takes no more pieces. Begin another, with a new id.",
                batch.ingest());
    }

    /** Throws {@link ErrorCode#BAD_PIECE}, and stores none, if one differs from the piece that has its key. */
    void put(BatchId batch, Map<PieceKey, byte[]> parcel) {
        claim(parcel);
        try {
            long cancelledBefore = cancelledPuts.get();
            boolean mayBeOverwritten = cancelledBefore > landedPuts.get();
            Map<PieceKey, byte[]> absent = absentOf(batch, parcel);
            Map<PieceKey, byte[]> written = mayBeOverwritten ? parcel : absent;
            pieces.put(written);
            if (!written.isEmpty()) {
                landedPuts.accumulateAndGet(cancelledBefore, Math::max);
            }
        } catch (TrixelException e) {
            if (e.code() == ErrorCode.CANCELLED) {
                cancelledPuts.incrementAndGet();
            }
            throw e;
        } finally {
            release(parcel);
        }
    }

    private Map<PieceKey, byte[]> absentOf(BatchId batch, Map<PieceKey, byte[]> parcel) {
        boolean isClosed = hasCommitted.test(batch.ingest());
        Map<PieceKey, byte[]> absent = new LinkedHashMap<>();
        parcel.forEach((key, bytes) -> {
            Optional<byte[]> stored = pieces.readIntact(key);
            if (stored.isPresent()) {
                checkSame(key, bytes, stored.get());
            } else if (isClosed) {
                // What a committed ingest lacks here is for repair to copy from the holders.
                throw committedAlready(batch);
            } else {
                absent.put(key, bytes);
            }
        });
        return absent;
    }

    private synchronized void claim(Map<PieceKey, byte[]> parcel) {
        for (Map<PieceKey, byte[]> other : beingPut) {
            parcel.forEach((key, bytes) -> checkSame(key, bytes, other.getOrDefault(key, bytes)));
        }
        beingPut.add(parcel);
    }

    private synchronized void release(Map<PieceKey, byte[]> parcel) {
        beingPut.remove(parcel);
    }

    private static void checkSame(PieceKey key, byte[] bytes, byte[] earlier) {
        if (!Arrays.equals(bytes, earlier)) {
            throw new TrixelException(
                    ErrorCode.BAD_PIECE,
                    "Pieces are write-once, and another was sent before for %s in batch %d of this ingest. Nothing was ingested.",
                    key.tile(),
                    key.batch().number());
        }
    }
}
