package org.trixel.piece;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of one piece, as a {@link ReadPlan} reads them. It coalesces the blocks of one layer of the wanted patches
 * into ranges, which are fetched whole. Any other read fetches just its own bytes. Thread-safe.
 */
final class PlannedBytes implements PieceBytes {
    private static final int MAX_RANGE_BYTES = 2 << 20;

    /** A disk reads whole pages anyway. */
    private static final int MAX_GAP_BYTES = 2 << 10;

    /** How many ranges of a layer are on their way while one is scanned. */
    private static final int RANGES_AHEAD = 1;

    static final class Range {
        private final int start;
        private int end;
        private @Nullable Range next;
        private @Nullable PieceBytes fetched;

        private Range(int start, int end) {
            this.start = start;
            this.end = end;
        }

        int length() {
            return end - start;
        }
    }

    private final PieceBytes stored;
    private final List<PatchEntry> wanted = new ArrayList<>();
    private final BitSet planned = new BitSet();
    private final NavigableMap<Integer, Range> ranges = new TreeMap<>();
    private long bytesRead;

    PlannedBytes(PieceBytes stored, int headerBytes) {
        this.stored = stored;
        this.bytesRead = headerBytes;
    }

    synchronized void want(PatchEntry patch) {
        wanted.add(patch);
    }

    /** Plans the ranges of one block of each wanted patch, and returns them. Empty if that was done before. */
    synchronized List<Range> plan(int block) {
        if (planned.get(block)) {
            return List.of();
        }
        long[] places = new long[wanted.size()];
        Arrays.setAll(
                places,
                patch -> (long) wanted.get(patch).start(this, block) << Integer.SIZE
                        | wanted.get(patch).end(this, block));
        Arrays.sort(places);
        List<Range> added = new ArrayList<>();
        Range last = null;
        for (long place : places) {
            int start = (int) (place >>> Integer.SIZE);
            int end = (int) place;
            if (last != null && start - last.end <= MAX_GAP_BYTES && end - last.start <= MAX_RANGE_BYTES) {
                last.end = end;
                continue;
            }
            Range range = new Range(start, end);
            if (last != null) {
                last.next = range;
            }
            last = range;
            added.add(range);
            ranges.put(start, range);
        }
        planned.set(block);
        return added;
    }

    /** Starts to fetch a range, unless that was done before. */
    synchronized PieceBytes fetch(Range range) {
        if (range.fetched == null) {
            range.fetched = stored.prefetch(range.start, range.length());
            bytesRead += range.length();
        }
        return range.fetched;
    }

    synchronized long bytesRead() {
        return bytesRead;
    }

    @Override
    public int length() {
        return stored.length();
    }

    @Override
    public void read(int offset, int length, byte[] into) {
        sourceOf(offset, length).read(offset, length, into);
    }

    @Override
    public PieceBytes prefetch(int offset, int length) {
        return stored.prefetch(offset, length);
    }

    private synchronized PieceBytes sourceOf(int offset, int length) {
        Map.Entry<Integer, Range> found = ranges.floorEntry(offset);
        if (found == null || found.getValue().end < offset + length) {
            bytesRead += length;
            return stored;
        }
        PieceBytes source = fetch(found.getValue());
        Range next = found.getValue().next;
        for (int ahead = 0; next != null && ahead < RANGES_AHEAD; ahead++, next = next.next) {
            fetch(next);
        }
        return source;
    }
}
