package org.trixel.piece.codec.bitmap;

import org.trixel.piece.codec.LittleEndian;

/**
 * Tests the classes of a patch with few cells, as most in a halo are. Its {@link BitPlanes} are plain bits that fill a
 * word or two, so they are tested as they lie, and only the outcome is spread to the rows.
 */
public final class ThinPlanes {
    public static final int MAX_CELLS = 2 * Long.SIZE;

    private static final int MAX_PLANES = 2;

    private ThinPlanes() {}

    /**
     * Sets the cells whose class is in a set, and the missing ones if {@code whenMissing} is all ones, in the bitmap that
     * starts at {@code passing[at]}. Returns false, and does nothing, unless the frame from {@code start} to {@code end} has
     * up to two planes and no edges. The bytes must be those of a {@code ChecksummedBlock}.
     */
    public static boolean addClasses(
            byte[] bytes, int start, int end, CellMask cells, int classes, long whenMissing, long[] passing, int at) {
        int flags = bytes[start] & 0xFF;
        int planes = FrameBitmaps.planesIn(flags);
        int plainBytes = cells.count() + Byte.SIZE - 1 >> 3;
        int missingForm = flags & BitmapCodec.FORM_MASK;
        int formsAt = start + 1 + (missingForm >> 1) * plainBytes;
        boolean isAllZeros = flags == missingForm;
        if (!(isAllZeros || planes > 0) || planes > MAX_PLANES || formsAt > end) {
            return false;
        }
        int forms = bytes[formsAt] & (1 << planes * BitmapCodec.FORM_BITS) - 1;
        int lowForm = forms & BitmapCodec.FORM_MASK;
        int highForm = forms >> BitmapCodec.FORM_BITS;
        int lowAt = formsAt + Math.min(1, planes);
        int highAt = lowAt + (lowForm >> 1) * plainBytes;
        if (Math.max(missingForm, Math.max(lowForm, highForm)) == BitmapCodec.EDGES
                || highAt + (highForm >> 1) * plainBytes != end) {
            return false;
        }
        long first = 0;
        long second = 0;
        for (int skipped = plainBytes - 1 & Long.BYTES; skipped >= 0; skipped -= Long.BYTES) {
            long low = wordOf(bytes, lowAt, skipped, lowForm);
            long high = wordOf(bytes, highAt, skipped, highForm);
            // The Gray codes of the classes from 0 to 3 are 00, 01, 11 and 10.
            long ifLow = BitmapLoops.choose(low, BitmapLoops.bit(classes, 1), BitmapLoops.bit(classes, 0));
            long ifHigh = BitmapLoops.choose(low, BitmapLoops.bit(classes, 2), BitmapLoops.bit(classes, 3));
            second = first;
            first = BitmapLoops.choose(
                    wordOf(bytes, start + 1, skipped, missingForm),
                    whenMissing,
                    BitmapLoops.choose(high, ifHigh, ifLow));
        }
        long[] words = cells.words();
        for (int left = cells.wordsInUse(); left != 0; left &= left - 1) {
            int word = Integer.numberOfTrailingZeros(left);
            passing[at + word] |= Long.expand(first, words[word]);
            int used = Long.bitCount(words[word]) - 1;
            first = first >>> 1 >>> used | second << ~used;
            second = second >>> 1 >>> used;
        }
        return true;
    }

    /** It has no branch, since the forms change at random. */
    private static long wordOf(byte[] bytes, int start, int skipped, int form) {
        long isPlain = -(form >> 1);
        return LittleEndian.longAt(bytes, start + (skipped & (int) isPlain)) & isPlain | -(form & 1);
    }
}
