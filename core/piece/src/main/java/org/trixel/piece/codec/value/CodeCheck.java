package org.trixel.piece.codec.value;

import org.trixel.piece.codec.Corruption;
import org.trixel.piece.codec.LittleEndian;

/**
 * Validates the {@link PackedCodes} of a newly made frame. Scans assume, without looking, that no offset is
 * above the frame's <i>top</i> (its stated maximum), that each code stands for a finite number, and that no zero is
 * among the non-zeros. This checks all three. It compares a word of packed offsets at a time (SWAR), and decodes none.
 */
final class CodeCheck {
    /** A word that is loaded from any bit of a byte has this many whole bits. */
    private static final int USABLE_BITS = Long.SIZE - Byte.SIZE + 1;

    /** Rounding the top up to its highest eight bits, and those to whole bytes, never does more than double it. */
    private static final int MAX_TOP_FACTOR = 2;

    /** By width: the lowest bit of each offset that fits in such a word. */
    private static final long[] LOWEST_BITS = new long[Long.SIZE + 1];

    static {
        for (int width = 1; width <= Long.SIZE; width++) {
            for (int lane = 0; lane < lanesOf(width); lane++) {
                LOWEST_BITS[width] |= 1L << lane * width;
            }
        }
    }

    private CodeCheck() {}

    /**
     * @param isPacked whether the numbers are yet to be unpacked, so that a zero among them need not be a zero value
     */
    static void run(ValueCoding coding, PackedCodes codes, int count, boolean isPacked) {
        long base = codes.base();
        Corruption.check(base >= coding.minCode() && base <= coding.maxCode(), "a frame has codes that no number has");
        long maxLegal = coding.maxCode() - base >>> codes.shift();
        // Scans turn the top into a bound, which must not wrap. It is rounded up, so it may pass the legal codes a
        // little.
        Corruption.check(
                coding == ValueCoding.FLOAT64 || Long.compareUnsigned(codes.largest(), MAX_TOP_FACTOR * maxLegal) <= 0,
                "a frame's top is beyond every number");
        long limit = Long.compareUnsigned(codes.largest(), maxLegal) < 0 ? codes.largest() : maxLegal;
        Corruption.check(!hasOffsetAbove(codes, count, limit), "a value lies above its frame's top, or is not finite");

        long zeroOffset = coding.zeroCode() - base >>> codes.shift();
        boolean mayHaveZero = base <= coding.zeroCode()
                && Long.compareUnsigned(zeroOffset, limit) <= 0
                && codes.codeOf(zeroOffset) == coding.zeroCode();
        if (mayHaveZero && !isPacked) {
            Corruption.check(!hasOffset(codes, count, zeroOffset), "a cell that is marked as non-zero is zero");
        }
    }

    /** The limit is unsigned, and no more than the codes' mask. */
    static boolean hasOffsetAbove(PackedCodes codes, int count, long limit) {
        if (limit == codes.mask()) {
            return false;
        }
        int width = codes.width();
        long highest = LOWEST_BITS[width] << width - 1;
        long rest = LOWEST_BITS[width] * (codes.mask() >>> 1);
        // Adding this to an offset carries out of its lane just if it is above the limit.
        long addend = LOWEST_BITS[width] * (codes.mask() - limit);
        long carries = 0;
        int end = count * width;
        for (int bit = 0, stride = lanesOf(width) * width; bit < end; bit += stride) {
            long word = wordAt(codes, bit);
            carries |= (word & addend | (word | addend) & (word & rest) + (addend & rest)) & bitsBelow(end - bit);
        }
        return (carries & highest) != 0;
    }

    /** The offset is no more than the codes' mask. */
    static boolean hasOffset(PackedCodes codes, int count, long offset) {
        int width = codes.width();
        if (width == 0) {
            return true;
        }
        long highest = LOWEST_BITS[width] << width - 1;
        long rest = LOWEST_BITS[width] * (codes.mask() >>> 1);
        long wanted = LOWEST_BITS[width] * offset;
        long equal = 0;
        int end = count * width;
        for (int bit = 0, stride = lanesOf(width) * width; bit < end; bit += stride) {
            long difference = wordAt(codes, bit) ^ wanted;
            equal |= ~((difference & rest) + rest | difference) & bitsBelow(end - bit);
        }
        return (equal & highest) != 0;
    }

    private static int lanesOf(int width) {
        return Math.max(1, USABLE_BITS / width);
    }

    private static long wordAt(PackedCodes codes, int bit) {
        return LittleEndian.longAt(codes.bytes(), codes.start() + (bit >>> 3)) >>> (bit & 7);
    }

    /** Masks off whatever follows the last offset. */
    private static long bitsBelow(int count) {
        return count >= Long.SIZE ? -1 : (1L << count) - 1;
    }
}
