package org.trixel.compute.eval;

import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.AND_NOT;
import static jdk.incubator.vector.VectorOperators.BIT_COUNT;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.XOR;
import static org.trixel.piece.GridPatch.ROWS;
import static org.trixel.piece.simd.PreferredSpecies.DOUBLES;
import static org.trixel.piece.simd.PreferredSpecies.LONGS;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import org.trixel.piece.GridPatch;

/** {@link RowLoops} with the Vector API, which takes four or eight rows at a time. */
final class VectorRowLoops extends RowLoops {
    private static final int LANES = LONGS.length();

    @Override
    boolean isEmpty(long[] cells) {
        LongVector any = LongVector.zero(LONGS);
        for (int row = 0; row < ROWS; row += LANES) {
            any = any.or(LongVector.fromArray(LONGS, cells, row));
        }
        return !any.compare(NE, 0).anyTrue();
    }

    @Override
    int intersect(long[] left, long[] right, long[] both) {
        LongVector counts = LongVector.zero(LONGS);
        for (int row = 0; row < ROWS; row += LANES) {
            LongVector bits = LongVector.fromArray(LONGS, left, row).and(LongVector.fromArray(LONGS, right, row));
            bits.intoArray(both, row);
            counts = counts.add(bits.lanewise(BIT_COUNT));
        }
        return (int) counts.reduceLanes(ADD);
    }

    @Override
    boolean select(long[] cells, long[] allowed, int at, long[] selected) {
        LongVector any = LongVector.zero(LONGS);
        for (int row = 0; row < ROWS; row += LANES) {
            LongVector bits =
                    LongVector.fromArray(LONGS, cells, row).and(LongVector.fromArray(LONGS, allowed, at + row));
            bits.intoArray(selected, row);
            any = any.or(bits);
        }
        return any.compare(NE, 0).anyTrue();
    }

    @Override
    void selectByThreshold(long[] cells, double[] values, ThresholdCondition threshold, long[] selected, int at) {
        // A value is at least the limit if its negation is below the double after the limit's.
        LongVector sign = LongVector.broadcast(LONGS, threshold.holdsBelow() ? 0 : Long.MIN_VALUE);
        double limit = threshold.holdsBelow() ? threshold.limit() : Math.nextUp(-threshold.limit());
        DoubleVector limits =
                LongVector.broadcast(LONGS, Double.doubleToRawLongBits(limit)).reinterpretAsDoubles();
        for (int row = 0; row < GridPatch.ROWS; row++) {
            long passed = 0;
            for (int lane = 0; lane < GridPatch.COLUMNS; lane += DOUBLES.length()) {
                passed |= DoubleVector.fromArray(DOUBLES, values, row * GridPatch.COLUMNS + lane)
                                .reinterpretAsLongs()
                                .lanewise(XOR, sign)
                                .reinterpretAsDoubles()
                                .lt(limits)
                                .toLong()
                        << lane;
            }
            selected[at + row] = cells[row] & passed;
        }
    }

    @Override
    void selectTrue(long[] cells, double[] outcomes, long[] selected, int at) {
        for (int row = 0; row < GridPatch.ROWS; row++) {
            long truths = 0;
            for (int lane = 0; lane < GridPatch.COLUMNS; lane += DOUBLES.length()) {
                truths |= DoubleVector.fromArray(DOUBLES, outcomes, row * GridPatch.COLUMNS + lane)
                                .abs()
                                .compare(GT, 0.0)
                                .toLong()
                        << lane;
            }
            selected[at + row] = cells[row] & truths;
        }
    }

    @Override
    void addAll(long[] more, long[] cells, int at) {
        for (int row = 0; row < ROWS; row += LANES) {
            LongVector.fromArray(LONGS, cells, at + row)
                    .or(LongVector.fromArray(LONGS, more, row))
                    .intoArray(cells, at + row);
        }
    }

    @Override
    void subtract(long[] cells, long[] first, long[] second, long[] rest, int at) {
        for (int row = 0; row < ROWS; row += LANES) {
            LongVector either = LongVector.fromArray(LONGS, first, row).or(LongVector.fromArray(LONGS, second, row));
            LongVector.fromArray(LONGS, cells, row).lanewise(AND_NOT, either).intoArray(rest, at + row);
        }
    }

    @Override
    void keep(long[] missing, long[] nonZero, long whenMissing, long whenZero, long whenNonZero, long[] cells) {
        for (int row = 0; row < ROWS; row += LANES) {
            LongVector.broadcast(LONGS, whenZero)
                    .bitwiseBlend(whenMissing, LongVector.fromArray(LONGS, missing, row))
                    .bitwiseBlend(whenNonZero, LongVector.fromArray(LONGS, nonZero, row))
                    .and(LongVector.fromArray(LONGS, cells, row))
                    .intoArray(cells, row);
        }
    }

    @Override
    void addUp(long[] bitmaps, int count, long[] digits) {
        for (int row = 0; row < ROWS; row += LANES) {
            addUp(bitmaps, row, count * ROWS, digits);
        }
    }

    private static void addUp(long[] bitmaps, int row, int end, long[] digits) {
        LongVector ones = LongVector.zero(LONGS);
        LongVector twos = ones;
        LongVector fours = ones;
        LongVector eights = ones;
        LongVector sixteens = ones;
        LongVector thirtyTwos = ones;
        for (int at = row; at < end; at += 4 * ROWS) {
            LongVector a = LongVector.fromArray(LONGS, bitmaps, at);
            LongVector c = LongVector.fromArray(LONGS, bitmaps, at + 2 * ROWS);
            LongVector odd = a.lanewise(XOR, LongVector.fromArray(LONGS, bitmaps, at + ROWS));
            LongVector firstCarry = a.bitwiseBlend(ones, odd);
            ones = ones.lanewise(XOR, odd);
            odd = c.lanewise(XOR, LongVector.fromArray(LONGS, bitmaps, at + 3 * ROWS));
            LongVector secondCarry = c.bitwiseBlend(ones, odd);
            ones = ones.lanewise(XOR, odd);
            odd = firstCarry.lanewise(XOR, secondCarry);
            LongVector toFours = firstCarry.bitwiseBlend(twos, odd);
            twos = twos.lanewise(XOR, odd);
            LongVector toEights = fours.and(toFours);
            LongVector toSixteens = eights.and(toEights);
            thirtyTwos = thirtyTwos.or(sixteens.and(toSixteens));
            sixteens = sixteens.lanewise(XOR, toSixteens);
            eights = eights.lanewise(XOR, toEights);
            fours = fours.lanewise(XOR, toFours);
        }
        ones.intoArray(digits, row);
        twos.intoArray(digits, ROWS + row);
        fours.intoArray(digits, 2 * ROWS + row);
        eights.intoArray(digits, 3 * ROWS + row);
        sixteens.intoArray(digits, 4 * ROWS + row);
        thirtyTwos.intoArray(digits, 5 * ROWS + row);
    }
}
