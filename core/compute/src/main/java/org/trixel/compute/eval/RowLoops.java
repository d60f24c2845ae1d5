package org.trixel.compute.eval;

import org.trixel.piece.GridPatch;
import org.trixel.piece.simd.VectorKernels;

/**
 * The hottest loops of {@link RowBitmaps}, which run for every frame. This class is the scalar fallback, and
 * {@link VectorRowLoops} overrides it with the Vector API.
 */
class RowLoops {
    /** Kept apart, since a class whose initialiser makes an instance of its own subclass can deadlock. */
    private static final class Holder {
        static final VectorKernels<RowLoops> KERNELS =
                new VectorKernels<>(new RowLoops(), () -> new VectorRowLoops(), RowLoops::warmUp);
    }

    static RowLoops best() {
        return Holder.KERNELS.best();
    }

    boolean isEmpty(long[] cells) {
        long any = 0;
        for (int row = 0; row < GridPatch.ROWS; row++) {
            any |= cells[row];
        }
        return any == 0;
    }

    int intersect(long[] left, long[] right, long[] both) {
        int count = 0;
        for (int row = 0; row < GridPatch.ROWS; row++) {
            long bits = left[row] & right[row];
            both[row] = bits;
            count += Long.bitCount(bits);
        }
        return count;
    }

    boolean select(long[] cells, long[] allowed, int at, long[] selected) {
        long any = 0;
        for (int row = 0; row < GridPatch.ROWS; row++) {
            selected[row] = cells[row] & allowed[at + row];
            any |= selected[row];
        }
        return any != 0;
    }

    /** Writes those of some cells whose values, by place, pass a threshold, from index {@code at} on. NaN never does. */
    void selectByThreshold(long[] cells, double[] values, ThresholdCondition threshold, long[] selected, int at) {
        for (int row = 0; row < GridPatch.ROWS; row++) {
            long passed = 0;
            for (long left = cells[row]; left != 0; left &= left - 1) {
                double value = values[row * GridPatch.COLUMNS + Long.numberOfTrailingZeros(left)];
                passed |= !Double.isNaN(value) && threshold.holds(value) ? left & -left : 0;
            }
            selected[at + row] = passed;
        }
    }

    /** Likewise, those whose outcomes are neither zero nor missing. */
    void selectTrue(long[] cells, double[] outcomes, long[] selected, int at) {
        for (int row = 0, from = 0; row < GridPatch.ROWS; row++, from += GridPatch.COLUMNS) {
            selected[at + row] =
                    cells[row] == 0 ? 0 : cells[row] & LayerCondition.truths(outcomes, from, from + GridPatch.COLUMNS);
        }
    }

    void addAll(long[] more, long[] cells, int at) {
        for (int row = 0; row < GridPatch.ROWS; row++) {
            cells[at + row] |= more[row];
        }
    }

    void subtract(long[] cells, long[] first, long[] second, long[] rest, int at) {
        for (int row = 0; row < GridPatch.ROWS; row++) {
            rest[at + row] = cells[row] & ~(first[row] | second[row]);
        }
    }

    void keep(long[] missing, long[] nonZero, long whenMissing, long whenZero, long whenNonZero, long[] cells) {
        for (int row = 0; row < GridPatch.ROWS; row++) {
            long zero = ~(missing[row] | nonZero[row]);
            cells[row] &= zero & whenZero | missing[row] & whenMissing | nonZero[row] & whenNonZero;
        }
    }

    void addUp(long[] bitmaps, int count, long[] digits) {
        for (int row = 0; row < GridPatch.ROWS; row++) {
            long ones = 0;
            long twos = 0;
            long fours = 0;
            long eights = 0;
            long sixteens = 0;
            long thirtyTwos = 0;
            for (int at = row; at < count * GridPatch.ROWS; at += 4 * GridPatch.ROWS) {
                long a = bitmaps[at];
                long b = bitmaps[at + GridPatch.ROWS];
                long c = bitmaps[at + 2 * GridPatch.ROWS];
                long d = bitmaps[at + 3 * GridPatch.ROWS];
                long firstCarry = a & b | ones & (a ^ b);
                ones ^= a ^ b;
                long secondCarry = c & d | ones & (c ^ d);
                ones ^= c ^ d;
                long carry = firstCarry & secondCarry | twos & (firstCarry ^ secondCarry);
                twos ^= firstCarry ^ secondCarry;
                thirtyTwos |= sixteens & eights & fours & carry;
                sixteens ^= eights & fours & carry;
                eights ^= fours & carry;
                fours ^= carry;
            }
            digits[row] = ones;
            digits[GridPatch.ROWS + row] = twos;
            digits[2 * GridPatch.ROWS + row] = fours;
            digits[3 * GridPatch.ROWS + row] = eights;
            digits[4 * GridPatch.ROWS + row] = sixteens;
            digits[5 * GridPatch.ROWS + row] = thirtyTwos;
        }
    }

    private static Runnable warmUp(RowLoops loops) {
        long[] cells = new long[GridPatch.ROWS];
        long[] many = new long[GridPatch.MAX_STEPS * GridPatch.ROWS];
        double[] outcomes = new double[GridPatch.MAX_CELLS];
        ThresholdCondition[] thresholds = {new ThresholdCondition(1, true), new ThresholdCondition(1, false)};
        return () -> {
            for (int turn = 0; turn < 4; turn++) {
                cells[0] = turn & 1;
                loops.selectByThreshold(cells, outcomes, thresholds[turn & 1], many, 0);
                loops.selectTrue(cells, outcomes, many, 0);
                loops.keep(cells, cells, loops.isEmpty(cells) ? 0 : -1, 0, loops.intersect(cells, many, cells), cells);
                loops.addAll(many, cells, 0);
                loops.select(cells, turn < 2 ? cells : many, 0, cells);
                loops.subtract(cells, many, cells, many, turn * GridPatch.ROWS);
                loops.addUp(many, 4 << turn, many);
            }
        };
    }
}
