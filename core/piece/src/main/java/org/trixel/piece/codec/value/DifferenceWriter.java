package org.trixel.piece.codec.value;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.LittleEndian;
import org.trixel.piece.codec.bitmap.BitStreams;
import org.trixel.piece.codec.bitmap.CellMask;

/** Writes the {@link Differences} of whole numbers. All arithmetic wraps round in 32 bits. Not thread-safe. */
final class DifferenceWriter {
    private final int[] above = new int[Long.SIZE];
    private final int[] errors = new int[CellMask.MAX_CELLS + Long.SIZE];
    private final int[] widths = new int[Differences.MAX_GROUPS];

    /** @param numbers one for each of the cells, in order */
    void write(int[] numbers, long[] cells, boolean usesRowAbove, @Nullable Quantiser quantiser, ByteWriter out) {
        int count = BitStreams.count(cells);
        if (usesRowAbove) {
            findErrorsFromAbove(numbers, cells);
        } else {
            for (int rank = 1; rank < count; rank++) {
                errors[rank] = numbers[rank] - numbers[rank - 1];
            }
        }
        errors[0] = 0;
        Arrays.fill(errors, count, count + Differences.GROUP, 0);
        int groups = Math.ceilDiv(count, Differences.GROUP);
        int widest = findWidths(groups);
        out.writeByte(
                (usesRowAbove ? Differences.USES_ROW_ABOVE : 0) | (quantiser == null ? 0 : Differences.IS_STEPPED));
        if (quantiser != null) {
            quantiser.write(out);
        }
        out.writeByte(widest);
        out.writeSigned(numbers[0]);
        int pair = 0;
        for (int group = 0; group < groups; group++) {
            int nibble = widths[group] == 0
                    ? Differences.NO_ERRORS
                    : Math.min(Differences.NO_ERRORS - 1, widest - widths[group]);
            widths[group] = Differences.widthOf(widest, nibble);
            pair |= nibble << group % 2 * 4;
            if (group % 2 == 1 || group == groups - 1) {
                out.writeByte(pair);
                pair = 0;
            }
        }
        for (int first = 0; first < count; first += Differences.GROUP) {
            pack(first, Math.min(Differences.GROUP, count - first), widths[first / Differences.GROUP], out);
        }
    }

    private void findErrorsFromAbove(int[] numbers, long[] cells) {
        Arrays.fill(above, numbers[0]);
        int firstRise = 0;
        int rank = 0;
        for (long row : cells) {
            if (row != 0) {
                int rise = numbers[rank] - above[Long.numberOfTrailingZeros(row)];
                int error = rise - firstRise;
                firstRise = rise;
                findErrorsOfRow(numbers, rank, row, rise);
                errors[rank] = error;
                rank += Long.bitCount(row);
            }
        }
    }

    private void findErrorsOfRow(int[] numbers, int rank, long row, int firstRise) {
        int rise = firstRise;
        if (row == -1) {
            for (int column = 0; column < Long.SIZE; column++) {
                int next = numbers[rank + column] - above[column];
                errors[rank + column] = next - rise;
                rise = next;
            }
            System.arraycopy(numbers, rank, above, 0, Long.SIZE);
            return;
        }
        for (int column = 0; column < Long.SIZE; column++) {
            if ((row >>> column & 1) != 0) {
                int next = numbers[rank] - above[column];
                errors[rank++] = next - rise;
                rise = next;
            }
            above[column] += rise;
        }
    }

    /** In two's complement. Returns the widest. */
    private int findWidths(int groups) {
        int widest = 0;
        for (int group = 0; group < groups; group++) {
            int bits = 0;
            for (int place = 0; place < Differences.GROUP; place++) {
                int error = errors[group * Differences.GROUP + place];
                bits |= error << 1 ^ error >> 31;
            }
            widths[group] = Integer.SIZE - Integer.numberOfLeadingZeros(bits);
            widest = Math.max(widest, widths[group]);
        }
        return widest;
    }

    private void pack(int first, int size, int width, ByteWriter out) {
        int at = out.claim(Math.ceilDiv(size * width, Byte.SIZE));
        byte[] bytes = out.array();
        long mask = (1L << width) - 1;
        long word = 0;
        int used = 0;
        for (int error = first; error < first + size; error++) {
            word |= (errors[error] & mask) << used;
            LittleEndian.putLong(bytes, at, word);
            used += width;
            at += used >> 3;
            word >>>= used & -Byte.SIZE;
            used &= 7;
        }
    }
}
