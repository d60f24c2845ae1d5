package org.trixel.compute.rows.loops;

import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.I2D;
import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.I2L;
import static jdk.incubator.vector.VectorOperators.L2I;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.MAX;
import static jdk.incubator.vector.VectorOperators.MIN;
import static jdk.incubator.vector.VectorOperators.XOR;
import static org.trixel.compute.rows.loops.RegisterLoops.rank;
import static org.trixel.compute.rows.loops.Species.HALF;
import static org.trixel.compute.rows.loops.Species.HALF_INTS;
import static org.trixel.compute.rows.loops.Species.WIDE;
import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.rows.Sheet.LANES;
import static org.trixel.piece.simd.PreferredSpecies.DOUBLES;
import static org.trixel.piece.simd.PreferredSpecies.FLOATS;
import static org.trixel.piece.simd.PreferredSpecies.INTS;
import static org.trixel.piece.simd.PreferredSpecies.LONGS;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import org.trixel.piece.rows.Sheet;

/** A cell that is not wanted adds zero, so every lane adds the magic numbers' bits as often, and those are taken off at once. */
final class VectorTotalLoops extends TotalLoops {
    @Override
    public void sumFloats(
            int[] codes, int[] words, int[] live, int[] sets, int setCount, FloatScale scale, int[] highs, int[] lows) {
        FloatVector step = FloatVector.broadcast(FLOATS, scale.step());
        FloatVector rest = FloatVector.broadcast(FLOATS, scale.rest());
        FloatVector highMagic = FloatVector.broadcast(FLOATS, scale.high());
        FloatVector lowMagic = FloatVector.broadcast(FLOATS, scale.low());
        boolean areBits = scale.step() == 0;
        for (int x = 0; x < COLUMNS; x += WIDE) {
            IntVector kept = IntVector.fromArray(INTS, words, x);
            for (int set = 0, first = Sheet.index(x, 0); set < setCount; set++) {
                int left = live[x / LANES] & sets[set];
                if (left == 0) {
                    continue;
                }
                int at = set * COLUMNS + x;
                int count = Integer.bitCount(left);
                IntVector high = IntVector.fromArray(INTS, highs, at).sub(count * Float.floatToRawIntBits(scale.high()));
                IntVector low = IntVector.fromArray(INTS, lows, at).sub(count * Float.floatToRawIntBits(scale.low()));
                do {
                    IntVector some = IntVector.fromArray(INTS, codes, first + LANES * Integer.numberOfTrailingZeros(left))
                            .blend(0, kept.and(left & -left).eq(0));
                    FloatVector numbers;
                    if (areBits) {
                        numbers = some.lanewise(XOR, some.lanewise(ASHR, 31).lanewise(LSHR, 1)).reinterpretAsFloats();
                    } else {
                        FloatVector multiples = (FloatVector) some.convert(I2F, 0);
                        numbers = multiples.fma(step, multiples.mul(rest));
                    }
                    FloatVector rounded = numbers.add(highMagic);
                    high = high.add(rounded.reinterpretAsInts());
                    low = low.add(numbers.sub(rounded.sub(highMagic)).add(lowMagic).reinterpretAsInts());
                    left &= left - 1;
                } while (left != 0);
                high.intoArray(highs, at);
                low.intoArray(lows, at);
            }
        }
    }

    @Override
    public void sumPacked(
            int[] codes, int[] words, int[] live, int[] sets, int setCount, double scale, double offset, double lift, long bias, long[] sums) {
        LongVector biases = LongVector.broadcast(LONGS, bias);
        for (int x = 0; x < COLUMNS; x += HALF) {
            LongVector kept = (LongVector) IntVector.fromArray(HALF_INTS, words, x).convertShape(I2L, LONGS, 0);
            for (int set = 0, first = Sheet.index(x, 0); set < setCount; set++) {
                int left = live[x / LANES] & sets[set];
                LongVector sum = LongVector.fromArray(LONGS, sums, set * COLUMNS + x).sub(bias * Integer.bitCount(left));
                for (; left != 0; left &= left - 1) {
                    IntVector some = IntVector.fromArray(HALF_INTS, codes, first + LANES * Integer.numberOfTrailingZeros(left));
                    sum = sum.add(((DoubleVector) some.convertShape(I2D, DOUBLES, 0))
                            .mul(scale)
                            .add(offset)
                            .add(lift)
                            .reinterpretAsLongs()
                            .blend(biases, kept.and(left & -left).eq(0)));
                }
                sum.intoArray(sums, set * COLUMNS + x);
            }
        }
    }

