package org.trixel.piece.codec.value;

import java.util.stream.IntStream;
import org.trixel.piece.codec.LittleEndian;
import org.trixel.piece.simd.VectorKernels;

/**
 * The hot loops that unpack a frame's {@link PackedCodes} to float32. This class is the scalar fallback, and
 * {@link VectorCodeUnpacker} overrides it with SIMD code.
 */
class CodeUnpacker {
    @SuppressWarnings("ClassInitializationDeadlock") // The lambda runs only after this class is initialised.
    static final VectorKernels<CodeUnpacker> KERNELS =
            new VectorKernels<>(new CodeUnpacker(), () -> new VectorCodeUnpacker(), CodeUnpacker::warmUpTask);

    /** An offset that may start at any bit of a byte lies within four bytes only up to this width. */
    static final int MAX_NARROW_WIDTH = 25;

    private static final int MAX_VECTOR_BYTES = 64;
    private static final long BOTH = 0x100000001L;

    /**
     * The coding must {@link ValueCoding#givesFloats give floats}. Up to 16 numbers after the last may be overwritten.
     */
    void unpack(ValueCoding coding, PackedCodes codes, int count, float[] numbers, int at) {
        int pairs = coding == ValueCoding.FLOAT32 && codes.comeInPairs() ? count / 2 : 0;
        long lanes = (codes.mask() << codes.shift()) * BOTH;
        int base = (int) codes.base();
        for (int pair = 0; pair < pairs; pair++) {
            long two = codes.pair(pair, lanes);
            numbers[at + 2 * pair] = ValueCoding.toFloat(base + (int) two);
            numbers[at + 2 * pair + 1] = ValueCoding.toFloat(base + (int) (two >>> Integer.SIZE));
        }
        unpackEach(coding, codes, 2 * pairs, count, numbers, at);
    }

    /**
     * Whether codes of {@link ValueCoding#FLOAT32} are narrow, all have their base's sign, and have a vector's room
     * after them.
     */
    static boolean canAdd(PackedCodes codes, int count) {
        return codes.shift() > 0
                && codes.width() <= MAX_NARROW_WIDTH
                && codes.width() + codes.shift() <= Integer.SIZE
                && codes.start() + count * codes.width() / Byte.SIZE + MAX_VECTOR_BYTES < codes.bytes().length;
    }

    /** For each code whose bit is set in a stream, adds the bits of {@code number * scale + addend} to its total. */
    void addBits(PackedCodes codes, int count, long[] kept, float scale, float addend, int[] totals) {
        byte[] bytes = codes.bytes();
        int width = codes.width();
        int mask = (int) codes.mask();
        int shift = codes.shift() - 1;
        int base = Integer.rotateRight((int) codes.base(), 1);
        for (int first = 0; first < count; first += Long.SIZE) {
            for (long bits = kept[first >> 6]; bits != 0; bits &= bits - 1) {
                int i = first + Long.numberOfTrailingZeros(bits);
                int offset = LittleEndian.intAt(bytes, codes.start() + (i * width >>> 3)) >>> (i * width & 7) & mask;
                totals[i] += Float.floatToRawIntBits(Float.intBitsToFloat(base + (offset << shift)) * scale + addend);
            }
        }
    }

    static void unpackEach(ValueCoding coding, PackedCodes codes, int from, int to, float[] numbers, int at) {
        for (int i = from; i < to; i++) {
            numbers[at + i] = (float) coding.numberOf(codes.get(i));
        }
    }

    private static Runnable warmUpTask(CodeUnpacker unpacker) {
        float[] numbers = new float[512];
        int[] totals = new int[numbers.length];
        long[] kept = {0, 1, -1, 5, 0};
        ValueCoding[] codings = {ValueCoding.INTEGER, ValueCoding.TENTHS, ValueCoding.FLOAT32};
        PackedCodes[] frames = IntStream.of(0, 1, 9, 20, 25, 28, 30, 32)
                .mapToObj(width -> new PackedCodes(new byte[1200], 0, 0, width % 3, width, 0))
                .toArray(PackedCodes[]::new);
        return () -> {
            for (PackedCodes codes : frames) {
                for (ValueCoding coding : codings) {
                    unpacker.unpack(coding, codes, 297 - codes.width() * coding.ordinal(), numbers, 0);
                }
                if (canAdd(codes, 290)) {
                    unpacker.addBits(codes, 290 - codes.width() * 3, kept, 1, 1, totals);
                }
            }
        };
    }
}
