package org.trixel.compute.match.search;

import org.trixel.mesh.Box;
import org.trixel.mesh.Microdegrees;
import org.trixel.mesh.Trigonometry;

/**
 * The driving cells or the candidates of a {@link BruteForceSearch}, as float32 points on the unit sphere. To keep the
 * digits that matter, they are measured in a local frame around a centre among them: along the scan line, across it,
 * and down. The arrays are reused for one patch after another.
 */
final class BruteForcePoints {
    /** A centre, the sine and cosine of its latitude, and the two components of a direction. */
    record Frame(int latitude, int longitude, float sine, float cosine, float eastward, float northward) {
        /** Along the scan line in the middle of a patch, so that cells that follow each other make a thin rectangle. */
        static Frame of(int[] latitudes, int[] longitudes, int count) {
            int middle = count / 2;
            int next = Math.min(middle + 1, count - 1);
            double cosine = Trigonometry.quickCos(latitudes[middle]);
            double sine = Trigonometry.quickCos(latitudes[middle] - Microdegrees.QUARTER_TURN);
            double east = (longitudes[next] - longitudes[middle]) * cosine + 0.01;
            double north = latitudes[next] - latitudes[middle];
            double length = Math.sqrt(east * east + north * north);
            return new Frame(
                    latitudes[middle],
                    longitudes[middle],
                    (float) sine,
                    (float) cosine,
                    length > 0 ? (float) (east / length) : 1,
                    length > 0 ? (float) (north / length) : 0);
        }

        /**
         * No point of a box that holds the centre is misplaced by more. A sine or versine errs by at most 20 times
         * 2^-24 of its angle, and all the roundings that follow add up to about 70 times 2^-24 of the size that is
         * found here.
         */
        double errorWithin(Box box) {
            double north = Math.max(box.north() - latitude, latitude - box.south()) * Microdegrees.RADIANS;
            int eastward = Microdegrees.eastward(box.west(), longitude);
            double east = Math.min(Math.max(eastward, box.width() - eastward) * Microdegrees.RADIANS, Math.PI);
            return 0x1p-17 * (north + east * (cosine + 2 * north));
        }
    }

    final float[] along;
    final float[] across;
    final float[] down;

    /** In milliseconds from any origin. */
    final int[] times;

    /** The least and greatest {@link #across} in each vector of points. */
    final float[] lefts;

    final float[] rights;

    int count;

    BruteForcePoints(int capacity) {
        along = new float[capacity];
        across = new float[capacity];
        down = new float[capacity];
        times = new int[capacity];
        lefts = new float[capacity / 4];
        rights = new float[capacity / 4];
    }

    void project(int[] latitudes, int[] longitudes, Frame frame, BruteForceLoops loops, float[] scratch) {
        loops.turn(latitudes, count, frame.latitude, across, down);
        loops.turn(longitudes, count, frame.longitude, along, scratch);
        loops.project(this, scratch, frame);
    }

    /** Fills the last vector with one value of {@link #along}, and finds the bounds. */
    void finish(float padding, BruteForceLoops loops) {
        for (int i = count; i % BruteForceLoops.LANES != 0; i++) {
            along[i] = padding;
            across[i] = across[count - 1];
        }
        loops.bound(this);
    }

    double chord(int point, BruteForcePoints others, int other) {
        double x = along[point] - others.along[other];
        double y = across[point] - others.across[other];
        double z = down[point] - others.down[other];
        return Math.sqrt(x * x + y * y + z * z);
    }
}
