package org.trixel.synthetic;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.trixel.mesh.Distance;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.time.Calendar;

/**
 * The track of a scanner on a sun-synchronous polar orbiter: 705 km up, inclined by 98.2 degrees, with a swath of 2,330
 * km. Every lap traces the same figure, further west, so one lap is computed and the others are rotated copies.
 */
final class Orbit implements ScannerTrack {
    static final int GRANULES_A_LAP = 20;
    /** A lap takes 98.8 minutes. */
    static final long GRANULE_MILLIS = 296_400;

    private static final double INCLINATION = Math.toRadians(98.2);
    private static final double EARTH_RADIUS_KM = Distance.EARTH_RADIUS_MILLIMETRES / 1e6;
    private static final double SWATH_KM = 2330;
    /** The orbit's plane follows the sun, so the Earth turns under it once in a solar day. */
    private static final double DEGREES_WEST_A_LAP = 360.0 * GRANULES_A_LAP * GRANULE_MILLIS / Calendar.DAY_MILLIS;

    private final int scans;
    private final int pixels;
    private final int[] latitudes;
    private final int[] longitudes;

    Orbit(double pixelKilometres) {
        scans = (int) Math.round(2 * Math.PI * EARTH_RADIUS_KM / GRANULES_A_LAP / pixelKilometres);
        pixels = (int) Math.round(SWATH_KM / pixelKilometres);
        latitudes = new int[GRANULES_A_LAP * scans * pixels];
        longitudes = new int[latitudes.length];
        IntStream.range(0, GRANULES_A_LAP * scans).parallel().forEach(this::trace);
    }

    @Override
    public int scans() {
        return scans;
    }

    @Override
    public int pixels() {
        return pixels;
    }

    @Override
    public CellPositions positions(int granule, long start, int firstScan, int scanCount) {
        int from = (granule % GRANULES_A_LAP * scans + firstScan) * pixels;
        int count = scanCount * pixels;
        int lap = granule / GRANULES_A_LAP;
        long west = Microdegrees.round(lap * DEGREES_WEST_A_LAP % 360);
        int[] turned = new int[count];
        Arrays.setAll(turned, cell -> Microdegrees.wrap(longitudes[from + cell] - west));
        long[] times = new long[count];
        for (int scan = 0; scan < scanCount; scan++) {
            Arrays.fill(times, scan * pixels, (scan + 1) * pixels, start + (firstScan + scan) * GRANULE_MILLIS / scans);
        }
        return new CellPositions(Arrays.copyOfRange(latitudes, from, from + count), turned, times);
    }

    private void trace(int scan) {
        double lap = (double) scan / (GRANULES_A_LAP * scans);
        double sinAlong = StrictMath.sin(2 * Math.PI * lap);
        double cosAlong = StrictMath.cos(2 * Math.PI * lap);
        double sinTilt = StrictMath.sin(INCLINATION);
        double cosTilt = StrictMath.cos(INCLINATION);
        for (int pixel = 0; pixel < pixels; pixel++) {
            double across = ((pixel + 0.5) / pixels - 0.5) * SWATH_KM / EARTH_RADIUS_KM;
            double inPlane = StrictMath.cos(across);
            double offPlane = StrictMath.sin(across);
            double x = inPlane * cosAlong;
            double y = inPlane * sinAlong * cosTilt - offPlane * sinTilt;
            double z = inPlane * sinAlong * sinTilt + offPlane * cosTilt;
            latitudes[scan * pixels + pixel] =
                    Microdegrees.round(Math.toDegrees(StrictMath.asin(Math.clamp(z, -1, 1))));
            longitudes[scan * pixels + pixel] =
                    Microdegrees.longitude(Math.toDegrees(StrictMath.atan2(y, x)) - lap * DEGREES_WEST_A_LAP);
        }
    }
}
