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

    private static final long LOWEST_BITS = 0x0101010101010101L;
    /** The counts that are kept by cell have this many digits. */
    private static final int DIGITS = 8;

    private final long[] bitmaps = new long[MAX_BITMAPS * GridPatch.ROWS];
    private final long[] cellDigits = new long[DIGITS * GridPatch.ROWS];
    private final long[] moreDigits = new long[RowBitmaps.DIGITS * GridPatch.ROWS];
    private final long[] carries = new long[2 * GridPatch.ROWS];
    private final long[] digits = new long[Integer.SIZE];
    /** How many bitmaps wait, and how many more are in the cells' digits. */
    private int size;

    private int added;

    boolean isEmpty() {
        return size + added == 0;
    }

    boolean isFull() {
        return added + size == (1 << DIGITS) - 1;
    }

    /** Its cells must all lie in the chunk. */
    void add(long[] cells) {
        System.arraycopy(cells, 0, bitmaps, nextStart(), GridPatch.ROWS);
        addNext();
    }

    /** A caller may write a bitmap here itself, from {@link #nextStart} on, and then {@link #addNext}. */
    long[] bitmaps() {
        return bitmaps;
    }

    int nextStart() {
        return size * GridPatch.ROWS;
    }

    void addNext() {
        addNext(1);
    }

    /** Lets up to 32 bitmaps be written one after the other. Returns false if they would make it full, unless it is drained first. */
    boolean makeRoomFor(int count) {
        if (added + size + count >= (1 << DIGITS) - 1) {
            return false;
        }
        if (size + count > MAX_BITMAPS) {
            addWaiting();
        }
        return true;
    }

    void addNext(int count) {
        size += count;
        if (size == MAX_BITMAPS) {
            addWaiting();
        }
    }

    private void addWaiting() {
        int padded = size + 3 & -4;
        Arrays.fill(bitmaps, size * GridPatch.ROWS, padded * GridPatch.ROWS, 0);
        RowBitmaps.addUp(bitmaps, padded, added == 0 ? cellDigits : moreDigits);
        if (added == 0) {
            Arrays.fill(cellDigits, moreDigits.length, cellDigits.length, 0);
        }
        for (int row = 0; added > 0 && row < GridPatch.ROWS; row++) {
            long carry = 0;
            for (int at = row; at < cellDigits.length; at += GridPatch.ROWS) {
                long odd = cellDigits[at] ^ (at < moreDigits.length ? moreDigits[at] : 0);
                long next = cellDigits[at] & ~odd | carry & odd;
                cellDigits[at] = odd ^ carry;
                carry = next;
            }
        }
        added += size;
        size = 0;
    }

    /** Adds those of some cells that are in neither of two other bitmaps. */
    void addAllBut(long[] cells, long[] first, long[] second) {
        RowBitmaps.subtract(cells, first, second, bitmaps, nextStart());
        addNext();
    }

    /** Lists a place and the count of each class that has any cells, returns how many those are, and starts again. */
    int drain(CellClasses classes, int[] places, long[] counts) {
        if (size == 1 && added == 0 && classes.tallestBand() < 16 && classes.widestClass() > 1) {
            return drainOnly(classes, places, counts);
        }
        // One level means a bitmap that still waits. One that was added to make room may have been overwritten.
        int levels = Math.max(added > 0 ? 2 : 0, Integer.SIZE - Integer.numberOfLeadingZeros(size + added));
        if (levels > 1 && size > 0) {
            addWaiting();
        }
        int listed = 0;
        for (int row = 0, end; row < GridPatch.ROWS; row = end) {
            end = classes.endOfBand(row);
            long starts = classes.startsIn(row);
            if (levels > 1
                    && added < 1 << RowBitmaps.DIGITS
                    && added * (end - row) < 1024
                    && classes.widestClass() > 1) {
                listed = starts == 0 ? listed : listBand(row, end, starts, places, counts, listed);
                continue;
            }
            int digitCount = starts == 0 ? 0 : addRows(levels > 1 ? cellDigits : bitmaps, levels, row, end);
            if (digitCount <= Byte.SIZE && Long.bitCount(starts) > Long.SIZE / 4 && classes.widestClass() == 1) {
                listed = listColumns(row, digitCount, places, counts, listed);
                continue;
            }
            for (; starts != 0; starts &= starts - 1) {
                long count = count(Long.lowestOneBit(starts & starts - 1) - Long.lowestOneBit(starts), digitCount);
                places[listed] = row * GridPatch.COLUMNS + Long.numberOfTrailingZeros(starts);
                counts[listed] = count;
                listed += (int) (-count >>> 63);
            }
        }
        size = 0;
        added = 0;
        return listed;
    }

    /** For cells' counts of six digits, and columns' of ten, which fit registers. So no loop has a length that varies. */
    private int listBand(int first, int end, long starts, int[] places, long[] counts, int listed) {
        long d0 = 0;
        long d1 = 0;
        long d2 = 0;
        long d3 = 0;
        long d4 = 0;
        long d5 = 0;
        long d6 = 0;
        long d7 = 0;
        long d8 = 0;
        long d9 = 0;
        for (int row = first; row < end; row++) {
            long carry = d0 & cellDigits[row];
            d0 ^= cellDigits[row];
            long odd = d1 ^ cellDigits[GridPatch.ROWS + row];
            long next = d1 & ~odd | carry & odd;
            d1 = odd ^ carry;
            odd = d2 ^ cellDigits[2 * GridPatch.ROWS + row];
            carry = d2 & ~odd | next & odd;
            d2 = odd ^ next;
            odd = d3 ^ cellDigits[3 * GridPatch.ROWS + row];
            next = d3 & ~odd | carry & odd;
            d3 = odd ^ carry;
            odd = d4 ^ cellDigits[4 * GridPatch.ROWS + row];
            carry = d4 & ~odd | next & odd;
            d4 = odd ^ next;
            odd = d5 ^ cellDigits[5 * GridPatch.ROWS + row];
            next = d5 & ~odd | carry & odd;
            d5 = odd ^ carry;
            d9 |= d8 & d7 & d6 & next;
            d8 ^= d7 & d6 & next;
            d7 ^= d6 & next;
            d6 ^= next;
        }
        for (; starts != 0; starts &= starts - 1) {
            long columns = Long.lowestOneBit(starts & starts - 1) - Long.lowestOneBit(starts);
            int count = Long.bitCount(d9 & columns);
            count = 2 * count + Long.bitCount(d8 & columns);
            count = 2 * count + Long.bitCount(d7 & columns);
            count = 2 * count + Long.bitCount(d6 & columns);
            count = 2 * count + Long.bitCount(d5 & columns);
            count = 2 * count + Long.bitCount(d4 & columns);
            count = 2 * count + Long.bitCount(d3 & columns);
            count = 2 * count + Long.bitCount(d2 & columns);
            count = 2 * count + Long.bitCount(d1 & columns);
            count = 2 * count + Long.bitCount(d0 & columns);
            places[listed] = first * GridPatch.COLUMNS + Long.numberOfTrailingZeros(starts);
            counts[listed] = count;
            listed += -count >>> 31;
        }
        return listed;
    }

    /** For classes of one column each. Depositing the digits in bytes gives eight counts at once. */
    private int listColumns(int row, int digitCount, int[] places, long[] counts, int listed) {
        for (int first = 0; first < GridPatch.COLUMNS; first += Byte.SIZE) {
            long eight = 0;
            for (int digit = 0; digit < digitCount; digit++) {
                eight |= Long.expand(digits[digit] >>> first, LOWEST_BITS << digit);
            }
            for (int column = 0; column < Byte.SIZE; column++) {
                long count = eight >>> column * Byte.SIZE & 0xFF;
                places[listed] = row * GridPatch.COLUMNS + first + column;
                counts[listed] = count;
                listed += (int) (-count >>> 63);
            }
        }
        return listed;
    }

    /** For a single bitmap, as when each step is a period, and bands whose columns' counts have four digits. */
    private int drainOnly(CellClasses classes, int[] places, long[] counts) {
        int listed = 0;
        for (int first = 0, end; first < GridPatch.ROWS; first = end) {
            end = classes.endOfBand(first);
            long ones = 0;
            long twos = 0;
            long fours = 0;
            long eights = 0;
            for (int row = first; row < end; row++) {
                long carry = ones & bitmaps[row];
                ones ^= bitmaps[row];
                eights |= fours & twos & carry;
                fours ^= twos & carry;
                twos ^= carry;
            }
            for (long starts = classes.startsIn(first); starts != 0; starts &= starts - 1) {
                long columns = Long.lowestOneBit(starts & starts - 1) - Long.lowestOneBit(starts);
                int count = Long.bitCount(ones & columns)
                        + 2 * Long.bitCount(twos & columns)
                        + 4 * Long.bitCount(fours & columns)
                        + 8 * Long.bitCount(eights & columns);
                places[listed] = first * GridPatch.COLUMNS + Long.numberOfTrailingZeros(starts);
                counts[listed] = count;
                listed += -count >>> 31;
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
