package org.trixel.synthetic;

import org.trixel.mesh.Box;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.time.Calendar;

/**
 * The track of a scanner that follows a season's hurricanes, one after another: a square of 800 km round the eye,
 * scanned every 20 minutes.
 */
record StormSector(long seasonStart, double pixelKilometres) implements ScannerTrack {
    static final long STORM_MILLIS = 4 * Calendar.DAY_MILLIS;

    private static final double SIDE_KM = 800;
    private static final double KM_A_DEGREE = 111.2;
    private static final int EVERY = 4;

    /** Latitude and longitude at the start, and at the end: the open Atlantic, the Bahamas, and the Gulf. */
    private static final int[][] PATHS = {{14, -40, 20, -54}, {20, -70, 31, -78}, {16, -84, 27, -93}};

    /** Whole degrees around all that is seen of a storm. */
    static Box regionOf(int storm) {
        int[] path = PATHS[storm % PATHS.length];
        return new Box(
                Microdegrees.round(path[0] - 4),
                Microdegrees.round(path[2] + 4),
                Microdegrees.round(path[3] - 5),
                Microdegrees.round(path[1] + 5));
    }

    @Override
    public int scans() {
        return (int) Math.round(SIDE_KM / pixelKilometres);
    }

    @Override
    public int pixels() {
        return scans();
    }

    @Override
    public boolean has(int granule) {
        return granule % EVERY == 0;
    }

    @Override
    public CellPositions positions(int granule, long start, int firstScan, int scanCount) {
        int[] path = PATHS[(int) ((start - seasonStart) / STORM_MILLIS % PATHS.length)];
        double age = (double) ((start - seasonStart) % STORM_MILLIS) / STORM_MILLIS;
        double eyeLatitude = path[0] + age * (path[2] - path[0]);
        double eyeLongitude = path[1] + age * (path[3] - path[1]);
        int side = scans();
        CellPositions cells =
                new CellPositions(new int[scanCount * side], new int[scanCount * side], new long[scanCount * side]);
        for (int row = 0; row < scanCount; row++) {
            double latitude = eyeLatitude + degreesFromEye(firstScan + row);
            double stretch = 1 / StrictMath.cos(Math.toRadians(latitude));
            for (int pixel = 0; pixel < side; pixel++) {
                int cell = row * side + pixel;
                cells.latitudes()[cell] = Microdegrees.round(latitude);
                cells.longitudes()[cell] = Microdegrees.longitude(eyeLongitude + stretch * degreesFromEye(pixel));
                cells.times()[cell] = start + (firstScan + row) * Orbit.GRANULE_MILLIS / side;
            }
        }
        return cells;
    }

    private double degreesFromEye(int index) {
        return ((index + 0.5) / scans() - 0.5) * SIDE_KM / KM_A_DEGREE;
    }
}
