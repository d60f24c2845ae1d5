package org.trixel.compute.grid;

import java.util.Arrays;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.piece.GridPatch;

/**
 * Bit-sliced counters: counts the cells of each of the {@link CellClasses} in a series of row bitmaps. The bitmaps are
 * added 64 columns at once, into a word for each binary digit, first over the steps and then over the rows of a band.
 * Only those few words then need a population count for each class.
 */
final class ClassCounts {
    private static final int MAX_BITMAPS = GridPatch.MAX_STEPS;

    private final long[] bitmaps = new long[MAX_BITMAPS * GridPatch.ROWS];
    private final long[] cellDigits = new long[RowBitmaps.DIGITS * GridPatch.ROWS];
    private final long[] carries = new long[2 * GridPatch.ROWS];
    private final long[] digits = new long[Integer.SIZE];
    private int size;

    boolean isEmpty() {
        return size == 0;
    }

    boolean isFull() {
        return size == MAX_BITMAPS;
    }

    /** Its cells must all lie in the chunk. */
    void add(long[] cells) {
        System.arraycopy(cells, 0, bitmaps, size++ * GridPatch.ROWS, GridPatch.ROWS);
    }

    /** A caller may write a bitmap here itself, from {@link #nextStart} on, and then {@link #addNext}. */
    long[] bitmaps() {
        return bitmaps;
    }

    int nextStart() {
        return size * GridPatch.ROWS;
    }

    void addNext() {
        size++;
    }

    /** Adds those of some cells that are in neither of two other bitmaps. */
    void addAllBut(long[] cells, long[] first, long[] second) {
        RowBitmaps.subtract(cells, first, second, bitmaps, size++ * GridPatch.ROWS);
    }

    /** Lists a place and the count of each class that has any cells, returns how many those are, and starts again. */
    int drain(CellClasses classes, int[] places, long[] counts) {
        int levels = Integer.SIZE - Integer.numberOfLeadingZeros(size);
        if (size > 1) {
            int padded = size + 3 & -4;
            Arrays.fill(bitmaps, size * GridPatch.ROWS, padded * GridPatch.ROWS, 0);
            RowBitmaps.addUp(bitmaps, padded, cellDigits);
        }
        int listed = 0;
        for (int row = 0, end; row < GridPatch.ROWS; row = end) {
            end = classes.endOfBand(row);
            long starts = classes.startsIn(row);
            int digitCount = starts == 0 ? 0 : addRows(size > 1 ? cellDigits : bitmaps, levels, row, end);
            for (; starts != 0; starts &= starts - 1) {
                long count = count(Long.lowestOneBit(starts & starts - 1) - Long.lowestOneBit(starts), digitCount);
                places[listed] = row * GridPatch.COLUMNS + Long.numberOfTrailingZeros(starts);
                counts[listed] = count;
                listed += (int) (-count >>> 63);
            }
        }
        size = 0;
        return listed;
    }

    private long count(long columns, int digitCount) {
        long count = 0;
        for (int digit = digitCount - 1; digit >= 0; digit--) {
            count = 2 * count + Long.bitCount(digits[digit] & columns);
        }
        return count;
    }

    /** Adds the rows of a bitmap for each of some digits. Returns how many digits it wrote. */
    private int addRows(long[] byDigit, int levels, int firstRow, int endRow) {
        int digit = 0;
        for (int words = 0; digit < levels || words > 0; words /= 2) {
            for (int row = firstRow; digit < levels && row < endRow; row++) {
                carries[words++] = byDigit[digit * GridPatch.ROWS + row];
            }
            digits[digit++] = addCarries(words);
        }
        return digit;
    }

    /** Carry-save addition: returns the lowest digit of some words' sum, and leaves half as many for the next digit. */
    private long addCarries(int words) {
        long sum = carries[words - 1] & -(words & 1);
        for (int i = 0; i < words / 2; i++) {
            long first = carries[2 * i];
            long second = carries[2 * i + 1];
            long odd = first ^ second;
            carries[i] = first & second | sum & odd;
            sum ^= odd;
        }
        return sum;
    }
}
