package org.trixel.piece.codec.value;

import java.util.stream.IntStream;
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

    static void unpackEach(ValueCoding coding, PackedCodes codes, int from, int to, float[] numbers, int at) {
        for (int i = from; i < to; i++) {
            numbers[at + i] = (float) coding.numberOf(codes.get(i));
        }
    }

    private static Runnable warmUpTask(CodeUnpacker unpacker) {
        float[] numbers = new float[512];
        ValueCoding[] codings = {ValueCoding.INTEGER, ValueCoding.TENTHS, ValueCoding.FLOAT32};
        PackedCodes[] frames = IntStream.of(0, 1, 9, 20, 25, 28, 30, 32)
                .mapToObj(width -> new PackedCodes(new byte[1200], 0, 0, width % 3, width, 0))
                .toArray(PackedCodes[]::new);
        return () -> {
            for (PackedCodes codes : frames) {
                for (ValueCoding coding : codings) {
                    unpacker.unpack(coding, codes, 297 - codes.width() * coding.ordinal(), numbers, 0);
                }
            }
        };
    }
}
