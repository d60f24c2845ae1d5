package org.trixel.piece.codec.bitmap;

import java.util.Arrays;
import org.trixel.piece.codec.BlockBuffer;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.Corruption;
import org.trixel.piece.codec.LittleEndian;

/**
 * Decodes a frame that is stored as bit planes, like a bit-sliced index. That suits <i>classes</i>, the whole numbers
 * from 0 to 15 that masks and flags have. Each plane is a bitmap of one bit of the cells' Gray codes. Neighbouring
 * classes differ in one such bit, so the bitmaps have few edges and need no compressing, and any condition on the
 * classes is a few operations on whole words. Not thread-safe.
 */
public final class BitPlanes {
    public static final int MAX_PLANES = 4;
    public static final int CLASSES = 1 << MAX_PLANES;

    private static final long[] UNUSED = new long[BitStreams.WORDS];
    private static final long LOWEST_BITS = 0x1111111111111111L;
    private static final int CODES_IN_A_WORD = Long.SIZE / MAX_PLANES;

    private final long[][] planes = {UNUSED, UNUSED, UNUSED, UNUSED};
    private int count;
    private byte[] codes = {};

    public static int grayCode(int number) {
        return number ^ number >> 1;
    }

    /** The set of the Gray codes of those classes of a set that so many planes can hold. */
    public static int grayCodes(int classes, int count) {
        int grayCodes = 0;
        for (int left = classes & (1 << (1 << count)) - 1; left != 0; left &= left - 1) {
            grayCodes |= 1 << grayCode(Integer.numberOfTrailingZeros(left));
        }
        return grayCodes;
    }

    @SuppressWarnings("ReferenceEquality") // UNUSED is a sentinel.
    void read(ByteReader in, int planeCount, CellMask cells) {
        Corruption.check(planeCount <= MAX_PLANES, "a frame has too many planes");
        int forms = in.readByte();
        for (int bit = 0; bit < planeCount; bit++, forms >>= BitmapCodec.FORM_BITS) {
            if (planes[bit] == UNUSED) {
                planes[bit] = new long[BitStreams.WORDS];
            }
            BitmapCodec.read(in, forms & BitmapCodec.FORM_MASK, cells, planes[bit]);
        }
        for (int bit = planeCount; bit < MAX_PLANES && planes[bit] != UNUSED; bit++) {
            Arrays.fill(planes[bit], 0);
        }
        count = planeCount;
        in.expectEnd();
    }

    void findNonZeros(long[] nonZero) {
        for (int word = 0; word < BitStreams.WORDS; word++) {
            nonZero[word] = planes[0][word] | planes[1][word] | planes[2][word] | planes[3][word];
        }
    }

    /**
     * Writes, for some cells of the bitmap that starts at {@code passing[at]}, whether their class is in a set. Missing ones
     * pass if {@code whenMissing} is all ones.
     */
    public void test(int classes, long[] missing, long whenMissing, long[] cells, long[] passing, int at) {
        int grayCodes = grayCodes(classes, count);
        BitmapLoops.KERNELS.best().test(planes, count, grayCodes, missing, whenMissing, cells, passing, at);
    }

    /** One of the planes, valid until the next frame is read. Those beyond the frame's are empty. */
    public long[] plane(int bit) {
        return planes[bit];
    }

    /** No cell's class is larger. */
    public int maxClass() {
        return (1 << count) - 1;
    }

    /** Packs the non-zero cells' classes into {@link #MAX_PLANES} bits each. The next call reuses the array. */
    public byte[] packClasses(long[] nonZero, int nonZeros) {
        if (codes.length == 0) {
            codes = new byte[CellMask.MAX_CELLS * MAX_PLANES / Byte.SIZE + BlockBuffer.SPARE_BYTES];
        }
        Arrays.fill(codes, (byte) 0);
        long[] binary = new long[BitStreams.WORDS];
        long[] byRank = new long[BitStreams.WORDS + 1];
        for (int bit = count - 1; bit >= 0; bit--) {
            for (int word = 0; word < BitStreams.WORDS; word++) {
                binary[word] ^= planes[bit][word];
            }
            BitStreams.extract(binary, nonZero, byRank);
            for (int rank = 0, at = 0; rank < nonZeros; rank += CODES_IN_A_WORD, at += Long.BYTES) {
                long spread = Long.expand(byRank[rank >> 6] >>> rank, LOWEST_BITS << bit);
                LittleEndian.putLong(codes, at, LittleEndian.longAt(codes, at) | spread);
            }
        }
        return codes;
    }
}
