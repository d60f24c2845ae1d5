package org.trixel.compute;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.trixel.job.Job;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;

/** One whole patch for 40 steps, with values chosen so that any overflow or lost bit in the dense totals shows. */
class DenseTotalsTest {
    private static final int STEPS = 40;
    private static final int ROWS = 32;
    private static final int COLUMNS = 64;
    private static final int CELLS = ROWS * COLUMNS;

    enum Kind {
        /**
         * The first step fixes a mantissa range of 128 K around 280 K. The others fill its very top, low bits and all.
         */
        TOP_OF_THE_RANGE,
        /** Leaves its mantissa range at either end, and crosses 256, where the quantum changes. */
        DRIFTING,
        NEGATIVE_HUNDREDTHS,
        PACKED,
        /** The second half undoes the first in another order, so the sum is whatever was lost. */
        CANCELLING,
        /** So is the variance, nearly. */
        NEARLY_EQUAL
    }

    @ParameterizedTest
    @EnumSource
    void theyGiveTheNaiveAnswer(Kind kind) {
        Random random = new Random(kind.ordinal());
        Map<String, Archive> archives = Map.of("d", series("d", kind, random));
        Store store = new Store(archives, new Tiling(0, 96 * Calendar.HOUR_MILLIS), random);
        for (String rest : List.of(
                "compute: {s: sum(d.a), n: count(d.a)}",
                "compute: {s: sum(d.a), v: var(d.a), l: min(d.a), g: max(d.a)}",
                "where: d.b\ngroup: {degrees: 1}\ncompute: {v: var(d.a), l: min(d.a), g: max(d.a)}",
                "where: d.b\ngroup: {degrees: 2}\ncompute: {v: var(d.a - 0.1), w: 'mean(d.a, lat)', g: max(d.a / d.b)}")) {
            Job job = RandomJobs.bind("from: d\ntime: [2020-02-28, 2020-03-03]\n" + rest, archives);
            assertThat(ShuffledRun.run(job, store, random, ChunkScan::new)
                            .firstDifferenceFrom(NaiveEngine.run(job, archives)))
                    .as(rest)
                    .isEmpty();
        }
    }

    /** Some of these additions round, and must be left to the general path. */
    @ParameterizedTest
    @EnumSource
    void soDoSumsAndDifferences(Kind kind) {
        Random random = new Random(kind.ordinal());
        Kind other = Kind.values()[(kind.ordinal() + 2) % Kind.values().length];
        Map<String, Archive> archives = Map.of("d", series("d", kind, random), "e", series("e", other, random));
        Store store = new Store(archives, new Tiling(0, 96 * Calendar.HOUR_MILLIS), random);
        for (String rest : List.of(
                "compute: {s: sum(d.a - e.a), t: sum(e.b - d.a), n: count(d.a + e.a), u: sum(d.a - 273.15)}",
                "where: d.b and e.b < 2\ngroup: {degrees: 1}\ncompute: {s: sum(d.a + e.a), t: sum(1000.1 - d.a)}",
                "where: d.a > -2 and d.b and d.a <= 300\ngroup: {degrees: 2, time: day}\ncompute: {m: mean(d.a)}")) {
            Job job = RandomJobs.bind(
                    "from: d\njoin: {e: {match: cell, within: 30m}}\ntime: [2020-02-28, 2020-03-03]\n" + rest,
                    archives);
            assertThat(ShuffledRun.run(job, store, random, ChunkScan::new)
                            .firstDifferenceFrom(NaiveEngine.run(job, archives)))
                    .as(rest)
                    .isEmpty();
        }
    }

    private static Archive series(String name, Kind kind, Random random) {
        RectilinearGrid grid = new RectilinearGrid(
                IntStream.range(0, ROWS).map(row -> 20_050_000 + 100_000 * row).toArray(),
                IntStream.range(0, COLUMNS)
                        .map(column -> 10_050_000 + 100_000 * column)
                        .toArray());
        int[] latitudes = IntStream.range(0, CELLS)
                .map(cell -> grid.latitude(cell / COLUMNS))
                .toArray();
        int[] longitudes = IntStream.range(0, CELLS)
                .map(cell -> grid.longitude(cell % COLUMNS))
                .toArray();
        List<Archive.Field> fields = new ArrayList<>();
        for (int step = 0; step < STEPS; step++) {
            long[] times = new long[CELLS];
            Arrays.fill(times, RandomArchives.START + step * Calendar.HOUR_MILLIS);
            LayerValues mask = new LayerValues.Doubles(
                    random.ints(CELLS, 0, 3).asDoubleStream().toArray(), Packing.NONE);
            fields.add(new Archive.Field(
                    IngestUnit.Step.at(times[0]),
                    COLUMNS,
                    latitudes,
                    longitudes,
                    times,
                    List.of(values(kind, step), mask)));
        }
        Dataset dataset = RandomArchives.dataset(name, grid, Schema.Timing.INSTANTS);
        return new Archive(dataset, fields);
    }

    private static LayerValues values(Kind kind, int step) {
        Random random = new Random(kind == Kind.CANCELLING ? step % (STEPS / 2) : step);
        double[] values = new double[CELLS];
        for (int cell = 0; cell < CELLS; cell++) {
            values[(cell + 7 * step) % CELLS] = value(kind, step, random);
        }
        return new LayerValues.Doubles(values, kind == Kind.PACKED ? new Packing(0.0017, 271.3) : Packing.NONE);
    }

    private static double value(Kind kind, int step, Random random) {
        return switch (kind) {
            case TOP_OF_THE_RANGE -> (step == 0 ? 280 : 344) - random.nextInt(1, 4) * 0x1p-15;
            case DRIFTING -> (float) (260 + 150 * Math.sin(step / 5.0) + 9 * random.nextDouble());
            case NEGATIVE_HUNDREDTHS -> (float) (random.nextInt(-400, -100) * 0.01);
            case PACKED -> random.nextInt(50) == 0 ? Double.NaN : random.nextInt(-30_000, 30_000);
            case CANCELLING ->
                Math.scalb(1 + random.nextDouble(), random.nextInt(40) == 0 ? -random.nextInt(45) : 0)
                        * (step < STEPS / 2 ? 1 : -1);
            case NEARLY_EQUAL -> 1.7 + random.nextInt(8) * 0x1p-52;
        };
    }
}
