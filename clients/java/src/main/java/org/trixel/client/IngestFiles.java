package org.trixel.client;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.cut.UnitList;
import org.trixel.protocol.rpc.TaskGroup;

/**
 * The files of an ingest, and what their headers say: enough to divide them into {@link Part}s, without a cell being read.
 * Thread-safe.
 */
final class IngestFiles {
    /** A cell's position and time are about as much work as so many values. */
    private static final int VALUES_A_POSITION = 8;

    /** Holds every step, whatever its time. The node says which are out of range. */
    private static final TimeRange ANY_TIME = new TimeRange(Long.MIN_VALUE, Long.MAX_VALUE);

    /** Some steps of a file, or its granule. */
    record Slice(int file, TimeRange times, long values) {}

    /** What one node cuts. */
    record Part(List<Slice> slices) {
        long values() {
            return slices.stream().mapToLong(Slice::values).sum();
        }
    }

    /** @param steps in order; empty for a granule */
    private record Header(long[] steps, String granule, long cellsOfUnit, String name, Supplier<String> edition) {
        static Header of(CellSource source) {
            List<IngestUnit> units = source.units();
            long[] steps = units.stream()
                    .filter(IngestUnit.Step.class::isInstance)
                    .mapToLong(unit -> ((IngestUnit.Step) unit).time())
                    .sorted()
                    .toArray();
            String granule =
                    !units.isEmpty() && units.getFirst() instanceof IngestUnit.Granule(String name) ? name : "";
            return new Header(
                    steps, granule, (long) source.rows() * source.columns(), source.name(), source.presentEdition());
        }

        boolean hasUnitsOf(Header other) {
            return Arrays.equals(steps, other.steps) && granule.equals(other.granule);
        }

        int units() {
            return granule.isEmpty() ? steps.length : 1;
        }
    }

    private final List<Function<Dataset, CellSource>> files;
    private final Dataset dataset;
    private final List<Header> headers = new ArrayList<>();
    private final long valuesOfCell;

