package org.trixel.piece.codec.position;

import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.OR;
import static org.trixel.piece.simd.PreferredSpecies.BYTES;
import static org.trixel.piece.simd.PreferredSpecies.INTS;

import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;

/** The SIMD version of {@link CurveLoops}. */
final class VectorCurveLoops extends CurveLoops {
    private static final int LANES = INTS.length();

    @Override
    void unpack(Field field, int count, int[] numbers) {
        int step = field.stride() * LANES / Byte.SIZE;
        int room = field.bytes().length - field.start() - BYTES.length();
        int vectors = (count + LANES - 1) / LANES;
        if (field.stride() > Integer.SIZE || room < 0) {
            vectors = 0;
        } else if ((vectors - 1) * step > room) {
            vectors = room / step;
        }
        unpackVectors(field, vectors * LANES, numbers);
        unpackEach(field, vectors * LANES, count, numbers);
    }

    /** Eight offsets fill whole bytes, so each vector has its own at the same bits. Each lies in two ints. */
    private static void unpackVectors(Field field, int count, int[] numbers) {
        IntVector firstBits =
                IntVector.zero(INTS).addIndex(1).mul(field.stride()).add(field.first());
        IntVector lows = firstBits.lanewise(LSHR, 5);
        IntVector highs = firstBits.add(Integer.SIZE - 1).lanewise(LSHR, 5);
        IntVector downs = firstBits.and(31);
        IntVector ups = downs.neg().and(31);
        IntVector mask = IntVector.broadcast(INTS, field.mask());
        IntVector base = IntVector.broadcast(INTS, field.base());
        IntVector shift = IntVector.broadcast(INTS, field.shift());
        byte[] bytes = field.bytes();
        int step = field.stride() * LANES / Byte.SIZE;
        for (int i = 0, in = field.start(); i < count; i += LANES, in += step) {
            IntVector words = ByteVector.fromArray(BYTES, bytes, in).reinterpretAsInts();
            lows.selectFrom(words)
                    .lanewise(LSHR, downs)
                    .or(highs.selectFrom(words).lanewise(LSHL, ups))
                    .and(mask)
                    .lanewise(LSHL, shift)
                    .add(base)
                    .intoArray(numbers, i);
        }
    }

    @Override
    boolean integrate(int[] column, int count, int origin, int greatest) {
        for (int order = 1; order <= CurveWriter.BREAK_LENGTH; order++) {
            addUp(column, count, order == CurveWriter.BREAK_LENGTH ? origin : 0);
        }
        Arrays.fill(column, count, count + LANES, origin);
        return areWithin(column, count, origin, greatest);
    }

    /** Running totals. Each lane adds the one before it, then the second before, the fourth and the eighth. */
    private static void addUp(int[] column, int count, int start) {
        IntVector lanes = IntVector.zero(INTS).addIndex(1);
        VectorMask<Integer> fromOne = lanes.compare(GE, 1);
        VectorMask<Integer> fromTwo = lanes.compare(GE, 2);
        VectorMask<Integer> fromFour = lanes.compare(GE, 4);
        VectorMask<Integer> fromEight = lanes.compare(GE, 8);
        IntVector backOne = lanes.sub(1);
        IntVector backTwo = lanes.sub(2);
        IntVector backFour = lanes.sub(4);
        IntVector backEight = lanes.sub(8);
        IntVector last = IntVector.broadcast(INTS, LANES - 1);
        IntVector carried = IntVector.broadcast(INTS, start);
        for (int i = 0; i < count; i += LANES) {
            IntVector sums = IntVector.fromArray(INTS, column, i);
            sums = sums.add(backOne.selectFrom(sums), fromOne);
            sums = sums.add(backTwo.selectFrom(sums), fromTwo);
            sums = sums.add(backFour.selectFrom(sums), fromFour);
            sums = sums.add(backEight.selectFrom(sums), fromEight).add(carried);
            sums.intoArray(column, i);
            carried = last.selectFrom(sums);
        }
    }

    private static boolean areWithin(int[] column, int count, int origin, int greatest) {
        IntVector signs = IntVector.zero(INTS);
        IntVector limit = IntVector.broadcast(INTS, greatest);
        for (int i = 0; i < count; i += LANES) {
            IntVector numbers = IntVector.fromArray(INTS, column, i).sub(origin);
            signs = signs.or(numbers).or(limit.sub(numbers));
        }
        return signs.reduceLanes(OR) >= 0;
    }
}
