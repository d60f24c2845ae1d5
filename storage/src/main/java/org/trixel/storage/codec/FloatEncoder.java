package org.trixel.storage.codec;

/**
 * The usual frames, of float32 that is not packed, encoded in 32 bits throughout: most loops then run on vectors. The
 * bytes are those that {@link FrameEncoder} makes of the same numbers as float64. Not thread-safe.
 */
final class FloatEncoder {
    private static final int INFINITY = Float.floatToRawIntBits(Float.POSITIVE_INFINITY);
    /** From here on, whole numbers and their differences may not fit an int. */
    private static final int TOO_LARGE = Float.floatToRawIntBits(0x1p30f);

    /** Of the non-zero numbers. */
    private final int[] bits;

    private final int[] codes;
    private final long[] missing;
    private final long[] nonZero;
    private int nonZeros;

    /** @param missing and {@code nonZero} are the bitmaps that {@link #classify} fills */
    FloatEncoder(int maxCells, long[] missing, long[] nonZero) {
        this.bits = new int[maxCells];
        this.codes = new int[maxCells];
        this.missing = missing;
        this.nonZero = nonZero;
    }

    /** Returns false if some number is too large for this encoder. */
    boolean classify(float[] stored, int[] indexes, int count) {
        nonZeros = 0;
        int words = Bitmaps.words(count);
        for (int word = 0; word < words; word++) {
            int first = word * Long.SIZE;
            nonZero[word] = gather(stored, indexes, first, Math.min(Long.SIZE, count - first));
            missing[word] = 0;
        }
        if (largestMagnitude() < TOO_LARGE) {
            return true;
        }
        dropMissing(words);
        return largestMagnitude() < TOO_LARGE;
    }

    /** Returns the flags that describe what it wrote. */
    int writeNonZeros(ByteWriter out) {
        if (nonZeros == 0) {
            return 0;
        }
        Coding coding = Coding.encode(bits, nonZeros, codes);
        PackedCodes.write(codes, nonZeros, coding.bias(), out);
        return coding.ordinal() << FrameEncoder.CODING_SHIFT;
    }

    /** Appends the numbers that are not zero, and returns their bitmap. Most words have all or none. */
    private long gather(float[] stored, int[] indexes, int first, int count) {
        int[] into = bits;
        int start = nonZeros;
        int any = 0;
        int all = -1;
        for (int i = 0; i < count; i++) {
            int number = Float.floatToRawIntBits(stored[indexes[first + i]]);
            into[start + i] = number;
            any |= number;
            all &= number | -number;
        }
        if (all < 0) {
            nonZeros += count;
            return -1L >>> -count;
        }
        return any == 0 ? 0 : dropZeros(count);
    }

    private long dropZeros(int count) {
        int[] numbers = bits;
        int start = nonZeros;
        int kept = start;
        long bitmap = 0;
        for (int i = 0; i < count; i++) {
            int number = numbers[start + i];
            int isKept = (number | -number) >>> 31;
            numbers[kept] = number;
            kept += isKept;
            bitmap |= (long) isKept << i;
        }
        nonZeros = kept;
        return bitmap;
    }

    private void dropMissing(int words) {
        int kept = 0;
        for (int word = 0, next = 0; word < words; word++) {
            long missingRanks = 0;
            for (int rank = 0, count = Long.bitCount(nonZero[word]); rank < count; rank++) {
                int number = bits[next++];
                int isKept = (number & Integer.MAX_VALUE) - INFINITY >>> 31;
                bits[kept] = number;
                kept += isKept;
                missingRanks |= (isKept ^ 1L) << rank;
            }
            missing[word] = Long.expand(missingRanks, nonZero[word]);
            nonZero[word] ^= missing[word];
        }
        nonZeros = kept;
    }

    /** As bits, which rise with it, and put NaN above infinity. */
    private int largestMagnitude() {
        int largest = 0;
        for (int i = 0; i < nonZeros; i++) {
            largest = Math.max(largest, bits[i] & Integer.MAX_VALUE);
        }
        return largest;
    }
}
