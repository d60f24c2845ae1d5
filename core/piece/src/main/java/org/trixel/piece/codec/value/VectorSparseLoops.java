package org.trixel.piece.codec.value;

import static jdk.incubator.vector.VectorOperators.AND_NOT;
import static jdk.incubator.vector.VectorOperators.BIT_COUNT;
import static jdk.incubator.vector.VectorOperators.F2D;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.LT;
import static jdk.incubator.vector.VectorOperators.NE;
import static org.trixel.piece.codec.bitmap.BitStreams.WORDS;
import static org.trixel.piece.codec.bitmap.WantedRows.PART;
import static org.trixel.piece.codec.bitmap.WantedRows.RANK;
import static org.trixel.piece.codec.bitmap.WantedRows.SUM;
import static org.trixel.piece.codec.bitmap.WantedRows.WORD;
import static org.trixel.piece.codec.value.SparseAdder.rankIn;
import static org.trixel.piece.codec.value.SparseAdder.stepIn;
import static org.trixel.piece.codec.value.SparseAdder.sumIn;
import static org.trixel.piece.simd.LaneMasks.INT_MASKS;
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

/**
 * The SIMD version of {@link SparseLoops}. A lane is a column, and a <i>strip</i> is as many columns as a vector has ints.
 */
final class VectorSparseLoops extends SparseLoops {
    private static final int STRIP = INTS.length();
    private static final int LANES = LONGS.length();
    private static final long IN_STRIP = (1L << STRIP) - 1;
    private static final boolean IS_WIDE = LANES == Byte.SIZE;

    /** For each byte of a bitmap and each of its bits, the number of bits that are set below it. AVX2 cannot expand. */
    private static final int[] RANKS = IntStream.range(0, 256 * Byte.SIZE)
            .map(i -> Integer.bitCount(i >> 3 & (1 << (i & 7)) - 1))
            .toArray();

    private static final int[] NUMBERS = IntStream.range(0, 2 * STRIP).toArray();

    /** A vector from index {@code LANES - n} is all ones from lane {@code n} on. */
    private static final long[] LATER_LANES =
            IntStream.range(0, 2 * LANES).mapToLong(i -> i < LANES ? 0 : -1).toArray();

    @Override
    void subtract(long[] cells, long[] bitmaps, int at) {
        for (int row = 0; row < WORDS; row += LANES) {
            LongVector.fromArray(LONGS, bitmaps, at + row)
                    .lanewise(AND_NOT, LongVector.fromArray(LONGS, cells, row))
                    .intoArray(bitmaps, at + row);
        }
    }

    @Override
    void add(SparseAdder adder, int from, int to, double splitter, boolean mustTest) {
        int count = listStrips(adder.listed.rows(), from, to, adder.strips);
        if (mustTest) {
            testStrips(adder, count);
        }
        addStrips(adder, count, Double.doubleToRawLongBits(splitter));
    }

    /**
     * Lists the strips of some rows that have wanted cells, and returns their number. Each has its non-zero cells, its wanted
     * ones from bit 16, and above those a place like a row's.
     */
    private static int listStrips(long[] rows, int from, int to, long[] strips) {
        int count = 0;
        for (int i = from; i < to; i += LANES) {
            LongVector coded = LongVector.fromArray(LONGS, rows, i);
            LongVector wanted = LongVector.fromArray(LONGS, rows, PART + i)
                    .lanewise(AND_NOT, LongVector.fromArray(LONGS, LATER_LANES, Math.max(0, i + LANES - to)));
            LongVector places = LongVector.fromArray(LONGS, rows, 2 * PART + i);
            for (int column = 0; column < Long.SIZE; column += STRIP) {
                LongVector codedHere = coded.and(IN_STRIP);
                LongVector wantedHere = wanted.and(IN_STRIP);
                VectorMask<Long> listed = wantedHere.compare(NE, 0);
                wantedHere
                        .lanewise(LSHL, Short.SIZE)
                        .or(codedHere)
                        .or(places)
                        .compress(listed)
                        .intoArray(strips, count);
                count += listed.trueCount();
                places = places.add(
                        codedHere.lanewise(BIT_COUNT).lanewise(LSHL, RANK).or((long) STRIP << SUM));
                coded = coded.lanewise(LSHR, STRIP);
                wanted = wanted.lanewise(LSHR, STRIP);
            }
        }
        return count;
    }

