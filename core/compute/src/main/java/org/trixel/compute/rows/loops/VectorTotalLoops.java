package org.trixel.compute.rows.loops;

import static jdk.incubator.vector.VectorOperators.F2D;
import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.LT;
import static jdk.incubator.vector.VectorOperators.MAX;
import static jdk.incubator.vector.VectorOperators.MIN;
import static org.trixel.compute.rows.loops.RegisterLoops.rank;
import static org.trixel.compute.rows.loops.RegisterLoops.startOf;
import static org.trixel.compute.rows.loops.Species.HALF;
import static org.trixel.compute.rows.loops.Species.HALF_INTS;
import static org.trixel.compute.rows.loops.Species.WIDE;
import static org.trixel.compute.rows.loops.Species.addTo;
import static org.trixel.compute.rows.loops.Species.doublesAt;
import static org.trixel.compute.rows.loops.Species.flip;
import static org.trixel.compute.rows.loops.Species.longsAt;
import static org.trixel.compute.rows.loops.Species.termsAt;
import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.rows.Sheet.LANES;
import static org.trixel.piece.simd.PreferredSpecies.DOUBLES;
import static org.trixel.piece.simd.PreferredSpecies.FLOATS;
import static org.trixel.piece.simd.PreferredSpecies.INTS;
import static org.trixel.piece.simd.PreferredSpecies.LONGS;

import java.util.stream.IntStream;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import org.trixel.piece.rows.Sheet;