    /** A caller may give one source for every opening of a file, and a source is for one thread at a time. */
    private final LoadingCache<CellSource, Lock> locks =
            CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(() -> new ReentrantLock()));

    private IngestFiles(List<Function<Dataset, CellSource>> files, Dataset dataset) {
        this.files = files;
        this.dataset = dataset;
        boolean hasPositions = !(dataset.schema().geometry() instanceof RectilinearGrid);
        valuesOfCell = dataset.schema().layerCount() + (hasPositions ? VALUES_A_POSITION : 0L);
    }

    /** Opens each file, several at a time. */
    static IngestFiles read(List<Function<Dataset, CellSource>> files, Dataset dataset) {
        IngestFiles read = new IngestFiles(files, dataset);
        TaskGroup.inOrder(
                IntStream.range(0, files.size()).boxed().toList(),
                2 * Runtime.getRuntime().availableProcessors(),
                file -> {
                    try (CellSource source = files.get(file).apply(dataset)) {
                        return Header.of(source);
                    }
                },
                read.headers::add);
        return read;
    }

    /** For a lone file that is open already. */
    static IngestFiles of(Function<Dataset, CellSource> file, CellSource open, Dataset dataset) {
        IngestFiles lone = new IngestFiles(List.of(file), dataset);
        lone.headers.add(Header.of(open));
        return lone;
    }

    long cells() {
        return headers.stream()
                .mapToLong(header -> header.cellsOfUnit() * header.units())
                .sum();
    }

    long values() {
        return cells() * valuesOfCell;
    }

    long valuesOfLargestUnit() {
        return valuesOfCell
                * headers.stream().mapToLong(Header::cellsOfUnit).max().orElse(0);
    }

    /** Whether they make one part, however the nodes and their buckets are. */
    boolean areFew(PartLimits limits) {
        return values() / 2 < limits.minValues()
                && headers.stream().mapToLong(Header::units).sum() <= limits.maxUnits();
    }

    /** Notes the edition of each file that lies in several parts. Returns a check that refuses any which has changed since. */
    Runnable pinEditions(List<Part> parts) {
        Set<Integer> seen = new HashSet<>();
        Map<Integer, String> pinned = new HashMap<>();
        parts.stream()
                .flatMap(part -> part.slices().stream())
                .filter(slice -> !seen.add(slice.file()))
                .forEach(slice -> pinned.computeIfAbsent(
                        slice.file(), file -> headers.get(file).edition().get()));
        return () -> pinned.forEach((file, edition) -> {
            if (!edition.equals(headers.get(file).edition().get())) {
                throw CellSource.changed(headers.get(file).name());
            }
        });
    }

    /** Opens a slice's file for the action. */
    void open(Slice slice, Consumer<CellSource> action) {
        try (CellSource source = files.get(slice.file()).apply(dataset)) {
            Lock lock = locks.getUnchecked(source);
            lock.lock();
            try {
                if (!Header.of(source).hasUnitsOf(headers.get(slice.file()))) {
                    throw CellSource.changed(source.name());
                }
                action.accept(new StepRange(source, slice.times()));
            } finally {
                lock.unlock();
            }
        }
    }

    /**
     * Guided self-scheduling: parts are large at first and shrink towards the end, so that all lanes finish together.
     * Refuses a step or a granule that comes twice.
     */
    List<Part> divide(PartLimits limits, long bucketMillis, int lanes) {
        PartSizes sizes = new PartSizes(limits, values(), lanes);
        return dataset.schema().geometry() instanceof Geometry.Swath
                ? divideGranules(sizes)
                : divideSteps(sizes, bucketMillis);
    }

    private List<Part> divideGranules(PartSizes sizes) {
        Map<String, Integer> fileOf = new HashMap<>();
        List<Part> parts = new ArrayList<>();
        for (int file = 0; file < files.size(); file++) {
            Header header = headers.get(file);
            Integer other = fileOf.putIfAbsent(header.granule(), file);
            if (other != null) {
                refuseTwice(List.of(other, file));
            }
            long values = header.cellsOfUnit() * valuesOfCell;
            if (sizes.beginsPart(values, /* isGoodPlace= */ true)) {
                parts.add(new Part(new ArrayList<>()));
            }
            parts.getLast().slices().add(new Slice(file, ANY_TIME, values));
        }
        return parts;
    }

    private List<Part> divideSteps(PartSizes sizes, long bucketMillis) {
        long[] steps = headers.stream()
                .flatMapToLong(header -> Arrays.stream(header.steps()))
                .sorted()
                .toArray();
        long valuesOfStep = valuesOfLargestUnit();
        RangeMap<Long, Part> parts = TreeRangeMap.create();
        for (int place = 0; place < steps.length; place++) {
            long step = steps[place];
            if (place > 0 && step == steps[place - 1]) {
                refuseTwice(IntStream.range(0, files.size())
                        .filter(file -> Arrays.binarySearch(headers.get(file).steps(), step) >= 0)
                        .boxed()
                        .toList());
            }
            boolean beginsBucket =
                    place == 0 || Math.floorDiv(step, bucketMillis) != Math.floorDiv(steps[place - 1], bucketMillis);
            if (sizes.beginsPart(valuesOfStep, beginsBucket)) {
                parts.put(Range.closedOpen(step, ANY_TIME.end()), new Part(new ArrayList<>()));
            }
        }
        IntStream.range(0, files.size())
                .filter(file -> headers.get(file).units() > 0)
                .boxed()
                .sorted(Comparator.comparingLong(file -> headers.get(file).steps()[0]))
                .forEach(file -> addSlices(file, parts));
        return List.copyOf(parts.asMapOfRanges().values());
    }

    private void addSlices(int file, RangeMap<Long, Part> parts) {
        Header header = headers.get(file);
        for (int first = 0, end; first < header.steps().length; first = end) {
            Map.Entry<Range<Long>, Part> part = requireNonNull(parts.getEntry(header.steps()[first]));
            TimeRange times =
                    new TimeRange(part.getKey().lowerEndpoint(), part.getKey().upperEndpoint());
            int found = Arrays.binarySearch(header.steps(), times.end());
            end = found < 0 ? -found - 1 : found;
            part.getValue().slices().add(new Slice(file, times, (end - first) * header.cellsOfUnit() * valuesOfCell));
        }
    }

    /** As the node that cut these files would, but before any cell is sent. */
    private void refuseTwice(List<Integer> clashing) {
        UnitList units = new UnitList(dataset.schema());
        clashing.forEach(file -> open(new Slice(file, ANY_TIME, 0), units::add));
    }
}