    /** Drops the wanted cells that are out of range, and corrects the counted ones. */
    private static void testStrips(SparseAdder adder, int count) {
        FloatVector least =
                IntVector.broadcast(INTS, Float.floatToRawIntBits(adder.least)).reinterpretAsFloats();
        FloatVector limit =
                IntVector.broadcast(INTS, Float.floatToRawIntBits(adder.limit)).reinterpretAsFloats();
        long[] strips = adder.strips;
        for (int i = 0; i < count; i++) {
            long strip = strips[i];
            FloatVector values =
                    FloatVector.fromArray(FLOATS, adder.values, adder.firstValues[stepIn(strip)] + rankIn(strip));
            long passed = Long.expand(
                    values.compare(GE, least).and(values.compare(LT, limit)).toLong(), strip & IN_STRIP);
            long wanted = strip >>> Short.SIZE & IN_STRIP;
            adder.counted[adder.countedAt + (int) (strip >>> WORD)] ^=
                    ((adder.keepsZeros ^ passed) & wanted) << sumIn(strip);
            strips[i] = strip ^ (wanted & ~passed) << Short.SIZE;
        }
    }

    /** The splitter is broadcast as bits, or the JIT would repeat that. */
    private static void addStrips(SparseAdder adder, int count, long splitterBits) {
        IntVector upperHalf = IntVector.fromArray(INTS, NUMBERS, LANES);
        DoubleVector split = LongVector.broadcast(LONGS, splitterBits).reinterpretAsDoubles();
        long[] strips = adder.strips;
        float[] values = adder.values;
        int[] firstValues = adder.firstValues;
        double[] highs = adder.highs;
        for (int i = 0; i < count; i++) {
            long strip = strips[i];
            IntVector bits = FloatVector.fromArray(FLOATS, values, firstValues[stepIn(strip)] + rankIn(strip))
                    .reinterpretAsInts();
            if (IS_WIDE) {
                bits = IntVector.zero(INTS)
                        .blend(
                                bits.expand(VectorMask.fromLong(INTS, strip)),
                                VectorMask.fromLong(INTS, strip >>> Short.SIZE));
            } else {
                bits = IntVector.fromArray(INTS, RANKS, ((int) strip & 0xFF) * Byte.SIZE)
                        .selectFrom(bits)
                        .and(IntVector.fromArray(INTS, INT_MASKS, ((int) strip >>> Short.SIZE & 0xFF) * Byte.SIZE));
            }
            DoubleVector left = (DoubleVector) bits.reinterpretAsFloats().convertShape(F2D, DOUBLES, 0);
            DoubleVector right = (DoubleVector)
                    upperHalf.selectFrom(bits).reinterpretAsFloats().convertShape(F2D, DOUBLES, 0);
            int at = sumIn(strip);
            if (splitterBits != 0) {
                DoubleVector high = left.add(split).sub(split);
                DoubleVector.fromArray(DOUBLES, adder.lows, at)
                        .add(left.sub(high))
                        .intoArray(adder.lows, at);
                left = high;
                high = right.add(split).sub(split);
                DoubleVector.fromArray(DOUBLES, adder.lows, at + LANES)
                        .add(right.sub(high))
                        .intoArray(adder.lows, at + LANES);
                right = high;
            }
            DoubleVector.fromArray(DOUBLES, highs, at).add(left).intoArray(highs, at);
            DoubleVector.fromArray(DOUBLES, highs, at + LANES).add(right).intoArray(highs, at + LANES);
        }
    }
}