    /** Magnitudes are compared by their high halves, as ints, since AVX2 has no maximum of longs. */
    @Override
    public void survey(double[] register, int[] entries, int[] words, int[] exponents) {
        IntVector greatest = IntVector.zero(INTS);
        IntVector least = IntVector.broadcast(INTS, Integer.MAX_VALUE);
        for (int x = 0, first = 0; x < COLUMNS; x += LANES) {
            int slots = entries[x / LANES];
            for (int lane = 0; lane < LANES; lane += HALF) {
                LongVector found = LongVector.zero(LONGS);
                for (int left = slots, at = first + lane; left != 0; left &= left - 1, at += LANES) {
                    LongVector magnitudes = DoubleVector.fromArray(DOUBLES, register, at).reinterpretAsLongs().and(Long.MAX_VALUE);
                    // NaN becomes negative.
                    LongVector raised = magnitudes.add(1L << 52);
                    found = found.or(LongVector.zero(LONGS).blend(left & -left, raised.compare(GT, 0)));
                    greatest = greatest.max(raised.reinterpretAsInts());
                    least = least.min(magnitudes.sub(1).and(Long.MAX_VALUE).reinterpretAsInts());
                }
                ((IntVector) found.convertShape(L2I, HALF_INTS, 0)).intoArray(words, x + lane);
            }
            first += LANES * Integer.bitCount(slots);
        }
        IntVector highs = greatest.reinterpretAsLongs().lanewise(LSHR, 52).reinterpretAsInts();
        IntVector lows = least.reinterpretAsLongs().lanewise(LSHR, 52).or(0x7ffL << 32).reinterpretAsInts();
        exponents[0] = Math.max(0, highs.reduceLanes(MAX) - 1);
        exponents[1] = lows.reduceLanes(MIN);
    }

    @Override
    public void sum(double[] register, int[] entries, int[] words, int[] sets, int setCount, double magic, long[][] limbs) {
        long[] highs = limbs[0];
        long[] lows = limbs[1];
        DoubleVector highMagic = DoubleVector.broadcast(DOUBLES, magic);
        DoubleVector lowMagic = highMagic.mul(NEXT);
        long highBias = Double.doubleToRawLongBits(magic);
        long lowBias = Double.doubleToRawLongBits(magic * NEXT);
        for (int x = 0, first = 0; x < COLUMNS; x += HALF) {
            int slots = entries[x / LANES];
            LongVector kept = (LongVector) IntVector.fromArray(HALF_INTS, words, x).convertShape(I2L, LONGS, 0);
            for (int set = 0, to = x; set < setCount; set++, to += COLUMNS) {
                int left = slots & sets[set];
                if (left == 0) {
                    continue;
                }
                LongVector high = LongVector.fromArray(LONGS, highs, to).sub(highBias * Integer.bitCount(left));
                LongVector low = LongVector.fromArray(LONGS, lows, to).sub(lowBias * Integer.bitCount(left));
                do {
                    DoubleVector values = DoubleVector.fromArray(DOUBLES, register, first + LANES * rank(left, slots) + (x & LANES - 1))
                            .blend(0, kept.and(left & -left).eq(0).cast(DOUBLES));
                    DoubleVector rounded = values.add(highMagic);
                    high = high.add(rounded.reinterpretAsLongs());
                    low = low.add(values.sub(rounded.sub(highMagic)).add(lowMagic).reinterpretAsLongs());
                    left &= left - 1;
                } while (left != 0);
                high.intoArray(highs, to);
                low.intoArray(lows, to);
            }
            first += (x + HALF & LANES - 1) == 0 ? LANES * Integer.bitCount(slots) : 0;
        }
    }

