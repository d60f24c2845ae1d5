package org.trixel.compute.dense;

import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import org.trixel.piece.GridPatch;

/**
 * Lays out the accumulators of {@link NarrowTotals} and {@link StripTotals}, so that adding a value needs no lookup of
 * its group. A patch's rows are divided into <i>bands</i>, within which a cell's groups depend on its column alone.
 * There is one accumulator, a <i>bin</i>, for each column of each band. A <i>run</i> is the bins of neighbouring
 * columns that lie in the same groups, and groups are looked up once for each run.
 */
public final class RowBands {
    static final int MAX_BINS = GridPatch.MAX_CELLS;

    /** By band, the row after its last. */
    final int[] ends = new int[GridPatch.ROWS];
    /** By row, the bin of its column 0. */
    final int[] firstBins = new int[GridPatch.ROWS];
    /** By run, the place of one of its cells. */
    final int[] runPlaces = new int[MAX_BINS];

    final short[] runStarts = new short[MAX_BINS];
    final short[] runEnds = new short[MAX_BINS];
    int count;
    int tallest;
    int runs;

    /** Both functions take a band's first row. The second gives the columns at which runs start. */
    public void set(IntUnaryOperator endOfBand, IntToLongFunction startsOfRuns) {
        count = 0;
        tallest = 0;
        runs = 0;
        for (int row = 0; row < GridPatch.ROWS; count++) {
            int first = count * GridPatch.COLUMNS;
            for (long starts = startsOfRuns.applyAsLong(row); starts != 0; starts &= starts - 1, runs++) {
                runPlaces[runs] = row * GridPatch.COLUMNS + Long.numberOfTrailingZeros(starts);
                runStarts[runs] = (short) (first + Long.numberOfTrailingZeros(starts));
                runEnds[runs] = (short) (first + Long.numberOfTrailingZeros(starts & starts - 1));
            }
            ends[count] = endOfBand.applyAsInt(row);
            tallest = Math.max(tallest, ends[count] - row);
            for (; row < ends[count]; row++) {
                firstBins[row] = first;
            }
        }
    }

    int bins() {
        return count * GridPatch.COLUMNS;
    }
}
