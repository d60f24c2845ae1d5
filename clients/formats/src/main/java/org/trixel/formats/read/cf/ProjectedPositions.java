package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.formats.read.projection.GridMapping;
import org.trixel.formats.read.projection.ProjectedChunks;
import org.trixel.formats.read.python.DatumShift;
import org.trixel.model.cells.LayerValues;

/**
 * Adds virtual arrays of latitude and longitude to a file whose variables have only a CF grid mapping and its two axes.
 * The arrays are computed when they are read, and the rest of this package then sees an ordinary curvilinear grid.
 */
final class ProjectedPositions {
    private static final int MAX_AXIS_LENGTH = 1 << 22;

    private final ArrayDirectory directory;
    private final ChunkCache cache;
    private final List<FileArray> positions;
    private final Map<List<String>, ArrayAttributes> coordinatesByGrid = new HashMap<>();
    private final Map<String, FileArray> axesOnOtherDatums = new HashMap<>();
    private final List<FileArray> added = new ArrayList<>();

    private ProjectedPositions(List<FileArray> arrays, ChunkCache cache) {
        this.cache = cache;
        directory = new ArrayDirectory(arrays);
        positions = arrays.stream().filter(CoordinateRole.LATITUDE::fits).toList();
    }

    /** A variable whose mapping cannot be used is made {@link FileArray.Opaque}, with the remedy. */
    static List<FileArray> addTo(List<FileArray> arrays, CoordinateHints hints, ChunkCache cache) throws IOException {
        List<FileArray> marked =
                arrays.stream().map(ProjectedPositions::markIfRotated).toList();
        if (hints.latitude().isPresent()
                || marked.stream().noneMatch(array -> array.attributes().has("grid_mapping"))) {
            return marked;
        }
        List<FileArray> named = new ProjectedPositions(marked, cache).withGeographicAxesNamed(marked);
        var projected = new ProjectedPositions(named, cache);
        var all = new ArrayList<FileArray>();
        for (FileArray array : named) {
            try {
                all.add(projected.withPositions(array));
            } catch (UnreadableFile e) {
                all.add(array.refused(e.getMessage()));
            }
        }
        all.replaceAll(array -> projected.axesOnOtherDatums.getOrDefault(array.path(), array));
        all.addAll(projected.added);
        return all;
    }

    static boolean isRotatedPole(FileArray mapping) {
        return new GridMapping(mapping.attributes()).isRotated();
    }

    /** Rotated axes often have the units, or even the standard names, of true ones. */
    private static FileArray markIfRotated(FileArray axis) {
        if (!axis.isAxis()) {
            return axis;
        }
        String described = (axis.name() + " " + axis.attributes().text("long_name")).toLowerCase(Locale.ROOT);
        if (!described.matches("(?s)s?rl(at|on) .*|.*\\brotated.*")
                || described.contains("lat") == described.contains("lon")) {
            return axis;
        }
        return axis.with(axis.attributes()
                .with("standard_name", described.contains("lat") ? "grid_latitude" : "grid_longitude"));
    }

    /** rioxarray leaves a raster's longitudes and latitudes as a bare x and y. */
    private List<FileArray> withGeographicAxesNamed(List<FileArray> arrays) throws IOException {
        var roles = new HashMap<String, CoordinateRole>();
        for (FileArray variable : positions.isEmpty() ? arrays : List.<FileArray>of()) {
            Optional<FileArray> x = axis(variable, "x", "");
            Optional<FileArray> y = axis(variable, "y", "");
            if (mappingOf(variable)
                            .filter(mapping -> new GridMapping(mapping.attributes()).isGeographic())
                            .isPresent()
                    && x.isPresent()
                    && y.isPresent()
                    && mayBeDegrees(axisOf(x.get()), 360)
                    && mayBeDegrees(axisOf(y.get()), 90)
                    && !(axisOf(x.get()).isBareIndex() && axisOf(y.get()).isBareIndex())) {
                roles.put(x.get().path(), CoordinateRole.LONGITUDE);
                roles.put(y.get().path(), CoordinateRole.LATITUDE);
            }
        }
        return arrays.stream()
                .map(array -> roles.containsKey(array.path())
                        ? array.with(array.attributes()
                                .with("standard_name", roles.get(array.path()).toString()))
                        : array)
                .toList();
    }

    private static boolean mayBeDegrees(GridMapping.Axis axis, int limit) {
        return axis.units().matches("(?i)(deg(rees?)?)?")
                && DoubleStream.of(axis.values()).allMatch(value -> Math.abs(value) <= limit);
    }

    /** The attribute's long form is "mapping: x y". */
    private Optional<FileArray> mappingOf(FileArray variable) {
        return directory.seenFrom(
                variable, variable.attributes().text("grid_mapping").split(":", -1)[0]);
    }

    private FileArray withPositions(FileArray variable) throws IOException {
        Optional<FileArray> mapping = mappingOf(variable);
        Optional<FileArray> x = axis(variable, "x", "grid_longitude");
        Optional<FileArray> y = axis(variable, "y", "grid_latitude");
        if (mapping.isPresent() && new GridMapping(mapping.get().attributes()).isGeographic()) {
            return onWgs84(variable, mapping.get());
        }
        if (mapping.isEmpty() || x.isEmpty() || y.isEmpty() || hasOwnPositions(variable, y.get())) {
            return variable;
        }
        return withPositions(variable, mapping.get(), x.get(), y.get());
    }

