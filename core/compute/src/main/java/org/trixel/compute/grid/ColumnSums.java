package org.trixel.compute.grid;

import java.util.Arrays;
import org.trixel.piece.GridPatch;

/**
 * Sums in plain doubles, one for each column of each band of {@link CellClasses}, with the proof that none has rounded:
 * a power of two that divides every term, and a bound on the terms' total size.
 */
final class ColumnSums {
    /** One bit fewer than a double has, since the bounds themselves are added with rounding. */
    private static final double MAX_QUANTA = 0x1p52;

    /** By place in the first row of each band, with room for a vector more. */
    final double[] sums = new double[GridPatch.MAX_CELLS + Byte.SIZE];
    /** Divides every term so far. */
    private double quantum = Double.POSITIVE_INFINITY;
    /** No column's terms add up to more, whatever their signs. */
    private double reach;

    /** Whether multiples of a quantum add up exactly, if their sizes come to no more than the reach. */
    static boolean areExact(double quantum, double reach) {
        return reach <= quantum * MAX_QUANTA;
    }

    boolean hasRoomFor(double finest, double more) {
        return areExact(finest < quantum ? finest : quantum, reach + more);
    }

    void reserve(double finest, double more) {
        reach += more;
        quantum = finest < quantum ? finest : quantum;
    }

    boolean isEmpty() {
        return reach == 0;
    }

    /** Whether so many columns may be added to each other. */
    boolean addUpExactly(int columns) {
        return areExact(quantum, reach * columns);
    }

    /** Writes the total of each listed class, which must be all that have terms, and starts again. */
    void drainClasses(CellClasses classes, int[] places, int count, double[] totals) {
        boolean areColumns = classes.widestClass() == 1;
        for (int i = 0; areColumns && i < count; i++) {
            totals[i] = sums[places[i]];
            sums[places[i]] = 0;
        }
        for (int i = 0; !areColumns && i < count; i++) {
            totals[i] = drainRun(places[i], classes.endOfClass(places[i]));
        }
        forgetTerms();
    }

    /** A whole row's additions would wait for each other, were they to one total. */
    private double drainRun(int place, int end) {
        double first = 0;
        double second = 0;
        double third = 0;
        double fourth = 0;
        for (; end - place >= 4; place += 4) {
            first += sums[place];
            second += sums[place + 1];
            third += sums[place + 2];
            fourth += sums[place + 3];
            sums[place] = 0;
            sums[place + 1] = 0;
            sums[place + 2] = 0;
            sums[place + 3] = 0;
        }
        for (; place < end; place++) {
            first += sums[place];
            sums[place] = 0;
        }
        return first + second + (third + fourth);
    }

    /** Lists the place and sum of each column that has one, returns how many those are, and starts again. */
    int drainColumns(int[] places, double[] totals) {
        int count = 0;
        for (int place = 0; place < sums.length; place++) {
            if (sums[place] != 0) {
                places[count] = place;
                totals[count++] = sums[place];
            }
        }
        Arrays.fill(sums, 0);
        forgetTerms();
        return count;
    }

    private void forgetTerms() {
        reach = 0;
        quantum = Double.POSITIVE_INFINITY;
    }
}
