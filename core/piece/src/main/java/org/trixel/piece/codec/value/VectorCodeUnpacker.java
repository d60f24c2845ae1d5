package org.trixel.piece.codec.value;

import static jdk.incubator.vector.VectorOperators.D2F;
import static jdk.incubator.vector.VectorOperators.I2D;
import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.ROL;
import static org.trixel.piece.simd.PreferredSpecies.BYTES;
import static org.trixel.piece.simd.PreferredSpecies.DOUBLES;
import static org.trixel.piece.simd.PreferredSpecies.FLOATS;
import static org.trixel.piece.simd.PreferredSpecies.HALF_FLOATS;
import static org.trixel.piece.simd.PreferredSpecies.INTS;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/**
 * The SIMD version of {@link CodeUnpacker}. Eight codes fill whole bytes, so each vector has its codes at the same
 * bits, and one shuffle serves them all.
 */
final class VectorCodeUnpacker extends CodeUnpacker {
    private static final int LANES = INTS.length();

    @Override
    void unpack(ValueCoding coding, PackedCodes codes, int count, float[] numbers, int at) {
        int stride = codes.width() * LANES / Byte.SIZE;
        int room = codes.bytes().length - codes.start() - BYTES.length();
        int vectors = (count + LANES - 1) / LANES;
        if ((vectors - 1) * stride > room) {
            vectors = Math.max(0, room) / Math.max(1, stride);
        }
        if (codes.width() + codes.shift() > Integer.SIZE) {
            vectors = 0;
        }
        int end = at + vectors * LANES;
        int turn = coding == ValueCoding.FLOAT32 ? Integer.SIZE - 1 : 0;
        if (codes.width() <= MAX_NARROW_WIDTH) {
            unpackNarrow(codes, turn, numbers, at, end);
        } else {
            unpackWide(codes, turn, numbers, at, end);
        }
        if (coding == ValueCoding.INTEGER) {
            convert(numbers, at, end);
        } else if (coding != ValueCoding.FLOAT32) {
            multiply(coding.unit(), numbers, at, end);
        }
        unpackEach(coding, codes, vectors * LANES, count, numbers, at);
    }

    /** Writes the bits of each code, rotated left by {@code turn}. */
    private static void unpackNarrow(PackedCodes codes, int turn, float[] numbers, int from, int to) {
        IntVector firstBits = IntVector.zero(INTS).addIndex(1).mul(codes.width());
        ByteVector sources =
                firstBits.lanewise(LSHR, 3).mul(0x01010101).add(0x03020100).reinterpretAsBytes();
        IntVector moves =
                IntVector.broadcast(INTS, codes.shift()).sub(firstBits.and(7)).and(31);
        IntVector turns = IntVector.broadcast(INTS, turn);
        IntVector mask = IntVector.broadcast(INTS, (int) codes.mask() << codes.shift());
        IntVector base = IntVector.broadcast(INTS, (int) codes.base());
        byte[] bytes = codes.bytes();
        int stride = codes.width() * LANES / Byte.SIZE;
        for (int i = from, in = codes.start(); i < to; i += LANES, in += stride) {
            sources.selectFrom(ByteVector.fromArray(BYTES, bytes, in))
                    .reinterpretAsInts()
                    .lanewise(ROL, moves)
                    .and(mask)
                    .add(base)
                    .lanewise(ROL, turns)
                    .reinterpretAsFloats()
                    .intoArray(numbers, i);
        }
    }

    /** Likewise, from the two ints that each offset lies in. */
    private static void unpackWide(PackedCodes codes, int turn, float[] numbers, int from, int to) {
        IntVector firstBits = IntVector.zero(INTS).addIndex(1).mul(codes.width());
        IntVector lows = firstBits.lanewise(LSHR, 5);
        IntVector highs = firstBits.add(Integer.SIZE - 1).lanewise(LSHR, 5);
        IntVector downs = firstBits.and(31);
        IntVector ups = downs.neg().and(31);
        IntVector turns = IntVector.broadcast(INTS, turn);
        IntVector mask = IntVector.broadcast(INTS, (int) codes.mask());
        IntVector base = IntVector.broadcast(INTS, (int) codes.base());
        byte[] bytes = codes.bytes();
        int shift = codes.shift();
        int stride = codes.width() * LANES / Byte.SIZE;
        for (int i = from, in = codes.start(); i < to; i += LANES, in += stride) {
            IntVector words = ByteVector.fromArray(BYTES, bytes, in).reinterpretAsInts();
            lows.selectFrom(words)
                    .lanewise(LSHR, downs)
                    .or(highs.selectFrom(words).lanewise(LSHL, ups))
                    .and(mask)
                    .lanewise(LSHL, shift)
                    .add(base)
                    .lanewise(ROL, turns)
                    .reinterpretAsFloats()
                    .intoArray(numbers, i);
        }
    }

    private static void convert(float[] numbers, int from, int to) {
        for (int i = from; i < to; i += LANES) {
            IntVector codes = FloatVector.fromArray(FLOATS, numbers, i).reinterpretAsInts();
            ((FloatVector) codes.convert(I2F, 0)).intoArray(numbers, i);
        }
    }

    private static void multiply(double unit, float[] numbers, int from, int to) {
        for (int i = from; i < to; i += LANES / 2) {
            IntVector codes = FloatVector.fromArray(HALF_FLOATS, numbers, i).reinterpretAsInts();
            DoubleVector multiples = ((DoubleVector) codes.convertShape(I2D, DOUBLES, 0)).mul(unit);
            ((FloatVector) multiples.convertShape(D2F, HALF_FLOATS, 0)).intoArray(numbers, i);
        }
    }
}
