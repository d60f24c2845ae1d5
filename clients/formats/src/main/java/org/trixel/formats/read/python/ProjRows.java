package org.trixel.formats.read.python;

import com.google.common.primitives.Doubles;
import java.nio.ByteBuffer;
import java.util.Map;

/**
 * Has PROJ place the rows of a projected grid, as it places a GeoTIFF's.
 *
 * @param crs WKT, or a PROJ string
 * @param areInFeet whether the axes are; if not, they are in metres
 */
public record ProjRows(String crs, boolean areInFeet, double[] eastings, double[] northings) {

    /** Latitudes and longitudes, in turn. */
    public double[] positionsIn(int row) {
        ByteBuffer bytes = ByteBuffer.allocate(eastings.length * Double.BYTES);
        bytes.asDoubleBuffer().put(eastings);
        double half = (Doubles.max(eastings) - Doubles.min(eastings)) / Math.max(1, eastings.length - 1) / 2;
        Map<String, Object> request = Map.of(
                "crs",
                crs,
                "in_feet",
                areInFeet,
                "middle",
                new double[] {eastings[eastings.length / 2], northings[northings.length / 2]},
                "extent",
                new double[] {Doubles.min(eastings) - half, Doubles.max(eastings) + half},
                "eastings",
                bytes.array(),
                "northing",
                northings[row]);
        double[] points = new double[2 * eastings.length];
        ByteBuffer.wrap(PythonProcess.askAny("its grid mapping", request))
                .asDoubleBuffer()
                .get(points);
        return points;
    }
}
