package org.trixel.piece.codec.value;

import static org.trixel.piece.codec.bitmap.BitStreams.WORDS;
import static org.trixel.piece.codec.bitmap.WantedRows.PART;
import static org.trixel.piece.codec.bitmap.WantedRows.WORD;

import java.util.Arrays;
import org.trixel.piece.simd.VectorKernels;

/**
 * The loops of a {@link SparseAdder}. This class is the scalar fallback, which adds each value on its own, and
 * {@link VectorSparseLoops} overrides it with SIMD code.
 */
class SparseLoops {
    @SuppressWarnings("ClassInitializationDeadlock") // The lambda runs only after this class is initialised.
    static final VectorKernels<SparseLoops> KERNELS =
            new VectorKernels<>(new SparseLoops(), () -> new VectorSparseLoops(), SparseLoops::warmUpTask);

    /** Clears some cells of the bitmap that starts at an index. */
    void subtract(long[] cells, long[] bitmaps, int at) {
        for (int row = 0; row < WORDS; row++) {
            bitmaps[at + row] &= ~cells[row];
        }
    }

    /** Adds a range of the listed rows, whose values have been unpacked. */
    void add(SparseAdder adder, int from, int to, double splitter, boolean mustTest) {
        long[] rows = adder.listed.rows();
        for (int i = from; i < to; i++) {
            addRow(adder, rows[i], rows[PART + i], rows[2 * PART + i], splitter, mustTest);
        }
    }

    private static void addRow(
            SparseAdder adder, long coded, long wanted, long place, double splitter, boolean mustTest) {
        int word = (int) (place >>> WORD);
        int start = SparseAdder.sumIn(place);
        int first = adder.firstValues[SparseAdder.stepIn(place)] + SparseAdder.rankIn(place);
        for (long left = wanted; left != 0; left &= left - 1) {
            long cell = left & -left;
            double value = adder.values[first + Long.bitCount(coded & cell - 1)];
            boolean passes = true;
            if (mustTest) {
                passes = value >= adder.least && value < adder.limit;
                adder.counted[adder.countedAt + word] ^= cell & (adder.keepsZeros ^ (passes ? -1 : 0));
            }
            if (passes) {
                int at = start + Long.numberOfTrailingZeros(cell);
                double high = value + splitter - splitter;
                adder.highs[at] += high;
                adder.lows[at] += value - high;
            }
        }
    }

    private static Runnable warmUpTask(SparseLoops loops) {
        double[] sums = new double[Long.SIZE];
        long[] none = new long[WORDS];
        long[] cells = new long[WORDS];
        SparseAdder adder = new SparseAdder(0.5, 7, sums, sums, new long[WORDS]);
        int rows = Byte.SIZE + 1;
        Arrays.fill(adder.listed.rows(), 0, PART + rows, 0xF0);
        return () -> {
            for (int turn = 0; turn < 4; turn++) {
                loops.subtract(none, cells, 0);
                loops.add(adder, 0, rows, turn & 2, turn % 2 == 1);
            }
        };
    }
}
