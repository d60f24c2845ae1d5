package org.trixel.compute.stencil;

import static org.trixel.compute.stencil.StripSource.STRIPS;
import static org.trixel.compute.stencil.StripSource.STRIP_WIDTH;

import java.util.Arrays;
import org.trixel.piece.GridPatch;

/**
 * Exact sums of values that lie as {@link StripSource}s write them, in a <i>bin</i> for each column of each band of rows. The strips of
 * one column come together, so their sums stay in registers.
 *
 * <p>A value below the <i>ceiling</i> is split into a multiple of 2^-37 of that, and a remainder, which must be a multiple of 2^-75 of
 * it. Then {@link #MAX_TERMS} of either part need at most 53 bits. Any other value is a <i>stray</i>, which the caller must add.
 */
public final class StripBins {
    public static final int BYTES = 2 * Double.BYTES * GridPatch.MAX_CELLS;
    /** Adding this multiple of the ceiling, and taking it away again, gives the high part. */
    static final double SPLITTER = 0x1.8p15;
    /** Doing so with this one leaves the remainder of all but a stray as it was. */
    static final double FINE_SPLITTER = 0x1.8p-23;

    private static final int MAX_TERMS = 1 << 16;
    /** Keeps the splitters and the sums well within the range of doubles. */
    private static final int MAX_EXPONENT = 400;

    /** By place in the first row of each band. */
    public final double[] highs = new double[GridPatch.MAX_CELLS];

    public final double[] lows = new double[GridPatch.MAX_CELLS];
    /** The row bitmap of the last step's. */
    final long[] strays = new long[GridPatch.ROWS];

    double ceiling = 1;
    private int terms;

    /** A bit for each row in which a strip has any of some cells. */
    public static int rowsWithCells(long[] cells, int strip) {
        return BoxLoops.best().rowsMeeting(cells, cells, BoxLoops.columnsOf(strip));
    }

    public boolean isFull() {
        return terms + GridPatch.MAX_CELLS > MAX_TERMS;
    }

    /**
     * Adds the values of some cells, and clears the cells that it has not taken: the strays, and those that are missing. Returns whether
     * there are strays.
     *
     * @param rows for each strip, those that have values
     * @param firstPlaces for each row, the first place of its band
     */
    public boolean add(double[] values, int[] rows, int[] firstPlaces, long[] cells) {
        long any = 0;
        for (int strip = 0, at = 0; strip < STRIPS; at += STRIP_WIDTH * Integer.bitCount(rows[strip++])) {
            if (rows[strip] != 0) {
                any |= BoxLoops.best().addUp(values, at, strip * STRIP_WIDTH, rows[strip], firstPlaces, cells, this);
                terms += STRIP_WIDTH * Integer.bitCount(rows[strip]);
            }
        }
        return any != 0;
    }

    /** Lists the strays of what was last added, and returns how many there are. */
    public int takeStrays(double[] values, int[] rows, int[] places, double[] found) {
        int count = 0;
        for (int strip = 0, at = 0; strip < STRIPS; strip++) {
            for (int left = rows[strip]; left != 0; left &= left - 1, at += STRIP_WIDTH) {
                int row = Integer.numberOfTrailingZeros(left);
                for (long bits = strays[row] & BoxLoops.columnsOf(strip); bits != 0; bits &= bits - 1) {
                    places[count] = row * GridPatch.COLUMNS + Long.numberOfTrailingZeros(bits);
                    found[count++] = values[at + Long.numberOfTrailingZeros(bits) % STRIP_WIDTH];
                }
            }
        }
        Arrays.fill(strays, 0);
        return count;
    }

    /** One with room for values that are a few times as large as some strays; or the present one, if only few lie below that. */
    public double ceilingFor(double[] strays, int count, boolean areMany) {
        int largest = -MAX_EXPONENT;
        for (int i = 0; i < count; i++) {
            int exponent = Math.getExponent(strays[i]);
            largest = Math.max(largest, exponent > MAX_EXPONENT ? largest : exponent);
        }
        return areMany || largest >= Math.getExponent(ceiling) ? Math.scalb(1.0, largest + 3) : ceiling;
    }

    public double ceiling() {
        return ceiling;
    }

    /** To be called once the caller has emptied all bins. */
    public void restart(double nextCeiling) {
        ceiling = nextCeiling;
        terms = 0;
    }
}
