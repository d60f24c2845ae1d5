package org.trixel.ingest.slab;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import org.trixel.piece.codec.value.WholeNumbers;
import org.trixel.protocol.v1.Slab;

/**
 * A {@link Slab.CompactLayer} that has been checked, and gives its float32. Anything wrong with it is
 * reported as an {@link IllegalArgumentException}. Not thread-safe.
 */
final class CompactLayer {
    /** Codes are widened so many at a time, which stay in the processor's cache. */
    private static final int RUN = 2048;

    private static final int NO_CODE = -1;

    private final ByteBuffer numbers;
    private final int codeBytes;
    private final int base;
    private final int missingCode;
    private final float background;

    /** A bit for each cell that has a number; empty if all have. */
    private final long[] words;

    private final short[] shorts;
    private final byte[] bytes;
    private int nextCell;
    private int nextNumber;

    CompactLayer(Slab.CompactLayer layer, int cells, boolean isCompressed) {
        codeBytes = layer.getCodeBytes();
        base = layer.getBase();
        missingCode = layer.hasMissingCode() ? layer.getMissingCode() : NO_CODE;
        background = Float.intBitsToFloat(layer.getBackgroundBits());
        checkArgument(codeBytes >= 0 && codeBytes <= Short.BYTES, "a layer has codes of %s bytes", codeBytes);
        checkArgument(Math.abs((long) base) <= WholeNumbers.MAX_MAGNITUDE, "a layer has the base %s", base);
        checkArgument(
                !layer.hasMissingCode() || (codeBytes > 0 && missingCode >>> Byte.SIZE * codeBytes == 0),
                "a layer's missing_code is none of its codes");
        checkArgument(
                layer.hasBackgroundBits()
                        || (layer.getListedWords().isEmpty() && layer.getWords().isEmpty()),
                "a layer has a bitmap, but no background");
        words = layer.hasBackgroundBits() ? bitmapOf(layer, cells) : new long[0];
        int count = words.length == 0
                ? cells
                : Arrays.stream(words).mapToInt(Long::bitCount).sum();
        numbers =
                SlabArrays.decode(layer.getNumbers(), count * (codeBytes == 0 ? Float.BYTES : codeBytes), isCompressed);
        shorts = new short[codeBytes == Short.BYTES ? Math.min(RUN, count) : 0];
        bytes = new byte[codeBytes == Byte.BYTES ? Math.min(RUN, count) : 0];
    }

    /** Copies cells into a band, from its cell {@code at} on. It is quickest from front to back. */
    void copy(int firstCell, float[] band, int at, int cells) {
        if (words.length == 0) {
            nextNumber = firstCell;
            takeNumbers(band, at, cells);
            return;
        }
        if (firstCell != nextCell) {
            nextCell = firstCell;
            nextNumber = countNumbers(0, firstCell);
        }
        float[] run = new float[Math.min(RUN, cells)];
        for (int first = 0; first < cells; first += RUN) {
            scatter(run, band, at + first, Math.min(RUN, cells - first));
        }
    }

    private void scatter(float[] run, float[] band, int at, int cells) {
        int count = countNumbers(nextCell, cells);
        takeNumbers(run, 0, count);
        Arrays.fill(band, at, at + cells, background);
        for (int first = 0, next = 0; next < count; first += Long.SIZE) {
            for (long left = bitsFrom(nextCell + first, cells - first); left != 0; left &= left - 1) {
                band[at + first + Long.numberOfTrailingZeros(left)] = run[next++];
            }
        }
        nextCell += cells;
    }

    private int countNumbers(int firstCell, int cells) {
        int count = 0;
        for (int first = 0; first < cells; first += Long.SIZE) {
            count += Long.bitCount(bitsFrom(firstCell + first, cells - first));
        }
        return count;
    }

    /** The bits of the next 64 cells, or of fewer. */
    private long bitsFrom(int cell, int maxCells) {
        long bits = words[cell >> 6] >>> cell | words[(cell >> 6) + 1] << 1 << ~cell;
        return maxCells < Long.SIZE ? bits & (1L << maxCells) - 1 : bits;
    }

    private void takeNumbers(float[] into, int at, int count) {
        if (codeBytes == 0) {
            numbers.asFloatBuffer().get(nextNumber, into, at, count);
            nextNumber += count;
            return;
        }
        for (int first = 0; first < count; first += RUN) {
            int length = Math.min(RUN, count - first);
            if (codeBytes == Short.BYTES) {
                numbers.asShortBuffer().get(nextNumber, shorts, 0, length);
                widen(shorts, length, base, into, at + first);
            } else {
                numbers.get(nextNumber, bytes, 0, length);
                widen(bytes, length, base, into, at + first);
            }
            nextNumber += length;
        }
        if (missingCode != NO_CODE) {
            blank((float) (base + missingCode), into, at, at + count);
        }
    }

    private static void widen(short[] codes, int count, int base, float[] into, int at) {
        for (int i = 0; i < count; i++) {
            into[at + i] = (float) ((codes[i] & 0xFFFF) + base);
        }
    }

    private static void widen(byte[] codes, int count, int base, float[] into, int at) {
        for (int i = 0; i < count; i++) {
            into[at + i] = (float) ((codes[i] & 0xFF) + base);
        }
    }

    private static void blank(float missing, float[] values, int from, int to) {
        for (int i = from; i < to; i++) {
            if (values[i] == missing) {
                values[i] = Float.NaN;
            }
        }
    }

    /** With a spare word at the end, so that any 64 bits can be read from two. */
    private static long[] bitmapOf(Slab.CompactLayer layer, int cells) {
        int count = Math.ceilDiv(cells, Long.SIZE);
        LongBuffer listed = SlabArrays.decode(
                        layer.getListedWords(), Math.ceilDiv(count, Long.SIZE) * Long.BYTES, false)
                .asLongBuffer();
        LongBuffer given = SlabArrays.decode(layer.getWords(), layer.getWords().size() / Long.BYTES * Long.BYTES, false)
                .asLongBuffer();
        long[] words = new long[count + 1];
        for (int first = 0; listed.hasRemaining(); first += Long.SIZE) {
            for (long left = listed.get(); left != 0; left &= left - 1) {
                int word = first + Long.numberOfTrailingZeros(left);
                checkArgument(word < count && given.hasRemaining(), "a layer lists a word that it does not have");
                words[word] = given.get();
            }
        }
        checkArgument(
                !given.hasRemaining() && words[count - 1] >>> 1 >>> cells - 1 == 0,
                "a layer's bitmap has more than its cells");
        return words;
    }
}
