package org.trixel.compute.eval;

import org.trixel.piece.GridPatch;
import org.trixel.piece.codec.bitmap.BitStreams;

/**
 * Operations on <i>row bitmaps</i>, the sets of cells that the fast scanners work with. A row bitmap has a 64-bit word
 * for each of the 32 rows of a patch's rectangle, and a bit for each column. A cell's <i>place</i> is its row times 64
 * plus its column, and its <i>rank</i> in a bitmap is the number of cells before it there.
 */
public final class RowBitmaps {
    /** Lists are written a few entries at a time, since a row's count is too random to branch on. */
    private static final int STRIDE = 4;

    /** The length of an array for {@link #listPlaces} or {@link #listRanks}. */
    public static final int LIST_LENGTH = GridPatch.MAX_CELLS + STRIDE;

    /** Binary digits of a count up to 32. */
    public static final int DIGITS = 6;

    private RowBitmaps() {}

    public static boolean isEmpty(long[] cells) {
        return RowLoops.best().isEmpty(cells);
    }

    public static int count(long[] cells) {
        return BitStreams.count(cells);
    }

    /** Writes the cells that two bitmaps share, and returns how many there are. */
    public static int intersect(long[] left, long[] right, long[] both) {
        return RowLoops.best().intersect(left, right, both);
    }

    /**
     * Writes those of some cells that are in a bitmap that starts at index {@code at}. Returns whether there are any.
     */
    public static boolean select(long[] cells, long[] allowed, int at, long[] selected) {
        return RowLoops.best().select(cells, allowed, at, selected);
    }

    public static void addAll(long[] more, long[] cells) {
        RowLoops.best().addAll(more, cells, 0);
    }

    /** Writes those of some cells that are in neither of two other bitmaps, from index {@code at} on. */
    public static void subtract(long[] cells, long[] first, long[] second, long[] rest, int at) {
        RowLoops.best().subtract(cells, first, second, rest, at);
    }

    /**
     * Counts in how many of some bitmaps, which lie one after the other, each cell is. Writes a bitmap for each of the
     * {@link #DIGITS}, lowest first.
     *
     * @param count a multiple of four, up to 32
     */
    public static void addUp(long[] bitmaps, int count, long[] digits) {
        RowLoops.best().addUp(bitmaps, count, digits);
    }

    /** Writes the places of the cells, ascending, from index {@code at} on. */
    public static void listPlaces(long[] cells, int[] places, int at) {
        for (int rows = rowsWithCells(cells); rows != 0; rows &= rows - 1) {
            int row = Integer.numberOfTrailingZeros(rows);
            at = list(cells[row], row * GridPatch.COLUMNS, places, at);
        }
    }

    /** Writes the ranks that some cells have in a bitmap that holds them all. */
    public static void listRanks(long[] cells, long[] among, int[] ranks) {
        long word = 0;
        int first = 0;
        int at = 0;
        // Ranks lie closer together than places, so the rows are joined into whole words first.
        for (int row = 0, rank = 0; row < GridPatch.ROWS; row++) {
            long bits = Long.compress(cells[row], among[row]);
            int next = rank + Long.bitCount(among[row]);
            word |= bits << rank;
            if (next >= first + Long.SIZE) {
                at = list(word, first, ranks, at);
                word = bits >>> 1 >>> ~rank;
                first += Long.SIZE;
            }
            rank = next;
        }
        list(word, first, ranks, at);
    }

    /** A bit for each row. */
    public static int rowsWithCells(long[] cells) {
        int rows = 0;
        for (int row = GridPatch.ROWS - 1; row >= 0; row--) {
            rows = rows << 1 | (int) ((cells[row] | -cells[row]) >>> 63);
        }
        return rows;
    }

    private static int list(long bits, int first, int[] list, int at) {
        int end = at + Long.bitCount(bits);
        for (; bits != 0; at += STRIDE) {
            list[at] = first + Long.numberOfTrailingZeros(bits);
            bits &= bits - 1;
            list[at + 1] = first + Long.numberOfTrailingZeros(bits);
            bits &= bits - 1;
            list[at + 2] = first + Long.numberOfTrailingZeros(bits);
            bits &= bits - 1;
            list[at + 3] = first + Long.numberOfTrailingZeros(bits);
            bits &= bits - 1;
        }
        return end;
    }
}
