package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.NumberType;
import org.trixel.formats.read.reading.Reading;
import org.trixel.formats.read.reading.ReadingDraft;
import org.trixel.formats.read.reading.ReadingKey;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.dataset.AxisBounds;
import org.trixel.model.dataset.GridAxes;
import org.trixel.model.dataset.RectilinearGrid;

/**
 * Reads the CF bounds of a rectilinear grid's axes. They may come in either order, longitudes in any turn, and be
 * repeated along other dimensions, as xarray leaves them when it joins files.
 *
 * @param asks whether bounds that cannot be read, or do not hold their centres, are a doubt; otherwise they are passed over
 * @param history the file's attribute
 */
record SpaceBounds(
        ArrayDirectory directory,
        ReadingDraft draft,
        boolean asks,
        boolean isSample,
        String history,
        ChunkCache cache) {
    /** By this attribute the Python client says where the bounds are that it left out of a coordinate. */
    static final String NOTE = "trixel_bounds";

    /** Fewer lines with gaps between them all are bands, and no grid that was resampled. */
    private static final int MIN_LINES_RESAMPLED = 4;

    /** Blocks of more lines than this are hardly ever averaged. */
    private static final int MAX_LINES_COARSENED = 50;

    /** As NCO records that it took every nth line. */
    private static final Pattern STRIDE = Pattern.compile("-d ?\\w+,[^ ,]*,[^ ,]*,\\d");

    private record Axis(FileArray array, int[] centres, AxisBounds bounds) {
        /** For each line but the first, how far it begins beyond the one before. */
        IntStream gaps() {
            int[] offsets = bounds.offsets();
            return IntStream.range(1, offsets.length / 2)
                    .map(line -> stepTo(line) + offsets[2 * line] - offsets[2 * line - 1]);
        }

        boolean hasGaps() {
            return gaps().anyMatch(gap -> gap > AxisBounds.MAX_ROUNDING);
        }

        boolean hasGapsThroughout() {
            return bounds.isGiven()
                    && centres.length >= MIN_LINES_RESAMPLED
                    && gaps().allMatch(gap -> gap > AxisBounds.MAX_ROUNDING);
        }

        /** Whether whole lines would fill each gap. */
        boolean mayBeThinned() {
            return IntStream.range(1, centres.length).allMatch(line -> {
                int width = bounds.offsets()[2 * line + 1] - bounds.offsets()[2 * line];
                return Math.abs(Math.IEEEremainder(stepTo(line), width)) <= width / 10.0;
            });
        }

        boolean mayBeCoarsened() {
            return stepTo(1) <= (long) MAX_LINES_COARSENED * (bounds.offsets()[1] - bounds.offsets()[0]);
        }

        private int stepTo(int line) {
            return Microdegrees.eastward(centres[line - 1], centres[line]);
        }
    }

    RectilinearGrid addedTo(GridAxes axes, CoordinateFrame frame) throws IOException {
        RectilinearGrid grid = axes.grid();
        int[] latitudes = IntStream.range(0, grid.rows()).map(grid::latitude).toArray();
        int[] longitudes =
                IntStream.range(0, grid.columns()).map(grid::longitude).toArray();
        var rows = new Axis(frame.latitude(), latitudes, of(frame.latitude(), frame, axes.fileRows(), latitudes));
        var columns =
                new Axis(frame.longitude(), longitudes, of(frame.longitude(), frame, axes.fileColumns(), longitudes));
        if (isSample) {
            settleGaps(List.of(rows, columns));
        }
        return rows.bounds.isGiven() || columns.bounds.isGiven() ? grid.with(rows.bounds, columns.bounds) : grid;
    }

    /** xarray's {@code interp} and {@code coarsen} keep the width of the bounds, and so leave a gap between all cells. */
    private void settleGaps(List<Axis> axes) {
        List<Axis> gapped = axes.stream().filter(Axis::hasGapsThroughout).toList();
        boolean mayBeCoarsened = gapped.size() == axes.size()
                && gapped.stream().allMatch(Axis::mayBeCoarsened)
                && !STRIDE.matcher(history).find();
        if (!draft.settled().has(ReadingKey.GAPS)
                && (mayBeCoarsened || !gapped.stream().allMatch(Axis::mayBeThinned))) {
            draft.ask(
                    ("by %s, a gap lies between all its cells, as when bounds are left over from a finer grid. To let"
                                    + " cells end midway between their centres, give `--ignore %1$s`; if the gaps are"
                                    + " real, `--gaps real`")
                            .formatted(gapped.stream()
                                    .map(axis -> axis.array.attributes().text("bounds"))
                                    .collect(Collectors.joining(","))),
                    ReadingKey.GAPS,
                    Reading.OPEN);
        }
        for (Axis axis : axes) {
            if (axis.hasGaps()) {
                draft.note("extents along " + axis.array.name(), "by its bounds; their gaps belong to no cell");
            } else if (!axis.bounds.isGiven()
                    && axis.array.attributes().text(NOTE).endsWith("with gaps")
                    && !isIgnored(NOTE)) {
                draft.ask(
                        ("%s comes from a dataset with gaps between its cells, but lacks their bounds. Ingest an export"
                                        + " of that; or to let cells end midway between their centres, give `--ignore %s`")
                                .formatted(axis.array.name(), NOTE));
            }
        }
    }

    private boolean isIgnored(String name) {
        return draft.settled().items(ReadingKey.IGNORE).contains(name);
    }

    private AxisBounds of(FileArray axis, CoordinateFrame frame, int[] fileLines, int[] centres) throws IOException {
        Optional<FileArray> found = directory
                .seenFrom(axis, axis.attributes().text("bounds"))
                .filter(array ->
                        !isIgnored(array.name()) && !isIgnored(axis.attributes().text("bounds")));
        if (found.isEmpty()) {
            return AxisBounds.NONE;
        }
        FileArray bounds = found.get();
        Optional<double[]> constant = read(bounds, axis, frame.timeDimensions(), cache);
        if (constant.isEmpty()) {
            return doubt(bounds, "is not the same two numbers for each value of " + axis.name() + " throughout");
        }
        double[] degrees = constant.get();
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
                return doubt(
                        bounds,
                        "gives the cell at %s the bounds %s and %s, which do not enclose it"
                                .formatted(Microdegrees.toDegrees(centres[line]), one, other));
            }
            offsets[2 * line] = Math.min(lower, 0);
            offsets[2 * line + 1] = Math.max(upper, 0);
        }
        return new AxisBounds(offsets);
    }

    private static int offset(double degrees, int centre) {
        return Microdegrees.wrap(Microdegrees.longitude(degrees) - centre);
    }

    private AxisBounds doubt(FileArray bounds, String fault) {
        if (asks) {
            draft.ask("%1$s %2$s. Correct them; or to let cells end midway between their centres, give `--ignore %1$s`"
                    .formatted(bounds.name(), fault));
        }
        return AxisBounds.NONE;
    }

    /**
     * Two for each line, unless they have another shape, or change along another dimension. Like its axis, a float32 array
     * is read as its shortest decimals, and has no valid range.
     */
    static Optional<double[]> read(FileArray bounds, FileArray axis, List<ArrayDimension> times, ChunkCache cache)
            throws IOException {
        ArrayDimension along = axis.dimensions().getFirst();
        var others = new ArrayList<>(bounds.dimensions());
        boolean isAlongAxis = others.remove(along);
        Optional<ArrayDimension> sides = others.reversed().stream()
                .filter(dimension -> dimension.length() == 2 && !times.contains(dimension))
                .findFirst();
        if (!isAlongAxis || sides.isEmpty()) {
            return Optional.empty();
        }
        others.remove(sides.get());
        var reader =
                new PlaneReader(ValidRange.without(bounds), ArrayPlane.inFileOrder(List.of(along), sides.get()), cache);
        double[] first = valuesAt(0, others, reader, along);
        for (int copy = 1; copy < ArrayPlane.oneColumn(others).rows(); copy++) {
            if (!Arrays.equals(first, valuesAt(copy, others, reader, along))) {
                return Optional.empty();
            }
        }
        var decoder = new ValueDecoder(bounds);
        if (decoder.type() == NumberType.FLOAT32 && !decoder.isPacked()) {
            Arrays.setAll(first, index -> Double.parseDouble(Float.toString((float) first[index])));
        }
        return Optional.of(first);
    }

    private static double[] valuesAt(int copy, List<ArrayDimension> others, PlaneReader reader, ArrayDimension along)
            throws IOException {
        var place = new HashMap<ArrayDimension, Integer>();
        ArrayPlane.locate(copy, others, place);
        LayerValues values = reader.read(place, 0, along.length());
        return IntStream.range(0, values.length()).mapToDouble(values::value).toArray();
    }
}
