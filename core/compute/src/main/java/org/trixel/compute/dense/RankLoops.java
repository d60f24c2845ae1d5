package org.trixel.compute.dense;

import java.util.Arrays;
import org.trixel.piece.GridPatch;
import org.trixel.piece.simd.VectorKernels;

/**
 * The inner loops of {@link NarrowTotals} and {@link PlacedFloats}. Their arrays have an element for each non-zero cell
 * of a step, indexed by its <i>rank</i> among those cells, and 64 to spare. This class is the scalar fallback, and
 * {@link VectorRankLoops} overrides it with the Vector API.
 */
class RankLoops {

    static final int LENGTH = GridPatch.MAX_CELLS + Long.SIZE;
    static final int SUM_BITS = 27;
    /** Nine times this is one, modulo 32. */
    static final int TO_COUNT = 25;

    /** Kept apart, since a class whose initialiser makes an instance of its own subclass can deadlock. */
    private static final class Holder {
        static final VectorKernels<RankLoops> KERNELS =
                new VectorKernels<>(new RankLoops(), () -> new VectorRankLoops(), RankLoops::warmUp);
    }

    static RankLoops best() {
        return Holder.KERNELS.best();
    }

    /** Copies numbers that lie by rank from one index on, so that they lie by place from another. */
    void spread(float[] numbers, int from, long[] cells, int to) {
        for (int row = 0; row < GridPatch.ROWS; row++) {
            for (long bits = cells[row]; bits != 0; bits &= bits - 1) {
                numbers[to + row * GridPatch.COLUMNS + Long.numberOfTrailingZeros(bits)] = numbers[from++];
            }
        }
    }

    /** Works out the step's terms from its numbers, and adds each to its total. */
    void addTerms(NarrowStep step, int[] totals) {
        float[] numbers = step.numbers;
        int[] terms = step.terms;
        for (int rank = 0, count = step.count; rank < count; rank++) {
            terms[rank] = Float.floatToRawIntBits(numbers[rank] * step.scale + step.addend);
        }
        for (int first = 0; first < step.count; first += Long.SIZE) {
            for (long dropped = ~step.kept[first >> 6]; dropped != 0; dropped &= dropped - 1) {
                terms[first + Long.numberOfTrailingZeros(dropped)] = 0;
            }
        }
        for (int rank = 0, count = step.count; rank < count; rank++) {
            totals[rank] += terms[rank];
        }
    }

    /** Adds each cell's total of a {@link MantissaRange}'s bits to its bin, as a sum of mantissas and a count. */
    void foldCounted(int[] totals, long[] cells, RowBands bands, int[] sums, int[] counts) {
        for (int row = 0, rank = 0; row < GridPatch.ROWS; row++) {
            for (long bits = cells[row]; bits != 0; bits &= bits - 1, rank++) {
                int bin = bands.firstBins[row] + Long.numberOfTrailingZeros(bits);
                sums[bin] += totals[rank] & (1 << SUM_BITS) - 1;
                counts[bin] += (totals[rank] >>> SUM_BITS) * TO_COUNT & 31;
            }
        }
    }

    void foldSums(int[] totals, long[] cells, RowBands bands, int[] bins) {
        for (int row = 0, rank = 0; row < GridPatch.ROWS; row++) {
            for (long bits = cells[row]; bits != 0; bits &= bits - 1, rank++) {
                bins[bands.firstBins[row] + Long.numberOfTrailingZeros(bits)] += totals[rank];
            }
        }
    }

    void foldGreatest(int[] greatest, long[] cells, RowBands bands, int[] bins) {
        for (int row = 0, rank = 0; row < GridPatch.ROWS; row++) {
            for (long bits = cells[row]; bits != 0; bits &= bits - 1, rank++) {
                int bin = bands.firstBins[row] + Long.numberOfTrailingZeros(bits);
                bins[bin] = Math.max(bins[bin], greatest[rank]);
            }
        }
    }

    private static Runnable warmUp(RankLoops loops) {
        NarrowStep step = new NarrowStep();
        Arrays.fill(step.kept, 2, 7, -2);
        step.count = 500;
        float[] numbers = new float[2 * LENGTH];
        RowBands bands = new RowBands();
        int[] ints = new int[LENGTH];
        return () -> {
            loops.spread(numbers, 0, step.kept, LENGTH);
            loops.addTerms(step, ints);
            loops.foldCounted(ints, step.kept, bands, ints, ints);
            loops.foldSums(ints, step.kept, bands, ints);
            loops.foldGreatest(ints, step.kept, bands, ints);
        };
    }
}