    @Override
    public void sumSquares(double[] register, int[] entries, int[] words, int[] sets, int setCount, double magic, long[][] limbs) {
        sumThree(register, entries, words, sets, setCount, magic, false, limbs[0], limbs[1], limbs[2]);
        sumThree(register, entries, words, sets, setCount, magic * NEXT, true, limbs[1], limbs[2], limbs[3]);
    }

    /** Adds the rounded squares, or else what those lack. */
    private static void sumThree(
            double[] register, int[] entries, int[] words, int[] sets, int setCount, double magic, boolean addsErrors, long[] highs, long[] middles, long[] lows) {
        DoubleVector highMagic = DoubleVector.broadcast(DOUBLES, magic);
        DoubleVector middleMagic = highMagic.mul(NEXT);
        DoubleVector lowMagic = middleMagic.mul(NEXT);
        for (int x = 0, first = 0; x < COLUMNS; x += HALF) {
            int slots = entries[x / LANES];
            LongVector kept = (LongVector) IntVector.fromArray(HALF_INTS, words, x).convertShape(I2L, LONGS, 0);
            for (int set = 0, to = x; set < setCount; set++, to += COLUMNS) {
                int left = slots & sets[set];
                long bias = Double.doubleToRawLongBits(magic) * Integer.bitCount(left);
                long drop = ((long) Limbs.BITS << 52) * Integer.bitCount(left);
                LongVector high = LongVector.fromArray(LONGS, highs, to).sub(bias);
                LongVector middle = LongVector.fromArray(LONGS, middles, to).sub(bias - drop);
                LongVector low = LongVector.fromArray(LONGS, lows, to).sub(bias - 2 * drop);
                for (; left != 0; left &= left - 1) {
                    DoubleVector values = DoubleVector.fromArray(DOUBLES, register, first + LANES * rank(left, slots) + (x & LANES - 1))
                            .blend(0, kept.and(left & -left).eq(0).cast(DOUBLES));
                    DoubleVector terms = values.mul(values);
                    terms = addsErrors ? values.fma(values, terms.neg()) : terms;
                    DoubleVector rounded = terms.add(highMagic);
                    high = high.add(rounded.reinterpretAsLongs());
                    terms = terms.sub(rounded.sub(highMagic));
                    rounded = terms.add(middleMagic);
                    middle = middle.add(rounded.reinterpretAsLongs());
                    low = low.add(terms.sub(rounded.sub(middleMagic)).add(lowMagic).reinterpretAsLongs());
                }
                high.intoArray(highs, to);
                middle.intoArray(middles, to);
                low.intoArray(lows, to);
            }
            first += (x + HALF & LANES - 1) == 0 ? LANES * Integer.bitCount(slots) : 0;
        }
    }

    @Override
    public void bound(double[] register, int[] entries, int[] words, int[] sets, int setCount, double[] least, double[] greatest) {
        for (int x = 0, first = 0; x < COLUMNS; x += HALF) {
            int slots = entries[x / LANES];
            LongVector kept = (LongVector) IntVector.fromArray(HALF_INTS, words, x).convertShape(I2L, LONGS, 0);
            for (int set = 0, to = x; set < setCount; set++, to += COLUMNS) {
                DoubleVector low = DoubleVector.fromArray(DOUBLES, least, to);
                DoubleVector high = DoubleVector.fromArray(DOUBLES, greatest, to);
                for (int left = slots & sets[set]; left != 0; left &= left - 1) {
                    DoubleVector values = DoubleVector.fromArray(DOUBLES, register, first + LANES * rank(left, slots) + (x & LANES - 1))
                            .blend(Double.NaN, kept.and(left & -left).eq(0).cast(DOUBLES));
                    low = low.blend(values, values.lt(low));
                    high = high.blend(values, high.lt(values));
                }
                low.intoArray(least, to);
                high.intoArray(greatest, to);
            }
            first += (x + HALF & LANES - 1) == 0 ? LANES * Integer.bitCount(slots) : 0;
        }
    }
}
