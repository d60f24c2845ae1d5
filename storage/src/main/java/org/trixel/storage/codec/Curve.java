package org.trixel.storage.codec;

import java.util.Arrays;

/**
 * One or two columns of numbers that are mostly smooth: along a scan line or a row of a projected grid, the next number
 * is very nearly where the last three point. Their third differences are stored in a few bits each. Where they do not
 * fit, as at the start of a line, there is a <i>break</i>: a jump in the number, in its stride and in its bend.
 *
 * <p>So a column is decoded in one loop that has no branch, however short its lines are. Two columns go through that loop
 * together, as the halves of a long.
 */
public final class Curve {
    /** So that the codes of two columns fit in one loaded word. */
    private static final int WIDEST = 28;

    /** About what it costs if a difference does not fit, which often shares its break with others. */
    private static final int BITS_OF_A_MISFIT = 28;

    /** The differences that a break stands for. */
    private static final int BREAK_LENGTH = 3;

    private Curve() {}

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
        for (int width = 0, misfits = differences.length; width <= WIDEST; width++) {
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

    /** Takes the jumps out of the differences, which leaves zeros. {@link #addJumps} is the reverse. */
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
            Bytes.putLong(out.array(), at, word);
            used += width;
            at += used >>> 3;
            word >>>= used & ~7;
            used &= 7;
        }
    }

    private static long biasOf(int width) {
        return 1L << width >> 1;
    }

    /** Reads one column. The reader must be that of a {@link Block}, and the array have {@link #roomFor} the count. */
    public static void read(ByteReader in, int count, long origin, long[] column) {
        readDifferences(in, count, 1, column);
        long number = origin;
        long stride = 0;
        long bend = 0;
        for (int i = 0; i < count; i++) {
            bend += column[i];
            stride += bend;
            number += stride;
            column[i] = number;
        }
    }

    /** Likewise for two columns, whose numbers were not negative. Each has its origin added. */
    public static void read(
            ByteReader in, int count, int firstOrigin, int[] first, int secondOrigin, int[] second, long[] scratch) {
        readDifferences(in, count, 2, scratch);
        long numbers = (long) secondOrigin << Integer.SIZE;
        long strides = 0;
        long bends = 0;
        for (int i = 0; i < count; i++) {
            bends += scratch[i];
            strides += bends;
            numbers += strides;
            first[i] = (int) numbers + firstOrigin;
            second[i] = (int) (numbers >> Integer.SIZE);
        }
    }

    /** Differences are decoded four at a time, and a break may reach past the last. */
    public static int roomFor(int count) {
        return count + BREAK_LENGTH;
    }

    private static void readDifferences(ByteReader in, int count, int columns, long[] differences) {
        int lowWidth = in.readBetween(0, WIDEST);
        int highWidth = columns > 1 ? in.readBetween(0, WIDEST) : 0;
        int breaks = in.readBetween(0, count);
        PackedCodes[] lists = new PackedCodes[breaks == 0 ? 0 : 1 + BREAK_LENGTH * columns];
        for (int list = 0; list < lists.length; list++) {
            lists[list] = PackedCodes.read(in, breaks);
        }
        int start = in.skip(Math.ceilDiv(count * (lowWidth + highWidth), Byte.SIZE));
        in.expectEnd();
        unpack(in.array(), start, count, lowWidth, highWidth, differences);
        if (breaks > 0) {
            addJumps(lists, breaks, count, differences);
        }
    }

    private static void unpack(byte[] bytes, int start, int count, int lowWidth, int highWidth, long[] differences) {
        int width = lowWidth + highWidth;
        long lanes = (1L << lowWidth) - 1 | (1L << highWidth) - 1 << Integer.SIZE;
        long biases = biasOf(lowWidth) | biasOf(highWidth) << Integer.SIZE;
        int atOnce = 2 * width <= WIDEST ? 4 : 1;
        for (int i = 0; atOnce == 4 && i < count; i += 4) {
            long word = Bytes.longAt(bytes, start + (i * width >>> 3)) >>> (i * width & 7);
            differences[i] = Long.expand(word, lanes) - biases;
            differences[i + 1] = Long.expand(word >>> width, lanes) - biases;
            differences[i + 2] = Long.expand(word >>> 2 * width, lanes) - biases;
            differences[i + 3] = Long.expand(word >>> 3 * width, lanes) - biases;
        }
        for (int i = 0; atOnce == 1 && i < count; i++) {
            long word = Bytes.longAt(bytes, start + (i * width >>> 3)) >>> (i * width & 7);
            differences[i] = Long.expand(word, lanes) - biases;
        }
    }

    private static void addJumps(PackedCodes[] lists, int breaks, int count, long[] differences) {
        boolean hasTwo = lists.length > 1 + BREAK_LENGTH;
        long place = 0;
        for (int i = 0; i < breaks; i++) {
            place += lists[0].get(i);
            Damage.check(place >= 0 && place < count, "positions break outside their patch");
            long number = lists[1].get(i) + (hasTwo ? lists[4].get(i) << Integer.SIZE : 0);
            long stride = lists[2].get(i) + (hasTwo ? lists[5].get(i) << Integer.SIZE : 0);
            long bend = lists[3].get(i) + (hasTwo ? lists[6].get(i) << Integer.SIZE : 0);
            differences[(int) place] = number;
            differences[(int) place + 1] = stride - 2 * number;
            differences[(int) place + 2] = bend + number - stride;
        }
    }
}
