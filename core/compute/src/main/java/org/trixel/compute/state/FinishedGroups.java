package org.trixel.compute.state;

import static com.google.common.base.Preconditions.checkState;
import static org.trixel.compute.state.GroupTable.PAGE;

import java.util.Arrays;
import org.trixel.compute.wire.WireReader;
import org.trixel.compute.wire.WireWriter;

/**
 * The final values of the groups of a dense chunk that holders have finished, as a merger keeps them. One thread may add
 * to them while others read groups that will get no more.
 *
 * <p>In a partial they are the number of pages; a column of those pages; a column with a bit for each of a page's groups;
 * and then each entry. That is a column of words with a bit for each value that is not +0, the least of those values'
 * bits, and a column of their distances from it.
 */
public final class FinishedGroups {
    private final long[] keys;
    private final double[] empty;
    private final double[][] values;

    /** @param empty each entry's value in a group without cells, which all others have */
    public FinishedGroups(int groups, double[] empty) {
        this.empty = empty;
        keys = new long[Math.ceilDiv(groups, Long.SIZE)];
        values = new double[empty.length][groups];
        for (int entry = 0; entry < empty.length; entry++) {
            if (empty[entry] != 0) {
                Arrays.fill(values[entry], empty[entry]);
            }
        }
    }

    /**
     * @param finished a bit for each group index of a paged table
     * @param values by entry, for those groups in order. They are spoilt.
     */
    public static void write(GroupTable groups, long[] finished, double[][] values, WireWriter out) {
        long[] pages = out.column(groups.size() / PAGE);
        long[] masks = new long[groups.size() / PAGE];
        int count = 0;
        for (int first = 0; first < groups.size(); first += PAGE) {
            pages[count] = groups.key(first) / PAGE;
            masks[count] = Bitmaps.pageAt(finished, first);
            count += (int) (-masks[count] >>> 63);
        }
        out.writeUnsigned(count);
        out.writeColumn(count);
        System.arraycopy(masks, 0, out.column(count), 0, count);
        out.writeColumn(count);
        for (double[] entry : values) {
            write(entry, out);
        }
    }

    private static void write(double[] values, WireWriter out) {
        long[] nonZero = out.column(Math.ceilDiv(values.length, Long.SIZE));
        int count = 0;
        for (int first = 0; first < values.length; first += Long.SIZE) {
            long word = 0;
            for (int i = first, end = Math.min(values.length, first + Long.SIZE); i < end; i++) {
                long bits = Double.doubleToRawLongBits(values[i]);
                long isNonZero = (bits | -bits) >>> 63;
                word |= isNonZero << i;
                values[count] = values[i];
                count += (int) isNonZero;
            }
            nonZero[first / Long.SIZE] = word;
        }
        out.writeColumn(Math.ceilDiv(values.length, Long.SIZE));
        long least = Long.MAX_VALUE;
        for (int i = 0; i < count; i++) {
            least = Math.min(least, Double.doubleToRawLongBits(values[i]));
        }
        long[] distances = out.column(count);
        for (int i = 0; i < count; i++) {
            distances[i] = Double.doubleToRawLongBits(values[i]) - least;
        }
        out.writeUnsigned(least);
        out.writeColumn(count);
    }

    /** Returns the keys that it has read. */
    public int[] read(WireReader in) {
        int[] found = readKeys(in);
        for (int index = 0; index < values.length; index++) {
            double[] entry = values[index];
            long[] nonZero =
                    in.readColumn(Math.ceilDiv(found.length, Long.SIZE)).clone();
            in.require(found.length % Long.SIZE == 0 || nonZero[nonZero.length - 1] >>> found.length == 0);
            long least = in.readUnsigned();
            long[] distances = in.readColumn(Bitmaps.count(nonZero));
            for (int i = empty[index] == 0 ? found.length : 0; i < found.length; i++) {
                entry[found[i]] = 0;
            }
            for (int word = 0, next = 0; word < nonZero.length; word++) {
                for (long left = nonZero[word]; left != 0; left &= left - 1) {
                    entry[found[word * Long.SIZE + Long.numberOfTrailingZeros(left)]] =
                            Double.longBitsToDouble(least + distances[next++]);
                }
            }
        }
        return found;
    }

    private int[] readKeys(WireReader in) {
        long[] pages = in.readColumn(in.readLength()).clone();
        long[] masks = in.readColumn(pages.length);
        int[] found = new int[Bitmaps.count(masks)];
        for (int i = 0, next = 0; i < pages.length; i++) {
            long first = pages[i] * PAGE;
            in.require(pages[i] >>> Integer.SIZE == 0 && masks[i] >>> PAGE == 0 && masks[i] != 0);
            in.require(first + Long.SIZE - Long.numberOfLeadingZeros(masks[i]) <= values[0].length);
            checkState((Bitmaps.pageAt(keys, (int) first) & masks[i]) == 0, "A group was finished twice");
            keys[(int) first / Long.SIZE] |= masks[i] << first;
            for (long left = masks[i]; left != 0; left &= left - 1) {
                found[next++] = (int) first + Long.numberOfTrailingZeros(left);
            }
        }
        return found;
    }

    public boolean has(int key) {
        return (keys[key / Long.SIZE] >>> key & 1) != 0;
    }

    /** By entry. */
    public double[][] copyOfRange(int from, int to) {
        return Arrays.stream(values)
                .map(entry -> Arrays.copyOfRange(entry, from, to))
                .toArray(double[][]::new);
    }
}
