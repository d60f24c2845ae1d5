package org.trixel.compute.rows.loops;

import static jdk.incubator.vector.VectorOperators.NE;
import jdk.incubator.vector.VectorMask;

import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.D2F;
import static jdk.incubator.vector.VectorOperators.F2D;
import static jdk.incubator.vector.VectorOperators.I2D;
import static jdk.incubator.vector.VectorOperators.I2L;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;
import static org.trixel.compute.rows.loops.Species.HALF;
import static org.trixel.compute.rows.loops.Species.HALF_INTS;
import static org.trixel.piece.rows.Sheet.LANES;
import static org.trixel.piece.simd.PreferredSpecies.DOUBLES;
import static org.trixel.piece.simd.PreferredSpecies.HALF_FLOATS;
import static org.trixel.piece.simd.PreferredSpecies.LONGS;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import org.trixel.piece.rows.Coding;
import org.trixel.piece.rows.Sheet;

/** Each kind of code has a small loop of its own, since the JIT keeps vectors in registers only in small methods. */
final class VectorRegisterLoops extends RegisterLoops {
    @Override
    public void widen(
            Coding coding, int[] codes, int[] lows, int[] words, int x, int slots, int among, double[] out, int to, int stride) {
        switch (coding.kind()) {
            case WHOLE -> widenWhole(coding, codes, words, x, slots, among, out, to, stride);
            case STEPPED -> widenStepped(coding, codes, words, x, slots, among, out, to, stride);
            case FLOAT -> widenFloats(coding, codes, words, x, slots, among, out, to, stride);
            case DOUBLE -> widenDoubles(coding, codes, lows, words, x, slots, among, out, to, stride);
        }
    }

    private static void widenWhole(
            Coding coding, int[] codes, int[] words, int x, int slots, int among, double[] out, int to, int stride) {
        double scale = coding.packing().scale();
        double offset = coding.packing().offset();
        for (int lane = 0; lane < LANES; lane += HALF) {
            LongVector kept = (LongVector) IntVector.fromArray(HALF_INTS, words, x + lane).convertShape(I2L, LONGS, 0);
            for (int left = slots, first = Sheet.index(x + lane, 0); left != 0; left &= left - 1) {
                IntVector some = IntVector.fromArray(HALF_INTS, codes, first + LANES * Integer.numberOfTrailingZeros(left));
                ((DoubleVector) some.convertShape(I2D, DOUBLES, 0))
                        .mul(scale)
                        .add(offset)
                        .blend(Double.NaN, kept.and(left & -left).eq(0).cast(DOUBLES))
                        .intoArray(out, to + lane + stride * rank(left, among));
            }
        }
    }

    private static void widenStepped(
            Coding coding, int[] codes, int[] words, int x, int slots, int among, double[] out, int to, int stride) {
        double step = coding.step();
        double origin = coding.origin();
        double scale = coding.packing().scale();
        double offset = coding.packing().offset();
        for (int lane = 0; lane < LANES; lane += HALF) {
            LongVector kept = (LongVector) IntVector.fromArray(HALF_INTS, words, x + lane).convertShape(I2L, LONGS, 0);
            for (int left = slots, first = Sheet.index(x + lane, 0); left != 0; left &= left - 1) {
                IntVector some = IntVector.fromArray(HALF_INTS, codes, first + LANES * Integer.numberOfTrailingZeros(left));
                DoubleVector exact = ((DoubleVector) some.convertShape(I2D, DOUBLES, 0)).mul(step).add(origin);
                ((DoubleVector) exact.convertShape(D2F, HALF_FLOATS, 0).convertShape(F2D, DOUBLES, 0))
                        .mul(scale)
                        .add(offset)
                        .blend(Double.NaN, kept.and(left & -left).eq(0).cast(DOUBLES))
                        .intoArray(out, to + lane + stride * rank(left, among));
            }
        }
    }

