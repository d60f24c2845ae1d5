package org.trixel.compute;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.trixel.compute.exact.ExactSums;
import org.trixel.compute.grid.GridScanner;
import org.trixel.compute.plain.PlainScanner;
import org.trixel.compute.point.PointScanner;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.scan.TileScanner;
import org.trixel.compute.state.Moments;
import org.trixel.compute.wire.WireReader;
import org.trixel.compute.wire.WireWriter;
import org.trixel.job.Job;
import org.trixel.job.group.Chunk;
import org.trixel.job.group.Grouping;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;

/**
 * Fails if a fast path accepts a part of {@link Moments} that it does not compute. Every set of parts, whether or not
 * an aggregate asks for it yet, is scanned over data that suits each fast path, and compared with the general path.
 */
class FastPathPartsTest {
    private static final int STEPS = 20;
    private static final int ROWS = 32;
    private static final int COLUMNS = 64;
    private static final int CELLS = ROWS * COLUMNS;

    enum FastPath {
        COLUMN_TOTALS,
        NARROW_TOTALS,
        STRIP_TOTALS,
        LOCAL_GROUP_TOTALS_OF_A_LAYER,
        LOCAL_GROUP_TOTALS_OF_A_FORMULA
    }

    @ParameterizedTest
    @EnumSource
    void everySetOfPartsIsComputedOrLeftToTheGeneralPath(FastPath path) {
        Random random = new Random(1);
        DoubleSupplier temperatures = () -> 280 + 10 * random.nextDouble();
        DoubleSupplier rain = () -> random.nextInt(8) == 0 ? temperatures.getAsDouble() : 0;
        switch (path) {
            case COLUMN_TOTALS -> check(grid(rain), "d.a", GridScanner::new);
            case NARROW_TOTALS -> check(grid(temperatures), "d.a", GridScanner::new);
            case STRIP_TOTALS -> check(grid(temperatures), "d.a * 1000.1", GridScanner::new);
            case LOCAL_GROUP_TOTALS_OF_A_LAYER -> check(swath(temperatures), "d.a", PointScanner::new);
            case LOCAL_GROUP_TOTALS_OF_A_FORMULA -> check(swath(temperatures), "d.a * 2", PointScanner::new);
        }
    }

    private static void check(Archive archive, String argument, BiFunction<Job, ScanState, TileScanner> fast) {
        Map<String, Archive> archives = Map.of("d", archive);
        Store store = new Store(archives, new Tiling(0, 96 * Calendar.HOUR_MILLIS), new Random(1));
        Job job = RandomJobs.bind(
                "from: d\ntime: [2020-02-28, 2020-03-03]\ncompute: {n: count(" + argument + ")}", archives);
        for (Set<Moments.Part> parts : Sets.powerSet(EnumSet.allOf(Moments.Part.class))) {
            assertThat(scan(job, store, parts, fast))
                    .as("%s", parts)
                    .containsEntry("count", (double) STEPS * CELLS)
                    .isEqualTo(scan(job, store, parts, PlainScanner::new));
        }
    }

    /** Scans the job's one argument, for its one group, into a state with these parts. */
    private static Map<String, Double> scan(
            Job job, Store store, Set<Moments.Part> parts, BiFunction<Job, ScanState, TileScanner> scanners) {
        Chunk chunk = new Grouping(
                        job.timeGroups(),
                        job.grouping().by(),
                        job.spaceGroups(),
                        job.region(),
                        job.groupsPerChunk(),
                        job.grouping().stamps())
                .chunks(store.tiling())
                .iterator()
                .next();
        ScanState state = new ScanState(job, chunk, new byte[0], true);
        Moments moments = new Moments(parts);
        state.targets().replaceAll(target -> new ScanState.Target(target.argument(), moments));
        store.tilesOf(job, chunk).forEach(scanners.apply(job, state)::scan);

        WireWriter out = new WireWriter();
        moments.write(new int[] {0}, out);
        WireReader in = new WireReader(out.toBytes());
        Map<String, Double> values = new LinkedHashMap<>();
        values.put("count", (double) in.readColumn(1)[0]);
        for (Moments.Part part : Sets.immutableEnumSet(parts)) {
            switch (part) {
                case SUM, SQUARES -> readSum(part.name(), in, values);
                case MIN, MAX -> values.put(part.name(), Double.longBitsToDouble(in.readColumn(1)[0]));
            }
        }
        assertThat(in.isAtEnd()).as("every part was read").isTrue();
        return values;
    }

    /** Also gives what rounding the sum loses, so that an error in its lowest bits shows. */
    private static void readSum(String name, WireReader in, Map<String, Double> values) {
        ExactSums sum = new ExactSums(1);
        sum.merge(new int[] {0}, in);
        values.put(name, sum.round(0));
        sum.add(0, -sum.round(0));
        values.put(name + " remainder", sum.round(0));
    }

    private static Archive grid(DoubleSupplier values) {
        RectilinearGrid grid = new RectilinearGrid(
                IntStream.range(0, ROWS).map(FastPathPartsTest::coordinate).toArray(),
                IntStream.range(0, COLUMNS).map(FastPathPartsTest::coordinate).toArray());
        return archive(grid, values);
    }

    private static Archive swath(DoubleSupplier values) {
        return archive(new Geometry.Swath(), values);
    }

    private static int coordinate(int index) {
        return 20_050_000 + 100_000 * index;
    }

    private static Archive archive(Geometry geometry, DoubleSupplier values) {
        int[] latitudes = IntStream.range(0, CELLS)
                .map(cell -> coordinate(cell / COLUMNS))
                .toArray();
        int[] longitudes = IntStream.range(0, CELLS)
                .map(cell -> coordinate(cell % COLUMNS))
                .toArray();
        List<Archive.Field> fields = new ArrayList<>();
        for (int step = 0; step < STEPS; step++) {
            long[] times = new long[CELLS];
            Arrays.fill(times, RandomArchives.START + step * Calendar.HOUR_MILLIS);
            float[] floats = new float[CELLS];
            for (int cell = 0; cell < CELLS; cell++) {
                floats[cell] = (float) values.getAsDouble();
            }
            LayerValues layer = new LayerValues.Floats(floats, Packing.NONE);
            IngestUnit unit = geometry instanceof Geometry.Swath
                    ? new IngestUnit.Granule("g" + step)
                    : IngestUnit.Step.at(times[0]);
            fields.add(new Archive.Field(unit, COLUMNS, latitudes, longitudes, times, List.of(layer, layer)));
        }
        return new Archive(RandomArchives.dataset("d", geometry, Schema.Timing.INSTANTS), fields);
    }
}
