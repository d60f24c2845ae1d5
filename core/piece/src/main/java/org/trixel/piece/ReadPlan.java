package org.trixel.piece;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Prefetching for the scan of one tile. It is told which patches and layers the scan will read, and has the disk fetch
 * just those blocks, in long ranges and all at once. It is only advice: a scan may read any other block too. It also
 * counts the bytes. Not thread-safe.
 */
public final class ReadPlan {
    private final List<PlannedBytes> pieces = new ArrayList<>();
    private final List<PieceBytes> fetched = new ArrayList<>();
    private long bytesLeft;

    /** @param maxEarlyBytes the most to fetch before the scan begins. The rest is fetched just ahead of the scan. */
    public ReadPlan(long maxEarlyBytes) {
        bytesLeft = maxEarlyBytes;
    }

    PieceBytes open(PieceBytes stored, int headerBytes) {
        pieces.add(new PlannedBytes(stored, headerBytes));
        return pieces.getLast();
    }

    /**
     * Starts to fetch some layers, and any positions, of those patches that pass a test. Another layer of theirs is
     * fetched likewise, if and when it is first read. Returns whether any patch passed.
     *
     * @param patches only those of a piece that is {@link Piece#readBy} this plan are fetched
     * @param isRead may ask for the {@link Patch#bounds} of those layers
     */
    public boolean fetch(List<Patch> patches, int[] layers, Predicate<Patch> isRead) {
        prefetchIndexes(patches, layers);
        Set<PlannedBytes> wanted = new LinkedHashSet<>();
        boolean isAnyRead = false;
        for (Patch patch : patches) {
            if (isRead.test(patch)) {
                isAnyRead = true;
                if (patch instanceof StoredPatch stored && stored.bytes instanceof PlannedBytes piece) {
                    piece.want(stored.entry);
                    wanted.add(piece);
                }
            }
        }
        for (PlannedBytes piece : wanted) {
            int leadingBlocks = patches.getFirst() instanceof PointPatch ? 1 : 0;
            for (int block = 0; block < leadingBlocks; block++) {
                fetch(piece, block);
            }
            for (int layer : layers) {
                fetch(piece, leadingBlocks + layer);
            }
        }
        return isAnyRead;
    }

    /** Waits until all that it has started to fetch is in memory. */
    public void await() {
        fetched.forEach(PieceBytes::await);
        fetched.clear();
    }

    /** Of headers, indexes and blocks, as they are stored, with all that was fetched and not used. */
    public long bytesRead() {
        return pieces.stream().mapToLong(PlannedBytes::bytesRead).sum();
    }

    private void fetch(PlannedBytes piece, int block) {
        for (PlannedBytes.Range range : piece.plan(block)) {
            if (bytesLeft > 0) {
                bytesLeft -= range.length();
                fetched.add(piece.fetch(range));
            }
        }
    }

    /** So that the disk is asked for them together. */
    @SuppressWarnings("ReferenceEquality") // The patches of one page share it, and follow each other.
    private static void prefetchIndexes(List<Patch> patches, int[] layers) {
        BlockTable last = null;
        for (Patch patch : patches) {
            if (patch instanceof StoredPatch stored && stored.entry.blocks() != last) {
                last = stored.entry.blocks();
                for (int layer : layers) {
                    last.prefetchIndex(stored.bytes, stored.entry.shape().leadingBlocks() + layer);
                }
            }
        }
    }
}
