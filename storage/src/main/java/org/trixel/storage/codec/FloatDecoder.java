package org.trixel.storage.codec;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.nio.IntBuffer;

/**
 * Decodes codes to float32, two at a time: one load and one bit deposit put both offsets in the halves of a word, which
 * is then worked on whole. Scratch space for one thread.
 */
final class FloatDecoder {
    private static final int MOST_CODES = Bits.WORDS * Long.SIZE;
    private static final long BOTH = 0x100000001L;
    private static final long[] HALVES = {0, 0xFFFFFFFFL, 0xFFFFFFFFL << Integer.SIZE, -1};

    private final byte[] words = new byte[Integer.BYTES * MOST_CODES];
    private final FloatBuffer asFloats =
            ByteBuffer.wrap(words).order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer();
    private final IntBuffer asInts =
            ByteBuffer.wrap(words).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer();
    private final int[] multiples = new int[MOST_CODES];

    /** The coding must give floats, and the codes come in pairs. Those not set in a stream of {@link Bits} give +0. */
    void decode(Coding coding, PackedCodes codes, int count, long[] kept, float[] numbers) {
        int base = (int) codes.base();
        long lanes = (codes.mask() << codes.shift()) * BOTH;
        if (coding != Coding.FLOAT32) {
            unpack(codes, count, kept, lanes, base, false);
            asInts.get(0, multiples, 0, count);
            coding.toMultiples(multiples, count, numbers);
            return;
        }
        if (codes.shift() > 0) {
            // All have the base's sign, so it is enough to move that one.
            unpack(codes, count, kept, lanes >>> 1, Integer.rotateRight(base, 1), false);
        } else {
            unpack(codes, count, kept, lanes, base, true);
        }
        asFloats.get(0, numbers, 0, count);
    }

    private void unpack(PackedCodes codes, int count, long[] kept, long lanes, int base, boolean rotates) {
        // The base's top bit is added without a carry, which would reach the other half.
        long low = (base & Integer.MAX_VALUE) * BOTH;
        long top = (base >>> 31) * BOTH << 31;
        byte[] out = words;
        for (int first = 0, pairs = (count + 1) / 2; first < pairs; first += Integer.SIZE) {
            long bits = kept[first / Integer.SIZE];
            int end = Math.min(pairs, first + Integer.SIZE);
            if (bits == -1 && !rotates) {
                for (int pair = first; pair < end; pair++) {
                    Bytes.putLong(out, Long.BYTES * pair, codes.pair(pair, lanes) + low ^ top);
                }
            } else {
                for (int pair = first; pair < end; pair++, bits >>>= 2) {
                    long two = (codes.pair(pair, lanes) + low ^ top) & HALVES[(int) bits & 3];
                    Bytes.putLong(out, Long.BYTES * pair, rotates ? (two & ~BOTH) >>> 1 | (two & BOTH) << 31 : two);
                }
            }
        }
    }
}