/** A cell that is not wanted adds zero, so every lane adds a magic number's bits as often, and those are taken off at once. */
final class VectorTotalLoops extends TotalLoops {
    /** Takes the even lanes first, and then the odd ones. */
    private static final int[] UNZIPPED =
            IntStream.range(0, WIDE).map(lane -> lane % HALF * 2 + lane / HALF).toArray();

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
                IntVector high =
                        IntVector.fromArray(INTS, highs, at).sub(count * Float.floatToRawIntBits(scale.high()));
                IntVector low = IntVector.fromArray(INTS, lows, at).sub(count * Float.floatToRawIntBits(scale.low()));
                do {
                    IntVector some = IntVector.fromArray(
                                    INTS, codes, first + LANES * Integer.numberOfTrailingZeros(left))
                            .blend(0, kept.and(left & -left).eq(0));
                    FloatVector numbers;
                    if (areBits) {
                        numbers = flip(some);
                    } else {
                        FloatVector multiples = (FloatVector) some.convert(I2F, 0);
                        numbers = multiples.fma(step, multiples.mul(rest));
                    }
                    FloatVector rounded = numbers.add(highMagic);
                    high = high.add(rounded.reinterpretAsInts());
                    low = low.add(
                            numbers.sub(rounded.sub(highMagic)).add(lowMagic).reinterpretAsInts());
                    left &= left - 1;
                } while (left != 0);
                high.intoArray(highs, at);
                low.intoArray(lows, at);
            }
        }
    }

    @Override
    public void sumPacked(
            int[] codes,
            int[] words,
            int[] live,
            int[] sets,
            int setCount,
            double scale,
            double offset,
            double lift,
            long bias,
            long[] sums) {
        LongVector biases = LongVector.broadcast(LONGS, bias);
        for (int x = 0; x < COLUMNS; x += WIDE) {
            LongVector kept = longsAt(words, x);
            LongVector keptToo = longsAt(words, x + HALF);
            for (int set = 0, to = x, first = Sheet.index(x, 0); set < setCount; set++, to += COLUMNS) {
                int left = live[x / LANES] & sets[set];
                if (left == 0) {
                    continue;
                }
                LongVector sum = LongVector.broadcast(LONGS, -bias * Integer.bitCount(left));
                LongVector more = sum;
                do {
                    int from = first + LANES * Integer.numberOfTrailingZeros(left);
                    sum = sum.add(doublesAt(codes, from)
                            .mul(scale)
                            .add(offset)
                            .add(lift)
                            .reinterpretAsLongs()
                            .blend(biases, kept.and(left & -left).eq(0)));
                    more = more.add(doublesAt(codes, from + HALF)
                            .mul(scale)
                            .add(offset)
                            .add(lift)
                            .reinterpretAsLongs()
                            .blend(biases, keptToo.and(left & -left).eq(0)));
                    left &= left - 1;
                } while (left != 0);
                sum.add(LongVector.fromArray(LONGS, sums, to)).intoArray(sums, to);
                more.add(LongVector.fromArray(LONGS, sums, to + HALF)).intoArray(sums, to + HALF);
            }
        }
    }

    @Override
    public void sumFloatSquares(
            int[] codes,
            int[] words,
            int[] live,
            int[] sets,
            int setCount,
            FloatScale scale,
            double magic,
            long[] highs,
            long[] lows) {
        float step = scale.step();
        float rest = scale.rest();
        for (int x = 0; x < COLUMNS; x += HALF) {
            IntVector kept = IntVector.fromArray(HALF_INTS, words, x);
            for (int set = 0, to = x, first = Sheet.index(x, 0); set < setCount; set++, to += COLUMNS) {
                int left = live[x / LANES] & sets[set];
                if (left == 0) {
                    continue;
                }
                DoubleVector high = DoubleVector.broadcast(DOUBLES, magic);
                DoubleVector low = DoubleVector.broadcast(DOUBLES, magic * NEXT);
                do {
                    IntVector some = IntVector.fromArray(
                                    HALF_INTS, codes, first + LANES * Integer.numberOfTrailingZeros(left))
                            .blend(0, kept.and(left & -left).eq(0));
                    FloatVector numbers;
                    if (step == 0) {
                        numbers = flip(some);
                    } else {
                        FloatVector multiples = (FloatVector) some.convert(I2F, 0);
                        numbers = multiples.fma(multiples.broadcast(step), multiples.mul(rest));
                    }
                    DoubleVector values = (DoubleVector) numbers.convertShape(F2D, DOUBLES, 0);
                    DoubleVector next = values.fma(values, high);
                    low = low.add(values.fma(values, high.sub(next)));
                    high = next;
                    left &= left - 1;
                } while (left != 0);
                addTo(highs, to, high, magic);
                addTo(lows, to, low, magic * NEXT);
            }
        }
    }

    @Override
    public void boundCodes(
            int[] codes, int[] words, int[] live, int[] sets, int setCount, int[] least, int[] greatest) {
        for (int x = 0; x < COLUMNS; x += WIDE) {
            IntVector kept = IntVector.fromArray(INTS, words, x);
            for (int set = 0, to = x, first = Sheet.index(x, 0); set < setCount; set++, to += COLUMNS) {
                IntVector low = IntVector.fromArray(INTS, least, to);
                IntVector high = IntVector.fromArray(INTS, greatest, to);
                for (int left = live[x / LANES] & sets[set]; left != 0; left &= left - 1) {
                    IntVector some =
                            IntVector.fromArray(INTS, codes, first + LANES * Integer.numberOfTrailingZeros(left));
                    VectorMask<Integer> areIdle = kept.and(left & -left).eq(0);
                    low = low.min(some.blend(Integer.MAX_VALUE, areIdle));
                    high = high.max(some.blend(Integer.MIN_VALUE, areIdle));
                }
                low.intoArray(least, to);
                high.intoArray(greatest, to);
            }
        }
    }

    /** It takes one from the bits of two vectors, and goes on with their high halves as one vector of ints. */
    @Override
    public void survey(double[] register, int[] entries, int[] words, int[] exponents) {
        IntVector greatest = IntVector.zero(INTS);
        IntVector least = IntVector.broadcast(INTS, Integer.MAX_VALUE);
        IntVector order = IntVector.fromArray(INTS, UNZIPPED, 0);
        for (int x = 0, first = 0; x < COLUMNS; x += LANES) {
            int slots = entries[x / LANES];
            for (int lane = 0; lane < LANES; lane += WIDE) {
                IntVector found = IntVector.zero(INTS);
                for (int left = slots, at = first + lane; left != 0; left &= left - 1, at += LANES) {
                    LongVector some = DoubleVector.fromArray(DOUBLES, register, at)
                            .reinterpretAsLongs()
                            .sub(1);
                    LongVector more = DoubleVector.fromArray(DOUBLES, register, at + HALF)
                            .reinterpretAsLongs()
                            .sub(1);
                    IntVector magnitudes = some.lanewise(LSHR, Integer.SIZE)
                            .or(more.and(-1L << Integer.SIZE))
                            .reinterpretAsInts()
                            .and(Integer.MAX_VALUE);
                    // Zero is now the greatest magnitude of all, and NaN still has the greatest exponent.
                    least = least.min(magnitudes);
                    // Zero becomes negative here, and so does NaN.
                    greatest = greatest.max(magnitudes.add(1 << 20));
                    found = found.or(IntVector.zero(INTS)
                            .blend(left & -left, magnitudes.add(1).compare(LT, 0x7ff00001)));
                }
                order.selectFrom(found).intoArray(words, x + lane);
            }
            first += LANES * Integer.bitCount(slots);
        }
        exponents[0] = greatest.reduceLanes(MAX) >>> 20;
        exponents[1] = least.reduceLanes(MIN) >>> 20;
    }

    /** Each limb's terms are added to its magic number, and what an addition rounds off goes to the next limb. */
    @Override
    public void sum(double[] register, int[] entries, int[] sets, int setCount, double magic, long[][] limbs) {
        for (int x = 0; x < COLUMNS; x += WIDE) {
            int slots = entries[x / LANES];
            for (int set = 0, to = x, first = startOf(entries, x); set < setCount; set++, to += COLUMNS) {
                int left = slots & sets[set];
                if (left == 0) {
                    continue;
                }
                DoubleVector high = DoubleVector.broadcast(DOUBLES, magic);
                DoubleVector low = DoubleVector.broadcast(DOUBLES, magic * NEXT);
                DoubleVector highToo = high;
                DoubleVector lowToo = low;
                do {
                    int at = first + LANES * rank(left, slots);
                    DoubleVector terms = termsAt(register, at);
                    DoubleVector next = high.add(terms);
                    low = low.add(terms.sub(next.sub(high)));
                    high = next;
                    terms = termsAt(register, at + HALF);
                    next = highToo.add(terms);
                    lowToo = lowToo.add(terms.sub(next.sub(highToo)));
                    highToo = next;
                    left &= left - 1;
                } while (left != 0);
                addTo(limbs[0], to, high, magic);
                addTo(limbs[0], to + HALF, highToo, magic);
                addTo(limbs[1], to, low, magic * NEXT);
                addTo(limbs[1], to + HALF, lowToo, magic * NEXT);
            }
        }
    }

    @Override
    public void sumSquares(double[] register, int[] entries, int[] sets, int setCount, double magic, long[][] limbs) {
        // One loop for all four limbs is more than the JIT will inline.
        sumSquares(register, entries, sets, setCount, magic, limbs, 0);
        sumSquares(register, entries, sets, setCount, magic * NEXT, limbs, 1);
    }

    /** Adds the rounded squares to three limbs from 0 on, or what those lack from 1 on. */
    private static void sumSquares(
            double[] register, int[] entries, int[] sets, int setCount, double magic, long[][] limbs, int limb) {
        for (int x = 0; x < COLUMNS; x += HALF) {
            int slots = entries[x / LANES];
            for (int set = 0, to = x, first = startOf(entries, x); set < setCount; set++, to += COLUMNS) {
                int left = slots & sets[set];
                if (left == 0) {
                    continue;
                }
                DoubleVector high = DoubleVector.broadcast(DOUBLES, magic);
                DoubleVector middle = DoubleVector.broadcast(DOUBLES, magic * NEXT);
                DoubleVector low = DoubleVector.broadcast(DOUBLES, magic * NEXT * NEXT);
                do {
                    DoubleVector values = termsAt(register, first + LANES * rank(left, slots));
                    DoubleVector terms = values.fma(values, values.mul(values).mul(-limb));
                    DoubleVector next = high.add(terms);
                    terms = terms.sub(next.sub(high));
                    high = next;
                    next = middle.add(terms);
                    low = low.add(terms.sub(next.sub(middle)));
                    middle = next;
                    left &= left - 1;
                } while (left != 0);
                addTo(limbs[limb], to, high, magic);
                addTo(limbs[limb + 1], to, middle, magic * NEXT);
                addTo(limbs[limb + 2], to, low, magic * NEXT * NEXT);
            }
        }
    }

    @Override
    public void bound(double[] register, int[] entries, int[] sets, int setCount, double[] least, double[] greatest) {
        for (int x = 0; x < COLUMNS; x += HALF) {
            int slots = entries[x / LANES];
            for (int set = 0, to = x, first = startOf(entries, x); set < setCount; set++, to += COLUMNS) {
                DoubleVector low = DoubleVector.fromArray(DOUBLES, least, to);
                DoubleVector high = DoubleVector.fromArray(DOUBLES, greatest, to);
                for (int left = slots & sets[set]; left != 0; left &= left - 1) {
                    DoubleVector values = DoubleVector.fromArray(DOUBLES, register, first + LANES * rank(left, slots));
                    low = low.blend(values, values.lt(low));
                    high = high.blend(values, high.lt(values));
                }
                low.intoArray(least, to);
                high.intoArray(greatest, to);
            }
        }
    }
}
