package org.trixel.piece.codec.position;

import java.util.Arrays;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.LittleEndian;
import org.trixel.piece.codec.value.PackedCodes;

/**
 * Third-order delta encoding for the positions, times and indexes of points. A <i>curve</i> is one or two columns of
 * numbers that are mostly smooth: along a scan line or a row of a projected grid, the last three numbers very nearly
 * predict the next. So their third differences are bit-packed, in a few bits each. Where a difference does not fit, as
 * at the start of a line, there is a <i>break</i>, stored apart: a jump in the number, in its stride (first difference)
 * and in its bend (second difference).
 *
 * <p>So {@link CurveReader} decodes a column in loops that have no branch, however short its lines are.
 */
public final class CurveWriter {
    /** So that the codes of two columns fit in one loaded word. */
    static final int MAX_WIDTH = 28;

    /** About what it costs if a difference does not fit, which often shares its break with others. */
    private static final int BITS_OF_A_MISFIT = 28;

    /** The differences that a break stands for. */
    static final int BREAK_LENGTH = 3;

    private CurveWriter() {}

    /** The columns, which must be equally long, are overwritten. */
    public static void write(ByteWriter out, long[]... columns) {
        int[] widths = new int[columns.length];
        for (int column = 0; column < columns.length; column++) {
            differentiate(columns[column]);
            widths[column] = cheapestWidth(columns[column]);
            out.writeByte(widths[column]);
        }
        int[] breaks = findBreaks(columns, widths);
        out.writeVarint(breaks.length);
        if (breaks.length > 0) {
            long[] gaps = new long[breaks.length];
            Arrays.setAll(gaps, i -> breaks[i] - (i == 0 ? 0 : breaks[i - 1]));
            PackedCodes.write(gaps, gaps.length, out);
            for (long[] column : columns) {
                writeJumps(column, breaks, out);
            }
        }
        writeCodes(columns, widths, out);
    }

    private static void differentiate(long[] column) {
        long number = 0;
        long stride = 0;
        long bend = 0;
        for (int i = 0; i < column.length; i++) {
            long nextStride = column[i] - number;
            long nextBend = nextStride - stride;
            number = column[i];
            column[i] = nextBend - bend;
            stride = nextStride;
            bend = nextBend;
        }
    }

    private static int bitsOf(long difference) {
        return Long.SIZE - Long.numberOfLeadingZeros(difference << 1 ^ difference >> 63);
    }

    private static int cheapestWidth(long[] differences) {
        int[] needing = new int[Long.SIZE + 1];
        for (long difference : differences) {
            needing[bitsOf(difference)]++;
        }
        int cheapest = 0;
        int leastCost = Integer.MAX_VALUE;
        for (int width = 0, misfits = differences.length; width <= MAX_WIDTH; width++) {
            misfits -= needing[width];
            int cost = width * differences.length + BITS_OF_A_MISFIT * misfits;
            if (cost < leastCost) {
                cheapest = width;
                leastCost = cost;
            }
        }
        return cheapest;
    }

    private static int[] findBreaks(long[][] columns, int[] widths) {
        long[] first = columns[0];
        long[] last = columns[columns.length - 1];
        int[] breaks = new int[Math.ceilDiv(first.length, BREAK_LENGTH)];
        int count = 0;
        for (int i = 0; i < first.length; i++) {
            if (bitsOf(first[i]) > widths[0] || bitsOf(last[i]) > widths[columns.length - 1]) {
                breaks[count++] = i;
                i += BREAK_LENGTH - 1;
            }
        }
        return Arrays.copyOf(breaks, count);
    }

    /** Takes the jumps out of the differences, which leaves zeros. */
    private static void writeJumps(long[] differences, int[] breaks, ByteWriter out) {
        long[][] jumps = new long[BREAK_LENGTH][breaks.length];
        for (int i = 0; i < breaks.length; i++) {
            int at = breaks[i];
            int end = Math.min(at + BREAK_LENGTH, differences.length);
            jumps[0][i] = differences[at];
            jumps[1][i] = at + 1 < end ? differences[at + 1] + 2 * jumps[0][i] : 0;
            jumps[2][i] = at + 2 < end ? differences[at + 2] - jumps[0][i] + jumps[1][i] : 0;
            Arrays.fill(differences, at, end, 0);
        }
        for (long[] some : jumps) {
            PackedCodes.write(some, some.length, out);
        }
    }

    private static void writeCodes(long[][] columns, int[] widths, ByteWriter out) {
        long[] low = columns[0];
        long[] high = columns[columns.length - 1];
        int lowWidth = widths[0];
        int highWidth = columns.length > 1 ? widths[1] : 0;
        int width = lowWidth + highWidth;
        int at = out.claim(Math.ceilDiv(low.length * width, Byte.SIZE));
        long word = 0;
        for (int i = 0, used = 0; width > 0 && i < low.length; i++) {
            long highCode = high[i] + biasOf(highWidth) & (1L << highWidth) - 1;
            word |= (low[i] + biasOf(lowWidth) | highCode << lowWidth) << used;
            LittleEndian.putLong(out.array(), at, word);
            used += width;
            at += used >>> 3;
            word >>>= used & ~7;
            used &= 7;
        }
    }

    static long biasOf(int width) {
        return 1L << width >> 1;
    }
}