    /** Latitudes and longitudes on another datum are only a map's axes. */
    private FileArray onWgs84(FileArray variable, FileArray mapping) throws IOException {
        Optional<DatumShift> shift = new GridMapping(mapping.attributes()).shift();
        Optional<FileArray> y = ownPosition(variable, CoordinateRole.LATITUDE, "lat(itude)?");
        Optional<FileArray> x = ownPosition(variable, CoordinateRole.LONGITUDE, "lon(g|gitude)?");
        if (shift.isEmpty()
                || x.isEmpty()
                || y.isEmpty()
                || !shift.get().mattersAt(middleOf(y.get()), middleOf(x.get()))) {
            return variable;
        }
        if (!x.get().isAxis() || !y.get().isAxis()) {
            throw new UnreadableFile(
                    "its positions are on a datum that lies over 5 m from WGS 84. Convert them, with pyproj for example;"
                            + " or to take them as they are, give `--latitude %s --longitude %s`",
                    y.get().path(), x.get().path());
        }
        FileArray placed = withPositions(variable, mapping, x.get(), y.get());
        Map.of("grid_latitude", y.get(), "grid_longitude", x.get())
                .forEach((role, axis) -> axesOnOtherDatums.put(
                        axis.path(), axis.with(axis.attributes().with("standard_name", role))));
        return placed;
    }

    private Optional<FileArray> ownPosition(FileArray variable, CoordinateRole role, String names) {
        return Stream.concat(directory.axesOf(variable), directory.listedBy(variable))
                .filter(array -> role.fits(array) || array.name().matches("(?i)" + names))
                .findFirst();
    }

    private double middleOf(FileArray array) throws IOException {
        ArrayPlane column = ArrayPlane.oneColumn(array.dimensions());
        return new PlaneReader(array, column, cache)
                .read(Map.of(), column.rows() / 2, 1)
                .value(0);
    }

    private FileArray withPositions(FileArray variable, FileArray mapping, FileArray x, FileArray y)
            throws IOException {
        List<String> grid = List.of(mapping.path(), y.path(), x.path());
        if (!coordinatesByGrid.containsKey(grid)) {
            coordinatesByGrid.put(grid, addPositions(mapping, x, y));
        }
        String listed = variable.attributes().text("coordinates");
        ArrayAttributes ofGrid = coordinatesByGrid.get(grid);
        return variable.with(variable.attributes()
                .overriddenBy(ofGrid)
                .with("coordinates", listed + " " + ofGrid.text("coordinates")));
    }

    private boolean hasOwnPositions(FileArray variable, FileArray y) {
        return positions.stream()
                .anyMatch(latitude -> latitude.dimensions().containsAll(y.dimensions())
                        && variable.dimensions().containsAll(latitude.dimensions()));
    }

    private Optional<FileArray> axis(FileArray variable, String letter, String rotatedName) {
        return directory
                .axesOf(variable)
                .filter(axis -> CoordinateRole.standardName(axis).isEmpty()
                        ? axis.name().equalsIgnoreCase(letter)
                                || axis.attributes().text("axis").equalsIgnoreCase(letter)
                        : CoordinateRole.standardName(axis).matches("projection_" + letter + "_.*|" + rotatedName))
                .findFirst();
    }

    /** Returns the attributes that a variable on that grid gains. */
    private ArrayAttributes addPositions(FileArray mappingArray, FileArray x, FileArray y) throws IOException {
        GridMapping.Placement placement = new GridMapping(mappingArray.attributes()).place(axisOf(x), axisOf(y));
        int columns = x.shape()[0];
        double[] middleRow = placement.rows().positionsIn(y.shape()[0] / 2);
        int middle = columns / 2 * 2;
        Optional<DatumShift> shift =
                placement.shift().filter(datum -> datum.mattersAt(middleRow[middle], middleRow[middle + 1]));
        var chunks = new ProjectedChunks(placement.rows(), shift, columns);
        List<ArrayDimension> dimensions =
                List.of(y.dimensions().getFirst(), x.dimensions().getFirst());
        String prefix = mappingArray.name() + (coordinatesByGrid.isEmpty() ? "" : coordinatesByGrid.size() + 1);
        String paths = add(prefix, CoordinateRole.LATITUDE, dimensions, chunks.latitudes())
                + " "
                + add(prefix, CoordinateRole.LONGITUDE, dimensions, chunks.longitudes());
        var gained = new ArrayAttributes(Map.of("coordinates", List.of(paths)));
        return shift.isEmpty()
                ? gained
                : gained.with(ArrayAttributes.MISREAD, "passed over the datum of its positions");
    }

    private String add(String prefix, CoordinateRole role, List<ArrayDimension> dimensions, FileArray.Numbers numbers) {
        var attributes = new ArrayAttributes(Map.of("standard_name", List.of(role.toString())));
        added.add(new FileArray("/", prefix + "." + role, dimensions, attributes, numbers));
        return "/" + added.getLast().name();
    }

    private GridMapping.Axis axisOf(FileArray axis) throws IOException {
        if (axis.shape()[0] > MAX_AXIS_LENGTH) {
            throw new UnreadableFile(
                    "%s has %d values, which is too many. Split the grid", axis.path(), axis.shape()[0]);
        }
        LayerValues values = PlaneReader.readAll(axis, ArrayPlane.oneColumn(axis.dimensions()), cache);
        return new GridMapping.Axis(
                IntStream.range(0, values.length()).mapToDouble(values::value).toArray(),
                axis.attributes().text("units"));
    }
}
