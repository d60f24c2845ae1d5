package org.trixel.disk;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.piece.PieceBytes;
import org.trixel.piece.codec.Corruption;

/**
 * Reads the bytes of one piece from its segment file. The piece's own checksums guard what is read. If the
 * {@link SegmentRewriter} moves the piece meanwhile, reads follow it.
 *
 * <p>A scan reads many small blocks, and a system call for each would cost more than its bytes. So after the first few
 * reads, whole parts of the piece are brought into the page cache, and copied from a {@link SegmentMapping}.
 */
final class SegmentPieceBytes implements PieceBytes {
    private static final int READS_BEFORE_MAPPING = 4;
    /** A piece is asked about in up to 64 parts, of at least 2 to this power of bytes. */
    private static final int MIN_PART_BITS = 19;
    /** A scan may pause for long, and its pages be evicted meanwhile. */
    private static final long TRUSTED_NANOS = 50_000_000;

    /** Which parts of the piece, at one place in a segment, were asked about, and which of them were in memory. */
    private record Parts(
            RecordLocation location,
            long asked,
            long inMemory,
            @Nullable SegmentMapping mapping) {}

    private final SegmentFiles segments;
    private final SegmentInventory inventory;
    /** Shared by all that were reopened from one, so that only the first of them has to follow a move. */
    private final AtomicReference<RecordHeader> latest;

    private volatile Parts parts;
    /** Counts may be lost between threads, which does no harm. */
    private int reads;

    private volatile long askedAt = System.nanoTime();

    private SegmentPieceBytes(SegmentFiles segments, SegmentInventory inventory, AtomicReference<RecordHeader> latest) {
        this.segments = segments;
        this.inventory = inventory;
        this.latest = latest;
        this.parts = new Parts(requireNonNull(latest.get()).location(), 0, 0, null);
    }

    static Optional<PieceBytes> open(SegmentFiles segments, SegmentInventory inventory, byte[] key) {
        return locate(segments, inventory, key)
                .map(record -> new SegmentPieceBytes(segments, inventory, new AtomicReference<>(record)));
    }

    @Override
    public int length() {
        return requireNonNull(latest.get()).location().length();
    }

    @Override
    public void read(int offset, int length, byte[] into) {
        Objects.checkFromIndexSize(offset, length, length());
        if (++reads > READS_BEFORE_MAPPING && length > 0 && copy(offset, length, into)) {
            return;
        }
        while (true) {
            RecordHeader record = requireNonNull(latest.get());
            RecordLocation location = record.location();
            if (readUnlessMoved(segments, location, RecordHeader.BYTES + offset, length, into)) {
                return;
            }
            // A halo supplement that was built again may have the same cells in another order.
            latest.set(locate(segments, inventory, record.key())
                    .filter(moved -> moved.pieceChecksum() == record.pieceChecksum()
                            && moved.location().length() == location.length())
                    .orElseThrow(() ->
                            new TrixelException(ErrorCode.DATA_UNAVAILABLE, "A piece was removed while it was read.")));
        }
    }

    @Override
    public PieceBytes reopen() {
        SegmentPieceBytes fresh = new SegmentPieceBytes(segments, inventory, latest);
        // It will likely be read as it was before.
        fresh.reads = reads > READS_BEFORE_MAPPING ? READS_BEFORE_MAPPING : 0;
        return fresh;
    }

    private boolean copy(int offset, int length, byte[] into) {
        int partBits = Math.max(MIN_PART_BITS, Integer.SIZE - 6 - Integer.numberOfLeadingZeros(length()));
        long wanted = (2L << (offset + length - 1 >> partBits)) - (1L << (offset >> partBits));
        Parts known = parts;
        long now = System.nanoTime();
        if (now - askedAt > TRUSTED_NANOS) {
            known = new Parts(known.location(), 0, 0, null);
            askedAt = now;
        }
        if ((wanted & ~known.asked()) != 0) {
            known = ask(known, wanted, partBits);
            parts = known;
        }
        return (wanted & ~known.inMemory()) == 0
                && requireNonNull(known.mapping()).copy(known.location().pieceOffset() + offset, length, into);
    }

    private Parts ask(Parts known, long wanted, int partBits) {
        RecordLocation location = known.location();
        long fresh = wanted & ~known.asked();
        long start = (long) Long.numberOfTrailingZeros(fresh) << partBits;
        long end = Math.min(location.length(), (long) (Long.SIZE - Long.numberOfLeadingZeros(fresh)) << partBits);
        SegmentMapping mapping = segments.fetch(location.segment(), location.pieceOffset() + start, end - start);
        if (mapping == null) {
            return new Parts(location, known.asked() | fresh, known.inMemory(), known.mapping());
        }
        return mapping == known.mapping() || known.mapping() == null
                ? new Parts(location, known.asked() | fresh, known.inMemory() | fresh, mapping)
                : new Parts(location, fresh, fresh, mapping);
    }

    /** Checks that the record there is the one meant: another piece's checksums would be just as good. */
    private static Optional<RecordHeader> locate(SegmentFiles segments, SegmentInventory inventory, byte[] key) {
        for (Optional<RecordLocation> found = inventory.find(key); found.isPresent(); found = inventory.find(key)) {
            RecordLocation location = found.get();
            byte[] header = new byte[RecordHeader.BYTES];
            if (readUnlessMoved(segments, location, 0, header.length, header)) {
                return Optional.of(RecordHeader.decode(header, location.segment(), location.offset())
                        .filter(record -> Arrays.equals(record.key(), key)
                                && record.location().equals(location))
                        .orElseThrow(() -> corruption(segments, location, "its record is not there")));
            }
        }
        return Optional.empty();
    }

    /** A segment that the store itself has deleted is not corrupt: to say so would put the moved piece in doubt. */
    private static boolean readUnlessMoved(
            SegmentFiles segments, RecordLocation location, long offset, int length, byte[] into) {
        try {
            segments.read(location.segment(), location.offset() + offset, length, into);
            return true;
        } catch (IOException e) {
            if (segments.wasDeleted(location.segment())) {
                return false;
            }
            throw corruption(segments, location, e.toString()).causedBy(e);
        }
    }

    private static TrixelException corruption(SegmentFiles segments, RecordLocation location, String why) {
        // When the fault passes, as when a volume is mounted again, what was opened before it may go on failing.
        segments.closeFile(location.segment());
        return Corruption.found(
                "it cannot be read at byte %d of %s (%s)", location.offset(), segments.path(location.segment()), why);
    }
}
