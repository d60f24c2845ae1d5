package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.DoubleSummaryStatistics;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.model.cells.LayerValues;

/** Finds how a file labels its longitudes. Cells keep them from -180, and the Python client gives them as labelled. */
public final class LongitudeLabels {
    /** Anything beyond is a flag, such as -999. */
    private static final double FARTHEST = 720;

    private static final long CACHE_BYTES = 64 << 20;

    private LongitudeLabels() {}

    /** From where they run eastward. Empty if they lie from -180 to 180, and cannot cross the antimeridian. */
    public static OptionalDouble first(FileArray longitudes) throws IOException {
        DoubleSummaryStatistics labels = rangeOf(longitudes);
        double least = labels.getMin();
        double greatest = labels.getMax();
        if (least >= -180 && greatest < 180) {
            return greatest - least > 180 ? OptionalDouble.of(-180) : OptionalDouble.empty();
        }
        // Halfway round the gap, which no rounding of a label crosses.
        double halfway = Math.rint(Math.min(least, (least + greatest - 360) / 2) * 1e6) / 1e6;
        return OptionalDouble.of(least >= 0 && greatest < 360 ? 0 : halfway);
    }

    /** -180 or 0, if they lie where only labels from there can. One granule of a swath often does not tell. */
    public static OptionalInt convention(FileArray longitudes) throws IOException {
        DoubleSummaryStatistics labels = rangeOf(longitudes);
        boolean isNegative = labels.getMin() < 0;
        return isNegative == (labels.getMax() > 180) ? OptionalInt.empty() : OptionalInt.of(isNegative ? -180 : 0);
    }

    private static DoubleSummaryStatistics rangeOf(FileArray longitudes) throws IOException {
        ArrayPlane plane = FileGeometry.inFileOrder(longitudes.dimensions());
        var reader = new PlaneReader(ValidRange.without(longitudes), plane, new ChunkCache(() -> CACHE_BYTES));
        var labels = new DoubleSummaryStatistics();
        int bandRows = Math.max(1, PositionReader.BAND_CELLS / plane.columns());
        for (long row = 0; row < plane.rows(); row += bandRows) {
            LayerValues band = reader.read(Map.of(), (int) row, (int) Math.min(bandRows, plane.rows() - row));
            IntStream.range(0, band.length())
                    .mapToDouble(band::value)
                    .filter(label -> Math.abs(label) <= FARTHEST)
                    .forEach(labels);
        }
        return labels;
    }
}
