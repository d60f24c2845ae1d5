package org.trixel.compute.dense;

import java.util.Arrays;
import org.trixel.storage.piece.GridPatch;
import org.trixel.storage.simd.Kernels;

/** Loops over whole rows of floats. This is the plain way, and {@link VectorRowLoops} is its twin. */
class RowLoops {
    static final Kernels<RowLoops> KERNELS =
            new Kernels<>(new RowLoops(), () -> new VectorRowLoops(), RowLoops::rehearsal);

    /** Copies numbers that lie by rank from one index on, so that they lie by place from another. */
    void spread(float[] numbers, int from, long[] cells, int to) {
        for (int row = 0; row < GridPatch.ROWS; row++) {
            for (long bits = cells[row]; bits != 0; bits &= bits - 1) {
                numbers[to + row * GridPatch.COLUMNS + Long.numberOfTrailingZeros(bits)] = numbers[from++];
            }
        }
    }

    /** Adds to each kept cell's bin the bits of its number plus an addend, and counts it there. */
    void addBits(PlacedFloats floats, long[] kept, float addend, Bands bands, int[] sums, int[] counts) {
        float[] numbers = floats.numbers;
        for (int row = 0; row < GridPatch.ROWS; row++) {
            int start = floats.rowStarts[row];
            int first = bands.firstBins[row];
            for (long bits = kept[row]; bits != 0; bits &= bits - 1) {
                int column = Long.numberOfTrailingZeros(bits);
                sums[first + column] += Float.floatToRawIntBits(numbers[start + column] + addend);
                counts[first + column]++;
            }
        }
    }

    private static Runnable rehearsal(RowLoops loops) {
        PlacedFloats floats = new PlacedFloats();
        Arrays.fill(floats.cells, 12, 24, -2);
        Bands bands = new Bands();
        bands.set(row -> Math.min(GridPatch.ROWS, row + 10), _ -> 1);
        int[] bins = new int[Bands.MOST_BINS];
        return () -> {
            loops.spread(floats.numbers, 0, floats.cells, GridPatch.MAX_CELLS);
            loops.addBits(floats, floats.cells, 1, bands, bins, bins);
        };
    }
}
