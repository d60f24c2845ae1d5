package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.Dimension;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.Unreadable;
import org.trixel.model.cells.Unit;
import org.trixel.model.cells.Values;
import org.trixel.model.dataset.Schema;
import org.trixel.model.time.TimeRange;

/** A file's units: a grid's time steps, or a swath's one granule. */
record Steps(Schema.Timing timing, List<Unit> units) {
    private static final int MOST_STEPS = 1 << 21;

    /** The one step of a file that is dated by its attributes. */
    static Steps of(Coverage coverage) {
        return new Steps(
                coverage.period().length() == 0 ? Schema.Timing.INSTANTS : Schema.Timing.BOUNDED,
                List.of(new Unit.Step(coverage.time(), coverage.period())));
    }

    static Steps ofGranule(String name) {
        return new Steps(Schema.Timing.INSTANTS, List.of(new Unit.Granule(name)));
    }

    static Steps of(Frame frame, String granule, Directory directory, ChunkCache cache) throws IOException {
        if (frame.isSwath()) {
            return ofGranule(granule);
        }
        if (frame.clock().isEmpty()) {
            return new Steps(Schema.Timing.TIMELESS, List.of(Unit.Step.TIMELESS));
        }
        Clock clock = frame.clock().get();
        double count =
                clock.dimensions().stream().mapToDouble(Dimension::length).reduce(1, (a, b) -> a * b);
        if (count < 1 || count > MOST_STEPS) {
            throw new Unreadable("it has %.0f time steps, and a file may have 1 to %d", count, MOST_STEPS);
        }
        long[] times = times(clock, Plane.oneColumn(clock.dimensions()), cache);
        Optional<FileArray> bounds = clock instanceof Clock.Elapsed elapsed
                ? directory.seenFrom(
                        elapsed.array(), elapsed.array().attributes().text("bounds"))
                : Optional.empty();
        if (bounds.isEmpty()) {
            return new Steps(
                    Schema.Timing.INSTANTS,
                    Arrays.stream(times).<Unit>mapToObj(Unit.Step::at).toList());
        }
        long[] ends = ends((Clock.Elapsed) clock, bounds.get(), cache);
        return new Steps(
                Schema.Timing.BOUNDED,
                IntStream.range(0, times.length)
                        .<Unit>mapToObj(step -> new Unit.Step(times[step], between(ends[2 * step], ends[2 * step + 1])))
                        .toList());
    }

    boolean isGranule() {
        return units.getFirst() instanceof Unit.Granule;
    }

    boolean areTimeSteps() {
        return timing != Schema.Timing.TIMELESS && !isGranule();
    }

    /** Bounds have their time's units and calendar, unless they state their own. */
    private static long[] ends(Clock.Elapsed time, FileArray bounds, ChunkCache cache) throws IOException {
        List<Dimension> vertices = bounds.dimensions().stream()
                .filter(dimension -> !time.dimensions().contains(dimension))
                .toList();
        if (vertices.size() != 1
                || vertices.getFirst().length() != 2
                || bounds.dimensions().size() != time.dimensions().size() + 1) {
            throw new Unreadable(
                    "the time bounds, %s, are not two numbers for each step. Correct or remove them", bounds.path());
        }
        String own = bounds.attributes().text("units");
        TimeUnits units = TimeUnits.resembles(own)
                ? TimeUnits.parse(own, time.array().attributes().text("calendar"))
                : time.units();
        return times(
                new Clock.Elapsed(bounds, time.units().countsLeapSeconds() ? units.countingLeapSeconds() : units),
                Plane.inFileOrder(time.dimensions(), vertices.getFirst()),
                cache);
    }

    private static long[] times(Clock clock, Plane plane, ChunkCache cache) throws IOException {
        var columns = new ArrayList<Values>();
        for (FileArray array : clock.arrays()) {
            columns.add(PlaneReader.readAll(array, plane, cache));
        }
        long[] times = clock.times(columns);
        if (Arrays.stream(times).anyMatch(time -> time == TimeUnits.NONE)) {
            throw new Unreadable(
                    "%s is missing for some step. Remove such steps, or give them times",
                    Directory.list(clock.arrays()));
        }
        return times;
    }

    private static TimeRange between(long one, long other) {
        return new TimeRange(Math.min(one, other), Math.max(one, other));
    }
}
