package org.trixel.model.dataset;

import static org.trixel.mesh.Microdegrees.FULL_TURN;
import static org.trixel.mesh.Microdegrees.HALF_TURN;
import static org.trixel.mesh.Microdegrees.QUARTER_TURN;

import java.util.Arrays;
import org.trixel.mesh.Distance;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.work.YieldPoint;

/**
 * Computes how far, in millimetres, a {@code window} or {@code offset} join reaches on one grid, and so how wide a halo
 * it needs. Between any two rows, distance grows with the angle between the columns, so the widest such angle is found
 * first, and then the farthest pair of rows.
 *
 * @param longitudes rising, and so not wrapped
 */
record GridReach(int[] latitudes, int[] longitudes, boolean wraps) {
    private static final int LINES_PER_PAUSE = 1024;

    long ofWindow(int rows, int columns) {
        int angle = widestAngleWithin(columns);
        long farthest = 0;
        for (int row = 0; row < latitudes.length; row++) {
            offerPause(row);
            int last = (int) Math.min((long) row + rows, latitudes.length - 1);
            int opposite = floorIndex(latitudes, farthestLatitude(latitudes[row], angle));
            for (int other : new int[] {row, last, opposite, opposite + 1}) {
                farthest = Math.max(farthest, distance(row, Math.clamp(other, row, last), angle));
            }
        }
        return farthest;
    }

    long ofOffset(int rows, int columns) {
        long rowsApart = Math.abs((long) rows);
        long columnsApart = wraps ? Math.floorMod(columns, longitudes.length) : Math.abs((long) columns);
        int angle = -1;
        for (int column = 0; column < longitudes.length && column + columnsApart < eastwardCount(); column++) {
            offerPause(column);
            angle = Math.max(angle, angle(eastward(column), eastward((int) (column + columnsApart))));
        }
        long farthest = 0;
        for (int row = 0; angle >= 0 && row + rowsApart < latitudes.length; row++) {
            offerPause(row);
            farthest = Math.max(farthest, distance(row, (int) (row + rowsApart), angle));
        }
        return farthest;
    }

    private int widestAngleWithin(int columns) {
        int widest = 0;
        for (int column = 0; column < longitudes.length; column++) {
            offerPause(column);
            int last = (int) Math.min((long) column + columns, eastwardCount() - 1);
            int opposite = eastwardFloor(eastward(column) + HALF_TURN);
            widest = Math.max(widest, angle(eastward(column), eastward(Math.min(opposite, last))));
            widest = Math.max(widest, angle(eastward(column), eastward(Math.min(opposite + 1, last))));
        }
        return widest;
    }

    /** How many columns one meets going east: twice round if the grid wraps. */
    private int eastwardCount() {
        return wraps ? 2 * longitudes.length : longitudes.length;
    }

    private int eastward(int column) {
        return column < longitudes.length ? longitudes[column] : longitudes[column - longitudes.length] + FULL_TURN;
    }

    private int eastwardFloor(int longitude) {
        return wraps && longitude >= longitudes[0] + FULL_TURN
                ? longitudes.length + floorIndex(longitudes, longitude - FULL_TURN)
                : floorIndex(longitudes, longitude);
    }

    private static void offerPause(int line) {
        if (line % LINES_PER_PAUSE == 0) {
            YieldPoint.offer();
        }
    }

    /** Along a meridian more than a quarter turn away, distance peaks between the poles. */
    private static int farthestLatitude(int latitude, int angle) {
        if (angle <= QUARTER_TURN) {
            return QUARTER_TURN;
        }
        double radians = Math.toRadians(Microdegrees.toDegrees(latitude));
        double outward = -StrictMath.cos(radians) * StrictMath.cos(Math.toRadians(Microdegrees.toDegrees(angle)));
        return Microdegrees.round(Math.toDegrees(StrictMath.atan2(-StrictMath.sin(radians), outward)));
    }

    private long distance(int row, int otherRow, int angle) {
        return Distance.millimetres(latitudes[row], 0, latitudes[otherRow], angle);
    }

    private static int angle(int longitude, int other) {
        return Math.abs(Microdegrees.wrap(other - longitude));
    }

    private static int floorIndex(int[] rising, int value) {
        int found = Arrays.binarySearch(rising, value);
        return found >= 0 ? found : -found - 2;
    }
}
