package org.trixel.compute.match.search;

import java.util.Arrays;
import org.trixel.job.join.Join;
import org.trixel.mesh.HtmLocator;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.cells.IngestUnit;
import org.trixel.piece.Patch;
import org.trixel.piece.PointPatch;

/**
 * The positions of the driving cells that a search finds partners for, each of which is called a <i>query</i>. Two
 * instances are equal if they have the same positions in the same order, so they can be a cache key.
 */
public final class QueryPoints {
    private final int[] latitudes;
    private final int[] longitudes;

    public QueryPoints(Patch driver, int[] cells, int count) {
        if (driver instanceof PointPatch points && count == driver.cellCount()) {
            latitudes = points.positions().latitudes();
            longitudes = points.positions().longitudes();
            return;
        }
        latitudes = new int[count];
        longitudes = new int[count];
        for (int i = 0; i < count; i++) {
            latitudes[i] = driver.latitude(cells[i]);
            longitudes[i] = driver.longitude(cells[i]);
        }
    }

    /** The time from which a join measures, for a grid's step. */
    public static long timeOfStep(Join join, Patch driver, int step) {
        return join.eligibility().stamps().timeOf(driver.unit(step), driver.time(step, 0));
    }

    /** The times from which a join measures. The array must not be changed. */
    public static long[] times(Join join, Patch driver, int step, int[] cells, int count) {
        if (driver.unit(step) instanceof IngestUnit.Granule) {
            return times(driver, step, cells, count);
        }
        long[] times = new long[count];
        Arrays.fill(times, timeOfStep(join, driver, step));
        return times;
    }

    /** The array must not be changed. */
    public static long[] times(Patch driver, int step, int[] cells, int count) {
        if (driver instanceof PointPatch points
                && count == driver.cellCount()
                && points.positions().times().length > 0) {
            return points.positions().times();
        }
        long[] times = new long[count];
        for (int i = 0; i < count; i++) {
            times[i] = driver.time(step, cells[i]);
        }
        return times;
    }

    public int count() {
        return latitudes.length;
    }

    public int latitude(int query) {
        return latitudes[query];
    }

    public int longitude(int query) {
        return longitudes[query];
    }

    public long[] trixelIds(int level) {
        HtmLocator locator = new HtmLocator(level);
        long[] ids = new long[count()];
        Arrays.setAll(ids, query -> locator.idOf(latitudes[query], longitudes[query]));
        return ids;
    }

    /** Three coordinates for each query. */
    double[] vectors() {
        double[] vectors = new double[3 * count()];
        for (int query = 0; query < count(); query++) {
            IndexedPoints.putVector(latitudes[query], longitudes[query], vectors, query);
        }
        return vectors;
    }

    boolean isSamePlace(int query, int other) {
        return latitudes[query] == latitudes[other]
                && (longitudes[query] == longitudes[other] || Math.abs(latitudes[query]) == Microdegrees.QUARTER_TURN);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof QueryPoints queryPoints
                && Arrays.equals(latitudes, queryPoints.latitudes)
                && Arrays.equals(longitudes, queryPoints.longitudes);
    }

    @Override
    public int hashCode() {
        return 31 * Arrays.hashCode(latitudes) + Arrays.hashCode(longitudes);
    }
}
