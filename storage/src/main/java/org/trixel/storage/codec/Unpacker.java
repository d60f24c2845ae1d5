package org.trixel.storage.codec;

import java.util.stream.IntStream;
import org.trixel.storage.simd.Kernels;

/** Decodes the codes of a frame to float32. This is the plain way, and {@link VectorUnpacker} is its twin. */
class Unpacker {
    static final Kernels<Unpacker> KERNELS =
            new Kernels<>(new Unpacker(), () -> new VectorUnpacker(), Unpacker::rehearsal);

    private static final long BOTH = 0x100000001L;

    /** The coding must {@link Coding#givesFloats give floats}. Up to 16 numbers after the last may be overwritten. */
    void unpack(Coding coding, PackedCodes codes, int count, float[] numbers, int at) {
        int pairs = coding == Coding.FLOAT32 && codes.comeInPairs() ? count / 2 : 0;
        long lanes = (codes.mask() << codes.shift()) * BOTH;
        int base = (int) codes.base();
        for (int pair = 0; pair < pairs; pair++) {
            long two = codes.pair(pair, lanes);
            numbers[at + 2 * pair] = Coding.toFloat(base + (int) two);
            numbers[at + 2 * pair + 1] = Coding.toFloat(base + (int) (two >>> Integer.SIZE));
        }
        unpackEach(coding, codes, 2 * pairs, count, numbers, at);
    }

    /** For each code whose bit is set in a stream, adds the bits of {@code number * scale + addend} to its total. */
    void addBits(
            Coding coding,
            PackedCodes codes,
            int count,
            long[] kept,
            float scale,
            float addend,
            float[] scratch,
            int[] totals) {
        for (int first = 0; first < count; first += Long.SIZE) {
            for (long bits = kept[first >> 6]; bits != 0; bits &= bits - 1) {
                int i = first + Long.numberOfTrailingZeros(bits);
                totals[i] += Float.floatToRawIntBits((float) coding.numberOf(codes.get(i)) * scale + addend);
            }
        }
    }

    static void unpackEach(Coding coding, PackedCodes codes, int from, int to, float[] numbers, int at) {
        for (int i = from; i < to; i++) {
            numbers[at + i] = (float) coding.numberOf(codes.get(i));
        }
    }

    private static Runnable rehearsal(Unpacker unpacker) {
        float[] numbers = new float[512];
        int[] totals = new int[numbers.length];
        long[] kept = {0, 1, -1, 5, 0};
        Coding[] codings = {Coding.INTEGER, Coding.TENTHS, Coding.FLOAT32};
        PackedCodes[] frames = IntStream.of(0, 1, 9, 20, 25, 28, 30, 32)
                .mapToObj(width -> new PackedCodes(new byte[1200], 0, 0, width % 3, width, 0))
                .toArray(PackedCodes[]::new);
        return () -> {
            for (PackedCodes codes : frames) {
                for (Coding coding : codings) {
                    unpacker.unpack(coding, codes, 297 - codes.width() * coding.ordinal(), numbers, 0);
                    unpacker.addBits(coding, codes, 290 - codes.width() * 3, kept, 1, 1, numbers, totals);
                }
            }
        };
    }
}
