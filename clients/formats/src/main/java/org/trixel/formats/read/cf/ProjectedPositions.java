package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.formats.read.projection.GridMapping;
import org.trixel.formats.read.projection.ProjectedChunks;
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
    private final Map<List<String>, String> coordinatesByGrid = new HashMap<>();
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
        var projected = new ProjectedPositions(marked, cache);
        var all = new ArrayList<FileArray>();
        for (FileArray array : marked) {
            try {
                all.add(projected.withPositions(array));
            } catch (UnreadableFile e) {
                all.add(array.refused(e.getMessage()));
            }
        }
        all.addAll(projected.added);
        return all;
    }

    static boolean isRotatedPole(FileArray mapping) {
        return mapping.attributes().text("grid_mapping_name").startsWith("rotated");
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

    private FileArray withPositions(FileArray variable) throws IOException {
        // The attribute's long form is "mapping: x y".
        String name = variable.attributes().text("grid_mapping").split(":", -1)[0];
        Optional<FileArray> mapping = directory.seenFrom(variable, name);
        Optional<FileArray> x = axis(variable, "x", "grid_longitude");
        Optional<FileArray> y = axis(variable, "y", "grid_latitude");
        if (mapping.isEmpty() || x.isEmpty() || y.isEmpty() || hasOwnPositions(variable, y.get())) {
            return variable;
        }
        List<String> grid =
                List.of(mapping.get().path(), y.get().path(), x.get().path());
        if (!coordinatesByGrid.containsKey(grid)) {
            coordinatesByGrid.put(grid, addPositions(mapping.get(), x.get(), y.get()));
        }
        String listed = variable.attributes().text("coordinates");
        return variable.with(variable.attributes().with("coordinates", listed + " " + coordinatesByGrid.get(grid)));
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

    /** Returns the paths of the two new arrays. */
    private String addPositions(FileArray mappingArray, FileArray x, FileArray y) throws IOException {
        var mapping = new GridMapping(mappingArray.attributes());
        var chunks = new ProjectedChunks(
                mapping.projection(),
                mapping.eastings(valuesOf(x), x.attributes().text("units")),
                mapping.northings(valuesOf(y), y.attributes().text("units")));
        List<ArrayDimension> dimensions =
                List.of(y.dimensions().getFirst(), x.dimensions().getFirst());
        String prefix = mappingArray.name() + (coordinatesByGrid.isEmpty() ? "" : coordinatesByGrid.size() + 1);
        return add(prefix, CoordinateRole.LATITUDE, dimensions, chunks.latitudes())
                + " "
                + add(prefix, CoordinateRole.LONGITUDE, dimensions, chunks.longitudes());
    }

    private String add(String prefix, CoordinateRole role, List<ArrayDimension> dimensions, FileArray.Numbers numbers) {
        var attributes = new ArrayAttributes(Map.of("standard_name", List.of(role.toString())));
        added.add(new FileArray("/", prefix + "." + role, dimensions, attributes, numbers));
        return "/" + added.getLast().name();
    }

    private double[] valuesOf(FileArray axis) throws IOException {
        if (axis.shape()[0] > MAX_AXIS_LENGTH) {
            throw new UnreadableFile(
                    "%s has %d values, which is too many. Split the grid", axis.path(), axis.shape()[0]);
        }
        LayerValues values = PlaneReader.readAll(axis, ArrayPlane.oneColumn(axis.dimensions()), cache);
        return IntStream.range(0, values.length()).mapToDouble(values::value).toArray();
    }
}
