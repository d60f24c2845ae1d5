package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.dataset.Schema;
import org.trixel.model.time.TimeRange;

/**
 * The units of ingest that a file holds: a grid's time steps, with their bounds if it has any, or a swath's one
 * granule. These are not units of measurement.
 */
record FileIngestUnits(Schema.Timing timing, List<IngestUnit> units) {
    private static final int MAX_STEPS = 1 << 21;

    /** The one step of a file that is dated by its attributes. */
    static FileIngestUnits of(TimeCoverage coverage) {
        return new FileIngestUnits(
                coverage.period().length() == 0 ? Schema.Timing.INSTANTS : Schema.Timing.BOUNDED,
                List.of(new IngestUnit.Step(coverage.time(), coverage.period())));
    }

    static FileIngestUnits ofGranule(String name) {
        return new FileIngestUnits(Schema.Timing.INSTANTS, List.of(new IngestUnit.Granule(name)));
    }

    static FileIngestUnits of(CoordinateFrame frame, String granule, ArrayDirectory directory, ChunkCache cache)
            throws IOException {
        if (frame.isSwath()) {
            return ofGranule(granule);
        }
        if (frame.time().isEmpty()) {
            return new FileIngestUnits(Schema.Timing.TIMELESS, List.of(IngestUnit.Step.TIMELESS));
        }
        TimeCoordinates timeCoordinates = frame.time().get();
        double count = timeCoordinates.dimensions().stream()
                .mapToDouble(ArrayDimension::length)
                .reduce(1, (a, b) -> a * b);
        if (count < 1 || count > MAX_STEPS) {
            throw new UnreadableFile("it has %.0f time steps, and a file may have 1 to %d", count, MAX_STEPS);
        }
        long[] times = times(timeCoordinates, ArrayPlane.oneColumn(timeCoordinates.dimensions()), cache);
        Optional<FileArray> bounds = timeCoordinates instanceof TimeCoordinates.Elapsed elapsed
                ? directory.seenFrom(
                        elapsed.array(), elapsed.array().attributes().text("bounds"))
                : Optional.empty();
        if (bounds.isEmpty()) {
            return new FileIngestUnits(
                    Schema.Timing.INSTANTS,
                    Arrays.stream(times)
                            .<IngestUnit>mapToObj(IngestUnit.Step::at)
                            .toList());
        }
        long[] ends = ends((TimeCoordinates.Elapsed) timeCoordinates, bounds.get(), cache);
        return new FileIngestUnits(
                Schema.Timing.BOUNDED,
                IntStream.range(0, times.length)
                        .<IngestUnit>mapToObj(step ->
                                new IngestUnit.Step(times[step], between(ends[2 * step], ends[2 * step + 1])))
                        .toList());
    }

    FileIngestUnits withoutBounds() {
        return timing != Schema.Timing.BOUNDED
                ? this
                : new FileIngestUnits(
                        Schema.Timing.INSTANTS,
                        units.stream()
                                .<IngestUnit>map(unit -> IngestUnit.Step.at(((IngestUnit.Step) unit).time()))
                                .toList());
    }

    FileIngestUnits only(List<Integer> indices) {
        return new FileIngestUnits(timing, indices.stream().map(units::get).toList());
    }

    boolean isGranule() {
        return units.getFirst() instanceof IngestUnit.Granule;
    }

    boolean areTimeSteps() {
        return timing != Schema.Timing.TIMELESS && !isGranule();
    }

    static boolean hasShapeOfBounds(FileArray array, TimeCoordinates time) {
        List<ArrayDimension> vertices = verticesOf(array, time);
        return vertices.size() == 1
                && vertices.getFirst().length() == 2
                && array.dimensions().size() == time.dimensions().size() + 1;
    }

    private static List<ArrayDimension> verticesOf(FileArray bounds, TimeCoordinates time) {
        return bounds.dimensions().stream()
                .filter(dimension -> !time.dimensions().contains(dimension))
                .toList();
    }

    /** Bounds have their time's units and calendar, unless they state their own. */
    static long[] ends(TimeCoordinates.Elapsed time, FileArray bounds, ChunkCache cache) throws IOException {
        if (!hasShapeOfBounds(bounds, time)) {
            throw new UnreadableFile(
                    "the time bounds, %s, are not two numbers for each step. Correct or remove them", bounds.path());
        }
        String own = bounds.attributes().text("units");
        TimeUnits units = TimeUnits.resembles(own)
                ? TimeUnits.parse(own, time.array().attributes().text("calendar"))
                : time.units();
        return times(
                new TimeCoordinates.Elapsed(
                        bounds, time.units().countsLeapSeconds() ? units.countingLeapSeconds() : units),
                ArrayPlane.inFileOrder(
                        time.dimensions(), verticesOf(bounds, time).getFirst()),
                cache);
    }

    private static long[] times(TimeCoordinates timeCoordinates, ArrayPlane plane, ChunkCache cache)
            throws IOException {
        var columns = new ArrayList<LayerValues>();
        for (FileArray array : timeCoordinates.arrays()) {
            // An axis has no missing values, and tools that join files keep the first one's valid range. Flags are
            // negative.
            LayerValues all = PlaneReader.readAll(array.isAxis() ? ValidRange.without(array) : array, plane, cache);
            columns.add(
                    IntStream.range(0, all.length()).anyMatch(step -> all.stored(step) < 0)
                            ? PlaneReader.readAll(array, plane, cache)
                            : all);
        }
        long[] times = timeCoordinates.times(columns);
        if (Arrays.stream(times).anyMatch(time -> time == TimeUnits.NONE)) {
            throw new UnreadableFile(
                    "%s is missing for some step. Remove such steps, or give them times",
                    ArrayDirectory.list(timeCoordinates.arrays()));
        }
        return times;
    }

    static TimeRange between(long one, long other) {
        return new TimeRange(Math.min(one, other), Math.max(one, other));
    }
}
