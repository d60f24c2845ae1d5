package org.trixel.compute.grid;

import java.util.Arrays;
import org.trixel.compute.eval.ExpressionInputs;
import org.trixel.job.expression.Expression;
import org.trixel.piece.GridPatch;

/**
 * Partitions the chunk's cells in a patch into equivalence <i>classes</i>, so that equal values can be counted rather
 * than added one by one. The cells of a class lie in the same groups, and an expression cannot tell them apart by
 * position. A class is a run of columns in a <i>band</i> of rows. It may span cells outside the chunk, since none of
 * those is ever counted.
 */
final class CellClasses {
    /** How much of the position an expression sees. */
    enum Grain {
        GROUP,
        ROW,
        CELL;

        static Grain of(ExpressionInputs expressionInputs) {
            if (expressionInputs.inputs().contains(new Expression.Longitude())) {
                return CELL;
            }
            return expressionInputs.inputs().contains(new Expression.Latitude()) ? ROW : GROUP;
        }
    }

    /** A bit for the first row of each band. */
    private final int bandStarts;
    /** For the first row of each band, the first column of each class. */
    private final long[] classStarts = new long[GridPatch.ROWS];

    private final int[] firstPlaces = new int[GridPatch.ROWS];
    private int tallestBand;
    private int widestClass = 1;

    CellClasses(GridGrouping placement, Grain grain) {
        bandStarts = grain == Grain.GROUP ? placement.bandStarts() : -1;
        for (int row = 0, end; row < GridPatch.ROWS; row = end) {
            end = endOfBand(row);
            long columns = 0;
            for (int other = row; other < end; other++) {
                columns |= placement.inChunk()[other];
            }
            Arrays.fill(firstPlaces, row, end, row * GridPatch.COLUMNS);
            tallestBand = Math.max(tallestBand, end - row);
            long changes = grain == Grain.CELL ? -1 : placement.runStarts()[row];
            classStarts[row] = columns & (changes | ~(columns << 1));
            int width = 1;
            for (long rest = columns & ~classStarts[row]; rest != 0; rest &= rest << 1) {
                width++;
            }
            widestClass = Math.max(widestClass, width);
        }
    }

    /** The row after the last of the band that starts at a row. */
    int endOfBand(int row) {
        return Math.min(GridPatch.ROWS, row + 1 + Integer.numberOfTrailingZeros(bandStarts >>> row >>> 1));
    }

    /** The number of rows in the tallest band. */
    int tallestBand() {
        return tallestBand;
    }

    /** The most columns with cells that any class has. */
    int widestClass() {
        return widestClass;
    }

    /** For each row, the first place of its band. */
    int[] firstPlaces() {
        return firstPlaces;
    }

    /** The place after the last, in its band's first row, of the class that starts at a place. */
    int endOfClass(int place) {
        long later = classStarts[place / GridPatch.COLUMNS] & -2L << place;
        return (place & -GridPatch.COLUMNS) + Long.numberOfTrailingZeros(later);
    }

    /** Takes the total of each listed class out of sums that lie by place in the first row of each band. */
    void drain(double[] sums, int[] places, int count, double[] totals) {
        for (int i = 0; i < count; i++) {
            double total = 0;
            for (int place = places[i], end = endOfClass(place); place < end; place++) {
                total += sums[place];
                sums[place] = 0;
            }
            totals[i] = total;
        }
    }

    /** The first column of each class of the band that starts at a row. A class ends where the next starts. */
    long startsIn(int row) {
        return classStarts[row];
    }
}
