package org.trixel.compute.rows.loops;

import static jdk.incubator.vector.VectorOperators.I2L;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.XOR;
import static org.trixel.compute.rows.loops.Species.HALF;
import static org.trixel.compute.rows.loops.Species.HALF_INTS;
import static org.trixel.compute.rows.loops.Species.WIDE;
import static org.trixel.compute.rows.loops.Species.doublesAt;
import static org.trixel.compute.rows.loops.Species.floatsAt;
import static org.trixel.compute.rows.loops.Species.longsAt;
import static org.trixel.compute.rows.loops.Species.orMissing;
import static org.trixel.compute.rows.loops.Species.toFloats;
import static org.trixel.piece.rows.Sheet.LANES;
import static org.trixel.piece.simd.PreferredSpecies.DOUBLES;
import static org.trixel.piece.simd.PreferredSpecies.LONGS;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import org.trixel.piece.rows.Coding;
import org.trixel.piece.rows.Sheet;

/** Each turn of a loop takes two vectors, which share the work of finding their slot. */
final class VectorRegisterLoops extends RegisterLoops {
    @Override
    public void widen(
            Coding coding,
            int[] codes,
            int[] lows,
            int[] words,
            int x,
            int slots,
            int among,
            double[] out,
            int to,
            int stride) {
        switch (coding.kind()) {
            case WHOLE -> widenWhole(coding, codes, words, x, slots, among, out, to, stride);
            case STEPPED -> widenStepped(coding, codes, words, x, slots, among, out, to, stride);
            case FLOAT -> widenFloats(codes, words, x, slots, among, out, to, stride);
            case DOUBLE -> widenDoubles(codes, lows, words, x, slots, among, out, to, stride);
        }
        if (coding.kind() != Coding.Kind.WHOLE && coding.isPacked()) {
            unpack(coding.packing().scale(), coding.packing().offset(), slots, among, out, to, stride);
        }
    }

    private static void widenWhole(
            Coding coding, int[] codes, int[] words, int x, int slots, int among, double[] out, int to, int stride) {
        double scale = coding.packing().scale();
        double offset = coding.packing().offset();
        for (int lane = 0; lane < LANES; lane += WIDE) {
            LongVector kept = longsAt(words, x + lane);
            LongVector more = longsAt(words, x + lane + HALF);
            for (int left = slots, first = Sheet.index(x + lane, 0); left != 0; left &= left - 1) {
                int from = first + LANES * Integer.numberOfTrailingZeros(left);
                int at = to + lane + stride * rank(left, among);
                orMissing(doublesAt(codes, from).mul(scale).add(offset), kept, left & -left)
                        .intoArray(out, at);
                orMissing(doublesAt(codes, from + HALF).mul(scale).add(offset), more, left & -left)
                        .intoArray(out, at + HALF);
            }
        }
    }

    private static void widenStepped(
            Coding coding, int[] codes, int[] words, int x, int slots, int among, double[] out, int to, int stride) {
        double step = coding.step();
        double origin = coding.origin();
        for (int lane = 0; lane < LANES; lane += WIDE) {
            LongVector kept = longsAt(words, x + lane);
            LongVector more = longsAt(words, x + lane + HALF);
            for (int left = slots, first = Sheet.index(x + lane, 0); left != 0; left &= left - 1) {
                int from = first + LANES * Integer.numberOfTrailingZeros(left);
                int at = to + lane + stride * rank(left, among);
                orMissing(toFloats(doublesAt(codes, from).mul(step).add(origin)), kept, left & -left)
                        .intoArray(out, at);
                orMissing(toFloats(doublesAt(codes, from + HALF).mul(step).add(origin)), more, left & -left)
                        .intoArray(out, at + HALF);
            }
        }
    }

    private static void widenFloats(
            int[] codes, int[] words, int x, int slots, int among, double[] out, int to, int stride) {
        for (int lane = 0; lane < LANES; lane += WIDE) {
            LongVector kept = longsAt(words, x + lane);
            LongVector more = longsAt(words, x + lane + HALF);
            for (int left = slots, first = Sheet.index(x + lane, 0); left != 0; left &= left - 1) {
                int from = first + LANES * Integer.numberOfTrailingZeros(left);
                int at = to + lane + stride * rank(left, among);
                orMissing(floatsAt(codes, from), kept, left & -left).intoArray(out, at);
                orMissing(floatsAt(codes, from + HALF), more, left & -left).intoArray(out, at + HALF);
            }
        }
    }

    private static void widenDoubles(
            int[] codes, int[] lows, int[] words, int x, int slots, int among, double[] out, int to, int stride) {
        for (int lane = 0; lane < LANES; lane += HALF) {
            LongVector kept = longsAt(words, x + lane);
            for (int left = slots, first = Sheet.index(x + lane, 0); left != 0; left &= left - 1) {
                int from = first + LANES * Integer.numberOfTrailingZeros(left);
                LongVector high = longsAt(codes, from);
                DoubleVector values = high.lanewise(LSHL, Integer.SIZE)
                        .or(longsAt(lows, from).and(0xffffffffL))
                        .lanewise(XOR, LongVector.zero(LONGS).blend(Long.MAX_VALUE, high.lt(0)))
                        .reinterpretAsDoubles();
                orMissing(values, kept, left & -left).intoArray(out, to + lane + stride * rank(left, among));
            }
        }
    }

    private static void unpack(double scale, double offset, int slots, int among, double[] out, int to, int stride) {
        for (; slots != 0; slots &= slots - 1) {
            for (int lane = 0, at = to + stride * rank(slots, among); lane < LANES; lane += HALF) {
                DoubleVector.fromArray(DOUBLES, out, at + lane)
                        .mul(scale)
                        .add(offset)
                        .intoArray(out, at + lane);
            }
        }
    }

    @Override
    public void copy(
            double[] in,
            int from,
            int[] offsets,
            int[] words,
            int x,
            int slots,
            int among,
            double[] out,
            int to,
            int stride) {
        for (int lane = 0; lane < LANES; lane += WIDE) {
            LongVector kept = longsAt(words, x + lane);
            LongVector more = longsAt(words, x + lane + HALF);
            for (int left = slots; left != 0; left &= left - 1) {
                int start = from + lane + offsets[Integer.numberOfTrailingZeros(left)];
                int at = to + lane + stride * rank(left, among);
                orMissing(DoubleVector.fromArray(DOUBLES, in, start), kept, left & -left)
                        .intoArray(out, at);
                orMissing(DoubleVector.fromArray(DOUBLES, in, start + HALF), more, left & -left)
                        .intoArray(out, at + HALF);
            }
        }
    }

    @Override
    public int list(
            double[] register, int[] entries, int[] words, int slots, int from, int to, double[] out, int length) {
        for (int x = from & -HALF; x < to; x += HALF) {
            int among = entries[x / LANES];
            VectorMask<Long> inRange =
                    VectorMask.fromLong(LONGS, -1L << Math.max(0, from - x) & (1L << Math.min(HALF, to - x)) - 1);
            LongVector kept = LongVector.zero(LONGS)
                    .blend(IntVector.fromArray(HALF_INTS, words, x).convertShape(I2L, LONGS, 0), inRange);
            for (int left = slots & among, first = startOf(entries, x); left != 0; left &= left - 1) {
                VectorMask<Double> taken = kept.and(left & -left).compare(NE, 0).cast(DOUBLES);
                DoubleVector.fromArray(DOUBLES, register, first + LANES * rank(left, among))
                        .compress(taken)
                        .intoArray(out, length);
                length += taken.trueCount();
            }
        }
        return length;
    }
}
