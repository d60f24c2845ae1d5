package org.trixel.storage.codec;

/**
 * One column of positions, in runs along which it is smooth: along a scan line or a row of a projected grid, the next
 * number is very nearly where the last two point. A run is its first number and its first stride, both less those of
 * the run before, and then its second differences as {@link PackedCodes}. An object either writes or reads one column.
 */
public final class Curve {
    /** So that one stray number widens the codes of few others. */
    public static final int LONGEST_RUN = 64;

    private long first;
    private long stride;

    /** The array's numbers are overwritten. */
    public void write(long[] run, int length, ByteWriter out) {
        out.writeSigned(run[0] - first);
        first = run[0];
        if (length > 1) {
            out.writeSigned(run[1] - run[0] - stride);
            stride = run[1] - run[0];
        }
        if (length > 2) {
            for (int i = 0; i < length - 2; i++) {
                run[i] += run[i + 2] - 2 * run[i + 1];
            }
            PackedCodes.write(run, length - 2, out);
        }
    }

    /** The reader must be that of a {@link Block}. */
    public void read(ByteReader in, int[] column, int from, int length) {
        PackedCodes bends = readRun(in, length);
        int value = (int) first;
        int step = (int) stride;
        column[from] = value;
        for (int i = 0; i < length - 2; i++) {
            value += step;
            column[from + 1 + i] = value;
            step += (int) bends.get(i);
        }
        column[from + length - 1] = length > 1 ? value + step : value;
    }

    /** The reader must be that of a {@link Block}. */
    public void read(ByteReader in, long[] column, int from, int length) {
        PackedCodes bends = readRun(in, length);
        long value = first;
        long step = stride;
        boolean isStraight = bends.areAllEqual() && bends.base() == 0;
        for (int i = 0; i < length; i++) {
            column[from + i] = value;
            value += step;
            if (!isStraight && i < length - 2) {
                step += bends.get(i);
            }
        }
    }

    private PackedCodes readRun(ByteReader in, int length) {
        first += in.readSigned();
        if (length > 1) {
            stride += in.readSigned();
        }
        return length > 2 ? PackedCodes.read(in, length - 2) : PackedCodes.NONE;
    }
}
