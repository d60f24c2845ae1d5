package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.NumberType;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.PositionDigest;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.GridAxes;

/**
 * A file's geometry (a rectilinear grid, a curvilinear grid or a swath), worked out from its coordinates, and the
 * layout in rows and columns in which an ingest reads its cells.
 */
record FileGeometry(Optional<Geometry> swathOrAxes, ArrayPlane plane) {
    /** A row, and an axis, must fit in memory many times over. */
    private static final int MAX_ROW = 1 << 22;

    private record OrderedAxes(int[] latitudes, int[] longitudes, Optional<GridAxes> axes) {}

    /** The files of an archive share their axes, and sorting those costs as much as the rest of opening one. */
    private static final AtomicReference<@Nullable OrderedAxes> LAST_ORDERED = new AtomicReference<>();

    static FileGeometry of(CoordinateFrame frame, FileIngestUnits fileUnits, SpaceBounds bounds, ChunkCache cache)
            throws IOException {
        ArrayPlane plane = inFileOrder(frame.cellDimensions());
        if (fileUnits.isGranule()) {
            return new FileGeometry(Optional.of(new Geometry.Swath()), plane);
        }
        Optional<GridAxes> axes = frame.hasAxes() ? axesOf(frame, cache) : Optional.empty();
        if (axes.isPresent()) {
            List<ArrayDimension> dimensions = frame.cellDimensions();
            return new FileGeometry(
                    Optional.of(bounds.addedTo(axes.get(), frame)),
                    ArrayPlane.reordered(dimensions.get(0), dimensions.get(1), axes.get()));
        }
        return new FileGeometry(Optional.empty(), plane);
    }

    boolean isCurvilinear() {
        return swathOrAxes.isEmpty();
    }

    /** A curvilinear grid is known by the digest of its positions. */
    Geometry geometry(PositionReader positions) throws IOException {
        return swathOrAxes.isPresent()
                ? swathOrAxes.get()
                : new Geometry.CurvilinearGrid(plane.rows(), plane.columns(), digest(positions));
    }

    static ArrayPlane inFileOrder(List<ArrayDimension> dimensions) {
        ArrayPlane plane = dimensions.size() < 2
                ? ArrayPlane.oneColumn(dimensions)
                : ArrayPlane.inFileOrder(dimensions.subList(0, dimensions.size() - 1), dimensions.getLast());
        double rows = plane.rowDimensions().stream()
                .mapToDouble(ArrayDimension::length)
                .reduce(1, (a, b) -> a * b);
        if (rows * plane.columns() == 0) {
            throw new UnreadableFile("it has no cells. Leave it out");
        }
        if (rows > Integer.MAX_VALUE || plane.columns() > MAX_ROW) {
            throw new UnreadableFile(
                    "it has %.0f rows of %d cells, which is too many. Split it", rows, plane.columns());
        }
        return plane;
    }

    private static Optional<GridAxes> axesOf(CoordinateFrame frame, ChunkCache cache) throws IOException {
        double[] north = degrees(frame.latitude(), cache);
        double[] east = degrees(frame.longitude(), cache);
        if (!Arrays.stream(north).allMatch(latitude -> PositionReader.isPosition(latitude, 0))
                || !Arrays.stream(east).allMatch(Double::isFinite)) {
            throw new UnreadableFile(
                    "%s or %s has a value that is missing, or beyond a pole. Correct the grid's axes",
                    frame.latitude().path(), frame.longitude().path());
        }
        int[] latitudes = Arrays.stream(north).mapToInt(Microdegrees::round).toArray();
        int[] longitudes = Arrays.stream(east).mapToInt(Microdegrees::longitude).toArray();
        OrderedAxes last = LAST_ORDERED.get();
        if (last == null || !Arrays.equals(last.latitudes, latitudes) || !Arrays.equals(last.longitudes, longitudes)) {
            last = new OrderedAxes(
                    latitudes,
                    longitudes,
                    GridAxes.areRectilinear(latitudes, longitudes)
                            ? Optional.of(GridAxes.order(latitudes, longitudes))
                            : Optional.empty());
            LAST_ORDERED.set(last);
        }
        return last.axes;
    }

    /** A float32 axis is read as its shortest decimals, which is what its author wrote: 30.05, not 30.049999. */
    private static double[] degrees(FileArray axis, ChunkCache cache) throws IOException {
        if (axis.shape()[0] > MAX_ROW) {
            throw new UnreadableFile(
                    "%s has %d values, which is too many. Split the grid", axis.path(), axis.shape()[0]);
        }
        var decoder = new ValueDecoder(axis);
        boolean isFloat32 = decoder.type() == NumberType.FLOAT32 && !decoder.isPacked();
        // An axis has no missing values, so a valid range that hides sound degrees is left over from others.
        LayerValues unbounded =
                PlaneReader.readAll(ValidRange.without(axis), ArrayPlane.oneColumn(axis.dimensions()), cache);
        LayerValues values =
                IntStream.range(0, unbounded.length()).allMatch(index -> Math.abs(unbounded.value(index)) <= 360)
                        ? unbounded
                        : PlaneReader.readAll(axis, ArrayPlane.oneColumn(axis.dimensions()), cache);
        return IntStream.range(0, values.length())
                .mapToDouble(values::value)
                .map(value -> isFloat32 ? Double.parseDouble(Float.toString((float) value)) : value)
                .toArray();
    }

    private static String digest(PositionReader reader) throws IOException {
        PositionDigest digest = new PositionDigest();
        reader.forEachBand(digest::add);
        return digest.finish();
    }
}
