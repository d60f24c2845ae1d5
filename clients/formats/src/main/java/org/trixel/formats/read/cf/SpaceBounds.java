package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.NumberType;
import org.trixel.formats.read.reading.ReadingDraft;
import org.trixel.formats.read.reading.ReadingKey;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.dataset.AxisBounds;
import org.trixel.model.dataset.GridAxes;
import org.trixel.model.dataset.RectilinearGrid;

/**
 * Reads the CF bounds of a rectilinear grid's axes. They may come in either order, and longitudes in any turn.
 *
 * @param asks whether bounds that do not hold their centres are a doubt; otherwise they are passed over
 */
record SpaceBounds(ArrayDirectory directory, ReadingDraft draft, boolean asks, ChunkCache cache) {
    RectilinearGrid addedTo(GridAxes axes, CoordinateFrame frame) throws IOException {
        RectilinearGrid grid = axes.grid();
        AxisBounds rows = of(
                frame.latitude(),
                axes.fileRows(),
                IntStream.range(0, grid.rows()).map(grid::latitude).toArray());
        AxisBounds columns = of(
                frame.longitude(),
                axes.fileColumns(),
                IntStream.range(0, grid.columns()).map(grid::longitude).toArray());
        return rows.isGiven() || columns.isGiven() ? grid.with(rows, columns) : grid;
    }

    private AxisBounds of(FileArray axis, int[] fileLines, int[] centres) throws IOException {
        Optional<FileArray> found = directory
                .seenFrom(axis, axis.attributes().text("bounds"))
                .filter(array -> !draft.settled().items(ReadingKey.IGNORE).contains(array.name()))
                .filter(array -> array.dimensions().size() == 2
                        && array.dimensions().contains(axis.dimensions().getFirst())
                        && (long) array.dimensions().get(0).length()
                                        * array.dimensions().get(1).length()
                                == 2L * centres.length);
        if (found.isEmpty()) {
            return AxisBounds.NONE;
        }
        FileArray bounds = found.get();
        double[] degrees = read(bounds, axis);
        // Bounds that were never written, or that are all points, say nothing.
        if (IntStream.range(0, centres.length)
                .noneMatch(line -> Math.abs(degrees[2 * line] - degrees[2 * line + 1]) > 0)) {
            return AxisBounds.NONE;
        }
        int[] offsets = new int[degrees.length];
        for (int line = 0; line < centres.length; line++) {
            double one = degrees[2 * fileLines[line]];
            double other = degrees[2 * fileLines[line] + 1];
            int first = Double.isFinite(one + other) ? offset(one, centres[line]) : 0;
            int second = Double.isFinite(one + other) ? offset(other, centres[line]) : 0;
            int lower = Math.min(first, second);
            int upper = Math.max(first, second);
            if (lower == upper || lower > AxisBounds.MAX_ROUNDING || upper < -AxisBounds.MAX_ROUNDING) {
                if (asks) {
                    draft.ask(("%1$s gives the cell at %2$s the bounds %3$s and %4$s, which do not enclose it. Correct"
                                    + " them; or to let cells end midway between their centres, give `--ignore %1$s`")
                            .formatted(bounds.name(), Microdegrees.toDegrees(centres[line]), one, other));
                }
                return AxisBounds.NONE;
            }
            offsets[2 * line] = Math.min(lower, 0);
            offsets[2 * line + 1] = Math.max(upper, 0);
        }
        return new AxisBounds(offsets);
    }

    private static int offset(double degrees, int centre) {
        return Microdegrees.wrap(Microdegrees.longitude(degrees) - centre);
    }

    /** Two for each line. Like its axis, a float32 array is read as its shortest decimals, and has no valid range. */
    private double[] read(FileArray bounds, FileArray axis) throws IOException {
        var along = axis.dimensions().getFirst();
        var sides = bounds.dimensions().get(1 - bounds.dimensions().indexOf(along));
        var decoder = new ValueDecoder(bounds);
        boolean isFloat32 = decoder.type() == NumberType.FLOAT32 && !decoder.isPacked();
        var values =
                PlaneReader.readAll(ValidRange.without(bounds), ArrayPlane.inFileOrder(List.of(along), sides), cache);
        return IntStream.range(0, values.length())
                .mapToDouble(values::value)
                .map(value -> isFloat32 ? Double.parseDouble(Float.toString((float) value)) : value)
                .toArray();
    }
}
