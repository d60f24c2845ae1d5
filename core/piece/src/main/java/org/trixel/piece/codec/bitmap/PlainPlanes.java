package org.trixel.piece.codec.bitmap;

import org.trixel.piece.codec.LittleEndian;

/**
 * Tests the classes of frames whose {@link BitPlanes} are plain bits, as those of a halo's thin patches are. They are tested
 * as they lie, and only the outcomes are spread to the rows, for all steps at once. It holds scratch space, so it serves one thread.
 */
public final class PlainPlanes {
    /** Larger patches mostly have edges. */
    public static final int MAX_CELLS = 512;

    private static final int MAX_PLANES = 2;
    private static final int MAX_STEPS = Integer.SIZE;

    /** For each word of a stream of {@link BitStreams}, its outcomes at each step. */
    private final long[] streams = new long[MAX_CELLS / Long.SIZE * MAX_STEPS];

    /**
     * Finds, as a step, the cells whose class is in a set, and the missing ones if {@code whenMissing} is all ones. Returns false
     * unless the frame from {@code start} to {@code end} has up to two planes and no edges. The bytes must be those of a
     * {@code ChecksummedBlock}.
     */
    public boolean test(byte[] bytes, int start, int end, CellMask cells, int classes, long whenMissing, int step) {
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
        for (int skipped = 0; skipped < plainBytes; skipped += Long.BYTES) {
            long low = wordOf(bytes, lowAt, skipped, lowForm);
            long high = wordOf(bytes, highAt, skipped, highForm);
            // The Gray codes of the classes from 0 to 3 are 00, 01, 11 and 10.
            long ifLow = BitmapLoops.choose(low, BitmapLoops.bit(classes, 1), BitmapLoops.bit(classes, 0));
            long ifHigh = BitmapLoops.choose(low, BitmapLoops.bit(classes, 2), BitmapLoops.bit(classes, 3));
            streams[skipped / Long.BYTES * MAX_STEPS + step] = BitmapLoops.choose(
                    wordOf(bytes, start + 1, skipped, missingForm),
                    whenMissing,
                    BitmapLoops.choose(high, ifHigh, ifLow));
        }
        return true;
    }

    /**
     * Sets the cells that were found at some steps.
     *
     * @param steps a bit for each, and at least one
     * @param passing a bitmap for each step, where step 0 has, or would have, index {@code at}
     */
    public void spread(int steps, CellMask cells, long[] passing, int at) {
        int from = Integer.numberOfTrailingZeros(steps);
        int to = Integer.SIZE - Integer.numberOfLeadingZeros(steps);
        // Nothing is found at the steps between them, so that the loops need not skip any.
        for (int gaps = ~steps & -1 >>> from - to << from; gaps != 0; gaps &= gaps - 1) {
            for (int word = 0; word * Long.SIZE < cells.count(); word++) {
                streams[word * MAX_STEPS + Integer.numberOfTrailingZeros(gaps)] = 0;
            }
        }
        long[] words = cells.words();
        for (int rows = cells.wordsInUse(), bit = 0; rows != 0; rows &= rows - 1) {
            int row = Integer.numberOfTrailingZeros(rows);
            long inThisWord = Long.expand(-1L >>> bit, words[row]);
            spreadRow(from, to, bit, inThisWord, passing, at + row);
            if (inThisWord != words[row]) {
                spreadRow(from, to, bit + Long.bitCount(inThisWord), words[row] ^ inThisWord, passing, at + row);
            }
            bit += Long.bitCount(words[row]);
        }
    }

    private void spreadRow(int from, int to, int bit, long places, long[] passing, int at) {
        int first = (bit >> 6) * MAX_STEPS;
        for (int step = from; step < to; step++) {
            passing[at + step * BitStreams.WORDS] |= Long.expand(streams[first + step] >>> bit, places);
        }
    }

    /** It has no branch, since the forms change at random. */
    private static long wordOf(byte[] bytes, int start, int skipped, int form) {
        long isPlain = -(form >> 1);
        return LittleEndian.longAt(bytes, start + (skipped & (int) isPlain)) & isPlain | -(form & 1);
    }
}
