package org.trixel.disk;

import org.trixel.piece.PieceBytes;

/**
 * A piece of which one range has been prefetched. A scan reads many small blocks, and a system call for each would cost
 * more than its bytes. So the range is copied from a {@link SegmentMapping} once it is in the page cache. All else, and
 * any copy that faults, is read from the file.
 */
final class MappedRange implements PieceBytes {
    /** A scan may pause for long, and its pages be evicted meanwhile. */
    private static final long TRUSTED_NANOS = 50_000_000;

    private final PieceBytes whole;
    private final SegmentFiles segments;
    private final SegmentMapping mapping;
    private final RecordLocation location;
    private final int start;
    private final int rangeLength;

    private volatile boolean isInMemory;
    private volatile long askedAt;

    /** Starts to fetch the range. */
    MappedRange(
            PieceBytes whole,
            SegmentFiles segments,
            SegmentMapping mapping,
            RecordLocation location,
            int start,
            int rangeLength) {
        this.whole = whole;
        this.segments = segments;
        this.mapping = mapping;
        this.location = location;
        this.start = start;
        this.rangeLength = rangeLength;
        isInMemory = mapping.prefetch(location.pieceOffset() + start, rangeLength);
        askedAt = System.nanoTime() - (isInMemory ? 0 : TRUSTED_NANOS);
    }

    @Override
    public int length() {
        return whole.length();
    }

    @Override
    public void await() {
        if (System.nanoTime() - askedAt >= TRUSTED_NANOS) {
            isInMemory = segments.load(location.segment(), mapping, location.pieceOffset() + start, rangeLength);
            askedAt = System.nanoTime();
        }
    }

    @Override
    public void read(int offset, int length, byte[] into) {
        if (offset >= start && length > 0 && length <= start + rangeLength - offset) {
            await();
            if (isInMemory && mapping.copy(location.pieceOffset() + offset, length, into)) {
                return;
            }
        }
        whole.read(offset, length, into);
    }

    @Override
    public PieceBytes prefetch(int offset, int length) {
        return whole.prefetch(offset, length);
    }
}
