package org.trixel.piece.codec.value;

import java.util.Arrays;
import org.trixel.piece.codec.bitmap.BitmapCodec;

/**
 * Finds out whether some float32 are all small whole numbers or NaN, as those that were read from 8- or 16-bit integers
 * are, and gives them as ints. It converts them there and back, and compares the bits, so that the JIT vectorises every
 * loop. Not thread-safe.
 */
public final class WholeNumbers {
    /** No number may be further from 0. A float32 has every whole number up to twice this. */
    public static final int MAX_MAGNITUDE = 1 << 23;

    private final int[] ints;
    private final float[] back;
    private final long[] missing;
    private boolean hasMissing;
    private int least;
    private int greatest;

    public WholeNumbers(int maxCount) {
        ints = new int[maxCount];
        back = new float[maxCount];
        missing = new long[BitmapCodec.words(maxCount)];
    }

    /** Returns false if some number is of another kind, or is minus zero. The other methods then say nothing. */
    public boolean convert(float[] values, int from, int count) {
        if (count > 0 && values[from] != (int) values[from] && !Float.isNaN(values[from])) {
            return false;
        }
        toInts(values, from, count, ints);
        toFloats(ints, count, back);
        Arrays.fill(missing, 0, BitmapCodec.words(count), 0);
        hasMissing = false;
        for (int at = 0, equal; (equal = Arrays.mismatch(back, at, count, values, from + at, from + count)) >= 0; ) {
            at += equal;
            if (!Float.isNaN(values[from + at])) {
                return false;
            }
            hasMissing = true;
            for (; at < count && Float.isNaN(values[from + at]); at++) {
                missing[at >> 6] |= 1L << at;
            }
        }
        findRange(count);
        return least >= -MAX_MAGNITUDE && greatest <= MAX_MAGNITUDE;
    }

    /** With 0 for NaN. The caller may overwrite them. */
    public int[] ints() {
        return ints;
    }

    /** A bit for each number, set if it is NaN. */
    public long[] missing() {
        return missing;
    }

    public boolean hasMissing() {
        return hasMissing;
    }

    /** Of the {@link #ints}. */
    public int least() {
        return least;
    }

    public int greatest() {
        return greatest;
    }

    private static void toInts(float[] values, int from, int count, int[] ints) {
        for (int i = 0; i < count; i++) {
            ints[i] = (int) values[from + i];
        }
    }

    private static void toFloats(int[] ints, int count, float[] floats) {
        for (int i = 0; i < count; i++) {
            floats[i] = (float) ints[i];
        }
    }

    private void findRange(int count) {
        int[] numbers = ints;
        int low = Integer.MAX_VALUE;
        int high = Integer.MIN_VALUE;
        for (int i = 0; i < count; i++) {
            low = Math.min(low, numbers[i]);
            high = Math.max(high, numbers[i]);
        }
        least = low;
        greatest = high;
    }
}
