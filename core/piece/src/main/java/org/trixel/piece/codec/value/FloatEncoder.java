package org.trixel.piece.codec.value;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.bitmap.BitmapCodec;

/**
 * The fast path of {@link FrameEncoder}, for the commonest input: float32 without a scale or an offset. It works in 32
 * bits throughout, so that the JIT vectorises most of its loops. The bytes are the same as the general path makes of
 * those numbers as float64. Not thread-safe.
 */
final class FloatEncoder {
    private static final int INFINITY = Float.floatToRawIntBits(Float.POSITIVE_INFINITY);
    /** From here on, whole numbers and their differences may not fit an int. */
    private static final int TOO_LARGE = Float.floatToRawIntBits(0x1p30f);

    private static final int[] ZEROS = new int[Long.SIZE];

    /** Of the non-zero numbers. */
    private final int[] bits;

    private final MemorySegment bitsAsMemory;
    private final int[] codes;
    private final long[] packed;
    private final long[] missing;
    private final long[] nonZero;
    private int nonZeros;

    /** @param missing and {@code nonZero} are the bitmaps that {@link #classify} fills */
    FloatEncoder(int maxCells, long[] missing, long[] nonZero) {
        this.bits = new int[maxCells];
        this.bitsAsMemory = MemorySegment.ofArray(bits);
        this.codes = new int[maxCells];
        this.packed = new long[maxCells / 2 + 2];
        this.missing = missing;
        this.nonZero = nonZero;
    }

    /** Returns false if some number is too large for this encoder. */
    boolean classify(float[] cells, int count) {
        // A loop over floatToRawIntBits would not become vector code.
        MemorySegment.copy(cells, 0, bitsAsMemory, ValueLayout.JAVA_FLOAT, 0, count);
        int words = BitmapCodec.words(count);
        Arrays.fill(missing, 0, words, 0);
        if (hasZero(count)) {
            nonZeros = 0;
            for (int word = 0; word < words; word++) {
                nonZero[word] = dropZeros(word * Long.SIZE, Math.min(count, (word + 1) * Long.SIZE));
            }
        } else {
            nonZeros = count;
            Arrays.fill(nonZero, 0, words, -1);
            nonZero[words - 1] = -1L >>> -count;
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
        ValueCoding coding = ValueCoding.encode(bits, nonZeros, codes);
        PackedCodes.write(codes, nonZeros, coding.bias(), packed, out);
        return coding.ordinal() << FrameEncoder.CODING_SHIFT;
    }

    private boolean hasZero(int count) {
        int[] numbers = bits;
        if (numbers[0] == 0) {
            return true;
        }
        int all = -1;
        for (int i = 0; i < count; i++) {
            all &= numbers[i] | -numbers[i];
        }
        return all >= 0;
    }

    /** Moves one word's non-zero numbers up to those before them, and returns their bitmap. */
    private long dropZeros(int from, int to) {
        int[] numbers = bits;
        if (numbers[from] == 0 && Arrays.equals(numbers, from, to, ZEROS, 0, to - from)) {
            return 0;
        }
        int kept = nonZeros;
        long reversed = 0;
        for (int i = from; i < to; i++) {
            int number = numbers[i];
            int isKept = (number | -number) >>> 31;
            numbers[kept] = number;
            kept += isKept;
            reversed = 2 * reversed + isKept;
        }
        nonZeros = kept;
        return Long.reverse(reversed) >>> from - to;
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
