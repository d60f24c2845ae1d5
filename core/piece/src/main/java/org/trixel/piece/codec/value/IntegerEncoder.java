package org.trixel.piece.codec.value;

import java.util.Arrays;
import org.trixel.model.cells.Packing;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.bitmap.BitmapCodec;

/**
 * The fast path of {@link FrameEncoder} for packed fields: whole numbers with a scale and an offset. It
 * unpacks no cell. Unpacking is monotonic, so a few numbers show which one, if any, stands for zero. The bytes
 * are the same as the general path makes. Not thread-safe.
 */
final class IntegerEncoder {
    private static final int NO_ZERO = Integer.MAX_VALUE;

    private final WholeNumbers numbers;
    private final long[] packed;
    private final long[] missing;
    private final long[] nonZero;
    private Packing packing = Packing.NONE;
    private boolean isPackingSimple = true;
    private int zero;
    private int nonZeros;

    /** @param missing and {@code nonZero} are the bitmaps that {@link #classify} fills */
    IntegerEncoder(int maxCells, long[] missing, long[] nonZero) {
        this.numbers = new WholeNumbers(maxCells);
        this.packed = new long[maxCells / 2 + 2];
        this.missing = missing;
        this.nonZero = nonZero;
    }

    /** Returns false if the numbers or their packing are not for this encoder. */
    boolean classify(float[] cells, int count, Packing ofCells) {
        if (!ofCells.equals(packing)) {
            study(ofCells);
        }
        if (!isPackingSimple || !numbers.convert(cells, 0, count)) {
            return false;
        }
        int words = BitmapCodec.words(count);
        System.arraycopy(numbers.missing(), 0, missing, 0, words);
        if (numbers.hasMissing() || (zero >= numbers.least() && zero <= numbers.greatest())) {
            nonZeros = 0;
            for (int word = 0; word < words; word++) {
                nonZero[word] = keepNonZeros(word * Long.SIZE, Math.min(count, (word + 1) * Long.SIZE), missing[word]);
            }
        } else {
            nonZeros = count;
            Arrays.fill(nonZero, 0, words, -1);
            nonZero[words - 1] = -1L >>> -count;
        }
        return true;
    }

    /** Returns the flags that describe what it wrote. */
    int writeNonZeros(ByteWriter out) {
        if (nonZeros == 0) {
            return 0;
        }
        int flags = packing.equals(Packing.NONE) ? 0 : FrameEncoder.writePacking(packing, out);
        PackedCodes.write(numbers.ints(), nonZeros, 0, packed, out);
        return flags | ValueCoding.INTEGER.ordinal() << FrameEncoder.CODING_SHIFT;
    }

    /** A packing is simple if no number overflows, and at most one gives zero. */
    private void study(Packing next) {
        packing = next;
        int limit = WholeNumbers.MAX_MAGNITUDE;
        int nearest = (int) Math.clamp(Math.rint(next.scale() == 0 ? 0 : -next.offset() / next.scale()), -limit, limit);
        double sign = Math.signum(next.scale());
        isPackingSimple = !Double.isNaN(next.unpack(-limit))
                && !Double.isNaN(next.unpack(limit))
                && sign != 0
                && (nearest == -limit || sign * next.unpack(nearest - 1) < 0)
                && (nearest == limit || sign * next.unpack(nearest + 1) > 0);
        zero = Double.doubleToRawLongBits(next.unpack(nearest)) == 0 ? nearest : NO_ZERO;
    }

    /** Moves one word's non-zero numbers up to those before them, and returns their bitmap. */
    private long keepNonZeros(int from, int to, long areMissing) {
        int[] ints = numbers.ints();
        int kept = nonZeros;
        long bitmap = 0;
        for (int i = from; i < to; i++) {
            int number = ints[i];
            int difference = number ^ zero;
            long isKept = (difference | -difference) >>> 31 & ~(areMissing >>> i);
            ints[kept] = number;
            kept += (int) isKept;
            bitmap |= isKept << i;
        }
        nonZeros = kept;
        return bitmap;
    }
}
