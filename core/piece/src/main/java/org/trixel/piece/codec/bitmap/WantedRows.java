package org.trixel.piece.codec.bitmap;

import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.ChecksummedBlock;
import org.trixel.piece.codec.LittleEndian;

/**
 * Lists the rows of some frames that have wanted non-zero cells. Most rows of a sparse frame are empty, so an
 * {@link EdgeCodedBitmap} is listed as it is decoded, and is never laid out whole. Not thread-safe.
 */
public final class WantedRows {
    /** The length of each of the three parts of {@link #rows}, with room for a vector more. */
    public static final int PART = Integer.SIZE * BitStreams.WORDS + Byte.SIZE;

    // Where a row's place holds the rank of its first non-zero cell, the index of its first sum, and its word among all
    // steps'.
    public static final int RANK = 32;
    public static final int SUM = 43;
    public static final int WORD = 54;

    private final long[] rows = new long[3 * PART];

    /** The place of each row at step 0, with rank 0. */
    private final long[] places = new long[BitStreams.WORDS];

    private final long[] nonZero = new long[BitStreams.WORDS];
    private int[] starts = {};
    private int count;

    /** First the rows' non-zero cells, then the wanted ones, and then their places. */
    public long[] rows() {
        return rows;
    }

    public int count() {
        return count;
    }

    /** @param starts for each row, the index of its first sum. The array must never change. */
    @SuppressWarnings("ReferenceEquality") // The starts never change.
    public void clear(int[] starts) {
        for (int row = 0; starts != this.starts && row < BitStreams.WORDS; row++) {
            places[row] = (long) starts[row] << SUM | (long) row << WORD;
        }
        this.starts = starts;
        count = 0;
    }

    public void keepFirst(int count) {
        this.count = count;
    }

    /**
     * Reads a frame's bitmap of non-zero cells, and returns how many it has. The reader must be that of a {@link ChecksummedBlock}.
     *
     * @param kept has the frame's bitmap of wanted cells from word {@code first} on
     */
    public int add(ByteReader in, int form, CellMask cells, long[] kept, int first) {
        if (form != BitmapCodec.EDGES) {
            BitmapCodec.read(in, form, cells, nonZero);
            long place = (long) first << WORD;
            for (int row = 0; row < BitStreams.WORDS; row++) {
                long word = nonZero[row] & cells.words()[row];
                count = append(rows, count, word, word & kept[first + row], places[row] + place);
                place += (long) Long.bitCount(word) << RANK;
            }
            return nonZerosBefore(place);
        }
        long kinds = EdgeCodedBitmap.readKinds(in, cells);
        return addEdges(in, (int) kinds, (int) (kinds >>> Integer.SIZE), cells.words(), kept, first);
    }

    private int addEdges(ByteReader in, int mixed, int full, long[] cells, long[] kept, int first) {
        byte[] bytes = in.array();
        int next = in.skip(Integer.bitCount(mixed));
        int at = in.skip(0);
        int listed = count;
        long place = (long) first << WORD;
        for (int left = mixed | full; left != 0; left &= left - 1) {
            int row = Integer.numberOfTrailingZeros(left);
            long word = cells[row];
            if ((mixed >>> row & 1) != 0) {
                int present = bytes[next++] & 0xFF;
                word &= EdgeCodedBitmap.wordOf(
                        LittleEndian.longAt(bytes, Math.min(at, bytes.length - Long.BYTES)), present);
                at += Integer.bitCount(present);
            }
            listed = append(rows, listed, word, word & kept[first + row], places[row] + place);
            place += (long) Long.bitCount(word) << RANK;
        }
        in.skip(at - in.skip(0));
        count = listed;
        return nonZerosBefore(place);
    }

    private static int append(long[] rows, int count, long nonZero, long wanted, long place) {
        rows[count] = nonZero;
        rows[PART + count] = wanted;
        rows[2 * PART + count] = place;
        return count + (int) ((wanted | -wanted) >>> 63);
    }

    /** A frame may be full, which takes one more bit than any rank. */
    private static int nonZerosBefore(long place) {
        return (int) (place >>> RANK) & 2 * CellMask.MAX_CELLS - 1;
    }
}
