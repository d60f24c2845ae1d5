package org.trixel.compute.stencil;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.trixel.compute.cell.PatchFootprint;
import org.trixel.mesh.Distance;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.piece.GridPatch;

/**
 * Measures from positions to the cells of a rectilinear grid. The haversine has one term for the two latitudes and one for the
 * two longitudes, so tables of the axes give an estimate in a few multiplications. Where that leaves a doubt, {@link #millimetres}
 * decides. Not thread-safe.
 */
final class GridDistances {
    /** Two millimetres or more, in the square root of a haversine. That covers rounding to millimetres, and far more than an estimate errs. */
    private static final double DOUBT = 1 / Distance.EARTH_RADIUS_MILLIMETRES;

    private static final int KNOWN_BITS = 8;

    /** An angle in microdegrees, with the sine and cosine of its half. */
    record Angle(int microdegrees, double sine, double cosine) {
        static Angle of(int microdegrees) {
            double half = Math.toRadians(microdegrees / 2e6);
            return new Angle(microdegrees, Math.sin(half), Math.cos(half));
        }

        double haversineTo(Angle other) {
            double root = sine * other.cosine - cosine * other.sine;
            return root * root;
        }

        /** For two latitudes, the weight of the longitudes' haversine. */
        double weightWith(Angle other) {
            return Math.abs((cosine * cosine - sine * sine) * (other.cosine * other.cosine - other.sine * other.sine));
        }
    }

    private final RectilinearGrid grid;
    private final Angle[] latitudes;
    private final Angle[] longitudes;
    /** From the first column to each. */
    private final int[] eastward;

    /** Evenly spaced grids have the same ties again and again, so the last exact distances are kept. */
    private final long[] knownLatitudes = new long[1 << KNOWN_BITS];

    private final int[] knownGaps = new int[1 << KNOWN_BITS];
    private final long[] knownMillimetres = new long[1 << KNOWN_BITS];

    GridDistances(RectilinearGrid grid) {
        this.grid = grid;
        latitudes = anglesOf(grid.rows(), grid::latitude);
        longitudes = anglesOf(grid.columns(), grid::longitude);
        eastward = new int[grid.columns()];
        Arrays.setAll(eastward, column -> Microdegrees.eastward(grid.longitude(0), grid.longitude(column)));
    }

    /** Those of a driving rectangle's columns. */
    static Angle[] longitudesOf(RectilinearGrid driver, PatchFootprint cells) {
        return anglesOf(
                Math.min(GridPatch.COLUMNS, driver.columns() - cells.firstColumn()),
                column -> driver.longitude(cells.firstColumn() + column));
    }

    private static Angle[] anglesOf(int count, IntUnaryOperator microdegrees) {
        Angle[] angles = new Angle[count];
        Arrays.setAll(angles, index -> Angle.of(microdegrees.applyAsInt(index)));
        return angles;
    }

    static double haversineOf(long millimetres) {
        double root = Distance.chord((double) millimetres) / 2;
        return root * root;
    }

    /** An estimate above this is of a greater distance, even in whole millimetres. */
    static double surelyAbove(double haversine) {
        double root = Math.sqrt(haversine) + DOUBT;
        return root * root;
    }

    /** An estimate below this is of a smaller distance, likewise. */
    static double surelyBelow(double haversine) {
        double root = Math.max(0, Math.sqrt(haversine) - DOUBT);
        return root * root;
    }

    int rows() {
        return latitudes.length;
    }

    int columns() {
        return longitudes.length;
    }

    /** Whether its columns go right round the globe, all exactly as far apart. */
    boolean isEvenRing() {
        return IntStream.range(0, columns())
                .allMatch(column -> (long) eastward[column] * columns() == (long) Microdegrees.FULL_TURN * column);
    }

    Angle latitude(int row) {
        return latitudes[row];
    }

    /** Columns count on round the globe. */
    Angle longitude(int column) {
        return longitudes[
                column >= 0 && column < longitudes.length ? column : Math.floorMod(column, longitudes.length)];
    }

    /** The first row that is not south of a latitude. It may be the one after the last. */
    int rowFrom(int latitude) {
        int low = 0;
        for (int high = rows(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (grid.latitude(middle) < latitude) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Whether there is such a row, and its latitude alone does not put it beyond a haversine. */
    boolean mayBeWithin(Angle latitude, int row, double haversine) {
        return row >= 0 && row < latitudes.length && latitude.haversineTo(latitudes[row]) <= haversine;
    }

    /** The first row, from one on, of which {@link #mayBeWithin} is false. */
    int rowBeyond(Angle latitude, int row, int direction, double haversine) {
        while (mayBeWithin(latitude, row, haversine)) {
            row += direction;
        }
        return row;
    }

    /** Estimates that of a distance, given that of the difference in longitude. */
    double haversine(Angle latitude, int row, double across) {
        return latitude.haversineTo(latitudes[row]) + latitude.weightWith(latitudes[row]) * across;
    }

    /** For each of some longitudes, which run eastward, the first column that is so many microdegrees east of it, or more. */
    int[] columnsFrom(Angle[] driving, int microdegrees) {
        int first = driving[0].microdegrees;
        int start = Microdegrees.eastward(grid.longitude(0), first) + microdegrees;
        int[] columns = new int[driving.length];
        for (int i = 0; i < columns.length; i++) {
            int east = start + Microdegrees.eastward(first, driving[i].microdegrees);
            int found = Arrays.binarySearch(eastward, east % Microdegrees.FULL_TURN);
            columns[i] = east / Microdegrees.FULL_TURN * columns() + (found < 0 ? -found - 1 : found);
        }
        return columns;
    }

    /** As {@link Distance#millimetres}. */
    long millimetres(Angle latitude, Angle longitude, int row, int column) {
        int gap = Math.abs(Microdegrees.wrap(longitude(column).microdegrees - longitude.microdegrees));
        long both = (long) latitude.microdegrees << Integer.SIZE | Integer.toUnsignedLong(grid.latitude(row));
        int slot = (int) ((both + 31L * gap) * 0x9E3779B97F4A7C15L >>> -KNOWN_BITS);
        // An unused slot says, rightly, that a point on the equator is no distance from itself.
        if (knownLatitudes[slot] != both || knownGaps[slot] != gap) {
            knownLatitudes[slot] = both;
            knownGaps[slot] = gap;
            knownMillimetres[slot] = Distance.millimetres(latitude.microdegrees, 0, grid.latitude(row), gap);
        }
        return knownMillimetres[slot];
    }
}
