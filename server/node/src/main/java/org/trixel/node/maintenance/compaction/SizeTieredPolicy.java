package org.trixel.node.maintenance.compaction;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.dataset.Halo;
import org.trixel.node.data.HaloExchange;

/**
 * Size-tiered compaction: chooses which of a bucket's small batches to compact together. A batch is rewritten only
 * along with enough others to grow by a good factor, which bounds write amplification. The factor is high while the
 * bucket is still filling, and low once it is quiet. A pure function.
 */
final class SizeTieredPolicy {
    /** Half of what an ingest allows, which leaves room for blocks that compress less well once joined. */
    private static final long MAX_PIECE_BYTES = 8 << 20;

    private static final long MAX_BATCH_BYTES = 1 << 30;

    /**
     * One halo supplement may take every cell of its batch, encoded again, and must stay small enough to be gathered.
     */
    private static final long MAX_BYTES_WITH_SUPPLEMENTS = HaloExchange.MAX_SUPPLEMENT_BYTES / 2;
    /** A batch's record lists its units, and is written again whenever one is hidden. */
    private static final int MAX_UNITS = 4096;
    /** Such a batch is what a bulk ingest makes. */
    private static final long LARGE_BATCH_BYTES = 32 << 20;

    /** How far a bucket is with filling. */
    enum Filling {
        BUSY(0.25),
        QUIET(8),
        /** A long bucket that its feed has left behind, and which should end as a bulk load would have left it. */
        PASSED(Double.POSITIVE_INFINITY);

        /** How many times the bytes of all the smaller batches a batch may have, and still be compacted with them. */
        private final double ratio;

        Filling(double ratio) {
            this.ratio = ratio;
        }
    }

    /** The size of a batch. Its largest piece may be an overestimate. */
    record Size(long bytes, long largestPiece, int units) {
        static final Size NOTHING = new Size(0, 0, 0);

        static Size of(StoredBatch batch) {
            return new Size(batch.bytes(), batch.largestPiece(), batch.unitCount());
        }

        boolean isSmall() {
            return bytes < LARGE_BATCH_BYTES && largestPiece < MAX_PIECE_BYTES / 2 && units < MAX_UNITS / 2;
        }

        Size plus(Size other) {
            return new Size(bytes + other.bytes, largestPiece + other.largestPiece, units + other.units);
        }

        private boolean fits(long maxBytes) {
            return bytes <= maxBytes && largestPiece <= MAX_PIECE_BYTES && units <= MAX_UNITS;
        }
    }

    private SizeTieredPolicy() {}

    /**
     * The size limit for compacting batches that were cut with one halo, in a dataset whose ingests now use another.
     */
    static long maxCompactedBytes(Halo cutWith, Halo ingestHalo) {
        return cutWith.covers(ingestHalo) ? MAX_BATCH_BYTES : MAX_BYTES_WITH_SUPPLEMENTS;
    }

    /** Returns the compactions to run. Each has two or more of the batches, in the order in which they are given. */
    static <T> List<List<T>> compactions(List<T> batches, Function<T, Size> sizeOf, long maxBytes, Filling filling) {
        List<T> small =
                batches.stream().filter(batch -> sizeOf.apply(batch).isSmall()).toList();
        long maxEligibleBytes = maxEligibleBytes(small.stream().map(sizeOf).toList(), filling.ratio);
        List<List<T>> compactions = new ArrayList<>();
        Size sum = Size.NOTHING;
        for (T batch : small) {
            Size size = sizeOf.apply(batch);
            if (size.bytes() <= maxEligibleBytes) {
                if (compactions.isEmpty() || !sum.plus(size).fits(maxBytes)) {
                    compactions.add(new ArrayList<>());
                    sum = Size.NOTHING;
                }
                compactions.getLast().add(batch);
                sum = sum.plus(size);
            }
        }
        return compactions.stream().filter(compaction -> compaction.size() > 1).toList();
    }

    /** The size of the largest batch that the smaller ones outweigh enough; -1 if there is none. */
    private static long maxEligibleBytes(List<Size> sizes, double ratio) {
        long max = -1;
        long smaller = 0;
        for (long bytes : sizes.stream().mapToLong(Size::bytes).sorted().toArray()) {
            if (bytes <= ratio * smaller) {
                max = bytes;
            }
            smaller += bytes;
        }
        return max;
    }
}