    private static void widenFloats(
            Coding coding, int[] codes, int[] words, int x, int slots, int among, double[] out, int to, int stride) {
        double scale = coding.packing().scale();
        double offset = coding.packing().offset();
        for (int lane = 0; lane < LANES; lane += HALF) {
            LongVector kept = (LongVector) IntVector.fromArray(HALF_INTS, words, x + lane).convertShape(I2L, LONGS, 0);
            for (int left = slots, first = Sheet.index(x + lane, 0); left != 0; left &= left - 1) {
                IntVector some = IntVector.fromArray(HALF_INTS, codes, first + LANES * Integer.numberOfTrailingZeros(left));
                IntVector bits = some.lanewise(XOR, some.lanewise(ASHR, 31).lanewise(LSHR, 1));
                ((DoubleVector) bits.reinterpretAsFloats().convertShape(F2D, DOUBLES, 0))
                        .mul(scale)
                        .add(offset)
                        .blend(Double.NaN, kept.and(left & -left).eq(0).cast(DOUBLES))
                        .intoArray(out, to + lane + stride * rank(left, among));
            }
        }
    }

    private static void widenDoubles(
            Coding coding, int[] codes, int[] lows, int[] words, int x, int slots, int among, double[] out, int to, int stride) {
        double scale = coding.packing().scale();
        double offset = coding.packing().offset();
        for (int lane = 0; lane < LANES; lane += HALF) {
            LongVector kept = (LongVector) IntVector.fromArray(HALF_INTS, words, x + lane).convertShape(I2L, LONGS, 0);
            for (int left = slots, first = Sheet.index(x + lane, 0); left != 0; left &= left - 1) {
                int from = first + LANES * Integer.numberOfTrailingZeros(left);
                LongVector high = (LongVector) IntVector.fromArray(HALF_INTS, codes, from).convertShape(I2L, LONGS, 0);
                LongVector low = (LongVector) IntVector.fromArray(HALF_INTS, lows, from).convertShape(I2L, LONGS, 0);
                high.lanewise(LSHL, Integer.SIZE)
                        .or(low.and(0xffffffffL))
                        .lanewise(XOR, LongVector.zero(LONGS).blend(Long.MAX_VALUE, high.lt(0)))
                        .reinterpretAsDoubles()
                        .mul(scale)
                        .add(offset)
                        .blend(Double.NaN, kept.and(left & -left).eq(0).cast(DOUBLES))
                        .intoArray(out, to + lane + stride * rank(left, among));
            }
        }
    }

    @Override
    public void copy(
            double[] in, int from, int[] offsets, int[] words, int x, int slots, int among, double[] out, int to, int stride) {
        for (int lane = 0; lane < LANES; lane += HALF) {
            LongVector kept = (LongVector) IntVector.fromArray(HALF_INTS, words, x + lane).convertShape(I2L, LONGS, 0);
            for (int left = slots; left != 0; left &= left - 1) {
                DoubleVector.fromArray(DOUBLES, in, from + lane + offsets[Integer.numberOfTrailingZeros(left)])
                        .blend(Double.NaN, kept.and(left & -left).eq(0).cast(DOUBLES))
                        .intoArray(out, to + lane + stride * rank(left, among));
            }
        }
    }

    @Override
    public int list(double[] register, int[] entries, int[] words, int slots, int from, int to, double[] out, int length) {
        for (int x = from & -HALF; x < to; x += HALF) {
            int among = entries[x / LANES];
            VectorMask<Long> inRange = VectorMask.fromLong(LONGS, -1L << Math.max(0, from - x) & (1L << Math.min(HALF, to - x)) - 1);
            LongVector kept = LongVector.zero(LONGS)
                    .blend(IntVector.fromArray(HALF_INTS, words, x).convertShape(I2L, LONGS, 0), inRange);
            for (int left = slots & among, first = startOf(entries, x); left != 0; left &= left - 1) {
                VectorMask<Double> taken = kept.and(left & -left).compare(NE, 0).cast(DOUBLES);
                DoubleVector.fromArray(DOUBLES, register, first + LANES * rank(left, among)).compress(taken).intoArray(out, length);
                length += taken.trueCount();
            }
        }
        return length;
    }
}
