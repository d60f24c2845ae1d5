package org.trixel.storage.codec;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Decodes codes to float32, two at a time: one load and one bit deposit put both offsets in the halves of a word, which
 * is then worked on whole. Eight codes fill whole bytes, and are skipped together if none is kept. Scratch space for one thread.
 */
final class FloatDecoder {
    private static final int MOST_CODES = Bits.WORDS * Long.SIZE;
    private static final long BOTH = 0x100000001L;
    private static final int GROUP = 8;

    /** For each byte of kept bits, the masks of its four pairs. */
    private static final long[] HALVES = LongStream.range(0, 4 << GROUP)
            .map(i -> Long.expand(i / 4 >> 2 * (i % 4), BOTH) * 0xFFFFFFFFL)
            .toArray();

    private final byte[] words = new byte[Integer.BYTES * MOST_CODES];
    private final FloatBuffer asFloats =
            ByteBuffer.wrap(words).order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer();
    private final IntBuffer asInts =
            ByteBuffer.wrap(words).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer();
    private final int[] ints = new int[MOST_CODES];

    /** The coding must give floats, and the codes come in pairs. Those not set in a stream of {@link Bits} give +0. */
    void decode(Coding coding, PackedCodes codes, int count, long[] kept, float[] numbers) {
        int base = (int) codes.base();
        long lanes = (codes.mask() << codes.shift()) * BOTH;
        int grouped = count - count % GROUP;
        if (coding != Coding.FLOAT32) {
            unpack(codes, grouped / GROUP, kept, lanes, base);
            asInts.get(0, ints, 0, grouped);
            coding.toMultiples(ints, grouped, numbers);
        } else if (codes.shift() > 0) {
            // All have the base's sign, so it is enough to move that one.
            unpack(codes, grouped / GROUP, kept, lanes >>> 1, Integer.rotateRight(base, 1));
            asFloats.get(0, numbers, 0, grouped);
        } else {
            unpack(codes, grouped / GROUP, kept, lanes, base);
            moveSigns(grouped);
            asFloats.get(0, numbers, 0, grouped);
        }
        for (int i = grouped; i < count; i++) {
            numbers[i] = (kept[i >> 6] >>> i & 1) == 0 ? 0 : (float) coding.numberOf(codes.get(i));
        }
    }

    private void moveSigns(int count) {
        asInts.get(0, ints, 0, count);
        for (int i = 0; i < count; i++) {
            ints[i] = Integer.rotateRight(ints[i], 1);
        }
        asInts.put(0, ints, 0, count);
    }

    private void unpack(PackedCodes codes, int groups, long[] kept, long lanes, int base) {
        // The base's top bit is added without a carry, which would reach the other half.
        long low = (base & Integer.MAX_VALUE) * BOTH;
        long top = (base >>> 31) * BOTH << 31;
        int whole = 0;
        while (whole + Long.BYTES <= groups && kept[whole / Long.BYTES] == -1) {
            whole += Long.BYTES;
        }
        byte[] out = words;
        for (int pair = 0; pair < 4 * whole; pair++) {
            Bytes.putLong(out, Long.BYTES * pair, codes.pair(pair, lanes) + low ^ top);
        }
        Arrays.fill(out, Integer.BYTES * GROUP * whole, Integer.BYTES * GROUP * groups, (byte) 0);
        for (int first = whole; first < groups; first += Long.SIZE) {
            long wanted = 0;
            for (int group = first; group < Math.min(groups, first + Long.SIZE); group += Long.BYTES) {
                wanted |= (long) Bytes.nonZeroBytes(kept[group / Long.BYTES]) << group - first;
            }
            unpackGroups(codes, first, wanted & -1L >>> -Math.min(Long.SIZE, groups - first), kept, lanes, low, top);
        }
    }

    private void unpackGroups(PackedCodes codes, int first, long wanted, long[] kept, long lanes, long low, long top) {
        byte[] in = codes.bytes();
        byte[] out = words;
        int width = codes.width();
        int start = codes.start();
        for (; wanted != 0; wanted &= wanted - 1) {
            int group = first + Long.numberOfTrailingZeros(wanted);
            int masks = 4 * ((int) (kept[group >> 3] >>> GROUP * group) & 0xFF);
            int at = start + group * width;
            for (int pair = 0; pair < 4; pair++) {
                int bit = 2 * pair * width;
                long offsets = Long.expand(Bytes.longAt(in, at + (bit >>> 3)) >>> (bit & 7), lanes);
                Bytes.putLong(out, Long.BYTES * (4 * group + pair), (offsets + low ^ top) & HALVES[masks + pair]);
            }
        }
    }
}
