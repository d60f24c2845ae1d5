package org.trixel.compute;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.compute.plain.PlainScanner;
import org.trixel.compute.rows.RowScanner;
import org.trixel.compute.rows.loops.FloatScale;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.scan.TileScanner;
import org.trixel.job.Job;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.piece.rows.Coding;
import org.trixel.testing.RandomSearch;

/** The row engine against the general path, on every kind of values, for numbers of steps that fold in every way. */
class RowScannerTest {
    private static final int KINDS = 14;
    private static final List<Integer> STEPS = List.of(1, 2, 3, 5, 8, 11, 17, 33);

    static IntStream seeds() {
        return RandomSearch.seeds(KINDS);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void anyValuesGiveThePlainAnswer(int seed) {
        Random random = new Random(seed);
        int steps = STEPS.get(random.nextInt(STEPS.size()));
        int size = random.nextBoolean() ? 100_000 : 5_000_000;
        Map<String, Archive> archives = Map.of(
                "d", series("d", size, steps, Math.floorMod(seed, KINDS), random),
                "p",
                        series(
                                "p",
                                size * List.of(2, 2, 5, 1).get(random.nextInt(4)) / 2,
                                steps,
                                random.nextInt(KINDS),
                                random));
        Store store = new Store(archives, new Tiling(random.nextInt(2), 96 * Calendar.HOUR_MILLIS), random);
        for (String compute : List.of(
                "s: sum(d.a), n: count(d.b), t: sum(p.a)",
                "v: var(d.a), l: min(d.a), g: max(d.a - p.a), w: 'mean(d.a, cos(radians(lat)))', x: sum(d.a * p.a)",
                "s: sum(near.a), g: max(near.a + d.b), c: 'corr(d.a, p.b)'")) {
            String near = compute.contains("near")
                    ? ", near: {dataset: d, match: window, rows: 1, columns: 2, reduce: %s%s}"
                            .formatted(pick(random, "sum", "mean", "min"), pick(random, "", ", within: 1h"))
                    : "";
            String text = """
                    from: d
                    time: [2020-02-28, 2020-03-03]
                    join: {p: {match: cell, within: 30m}%s}
                    where: %s
                    group: {%s}
                    compute: {%s}
                    """.formatted(
                            near,
                            pick(
                                    random,
                                    "1",
                                    "p.b == 0",
                                    "p.a > 0.3 or d.b == 1",
                                    "d.a <= 280 and p.b < 2",
                                    "d.a > -0.01",
                                    "p.a != 0"),
                            pick(random, "time: month", "degrees: 1, time: day", "grid: d", "degrees: 30, time: hour"),
                            compute);
            Job job = RandomJobs.bind(text, archives);
            assertThat(RowScanner.canScan(job)).isTrue();
            assertThat(run(job, store, random, RowScanner::new)
                            .firstDifferenceFrom(run(job, store, random, PlainScanner::new)))
                    .as("seed %s, %s steps:%n%s", seed, steps, text)
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(doubles = {1e-1, 1e-2, 1e-3, 1e-4, 0x1p-10})
    void multiplyingInFloatsGivesEveryCodesNumber(double step) {
        int max = FloatScale.MAX_MULTIPLE;
        Coding coding = new Coding(-1, Coding.Kind.STEPPED, step, 0, Packing.NONE, -max, max, 0, 0);
        FloatScale scale = FloatScale.of(coding, 0);
        assertThat(FloatScale.canMultiply(step)).isTrue();
        assertThat(IntStream.rangeClosed(-max, max).filter(code -> scale.number(code) != coding.number(code, 0)))
                .isEmpty();
    }

    private static Answer run(Job job, Store store, Random random, BiFunction<Job, ScanState, TileScanner> scanners) {
        return ShuffledRun.run(
                job,
                store,
                random,
                (_, chunk, query, mayShare) ->
                        new ChunkScan(job, new ScanState(job, chunk, query, mayShare), scanners));
    }

    /** With the larger cells it goes round the globe, and its last strip is not full. */
    private static Archive series(String name, int size, int steps, int kind, Random random) {
        int rows = Math.min(34, 170_000_000 / size);
        int columns = Math.min(75, 360_000_000 / size);
        RectilinearGrid grid = new RectilinearGrid(
                IntStream.range(0, rows)
                        .map(row -> size * (row - rows / 2) + 1000)
                        .toArray(),
                IntStream.range(0, columns)
                        .map(column -> size * (column - columns / 2) + 1000)
                        .toArray());
        int cells = rows * columns;
        int[] latitudes = IntStream.range(0, cells)
                .map(cell -> grid.latitude(cell / columns))
                .toArray();
        int[] longitudes = IntStream.range(0, cells)
                .map(cell -> grid.longitude(cell % columns))
                .toArray();
        Schema schema =
                RandomArchives.dataset(name, grid, Schema.Timing.INSTANTS).schema();
        int missingEvery = random.nextBoolean() ? Integer.MAX_VALUE : 300;
        List<Archive.Field> fields = new ArrayList<>();
        for (int step = 0; step < steps; step++) {
            long[] times = new long[cells];
            Arrays.fill(times, RandomArchives.START + step * Calendar.HOUR_MILLIS);
            IntToDoubleFunction draw = values(kind, step, random);
            double[] values = IntStream.range(0, cells)
                    .mapToDouble(cell -> random.nextInt(missingEvery) == 0 ? Double.NaN : draw.applyAsDouble(cell))
                    .toArray();
            LayerValues mask = new LayerValues.Doubles(
                    random.ints(cells, 0, 3).asDoubleStream().toArray(), Packing.NONE);
            fields.add(new Archive.Field(
                    IngestUnit.Step.at(times[0]),
                    columns,
                    latitudes,
                    longitudes,
                    times,
                    List.of(new LayerValues.Doubles(values, packing(kind, step)), mask)));
        }
        return new Archive(new Dataset(name, schema, new Halo(size * 300L, Calendar.HOUR_MILLIS), Map.of()), fields);
    }

    private static IntToDoubleFunction values(int kind, int step, Random random) {
        IntPredicate isWet = cell -> (cell / 23 + step) % 5 == 0;
        return switch (kind) {
            case 0 -> cell -> isWet.test(cell) ? (float) (random.nextInt(1, 200_000) * 0.01) : 0;
            case 1 -> cell -> isWet.test(cell) ? (float) Math.exp(4 * random.nextGaussian()) : 0;
            case 2 -> _ -> (float) random.nextGaussian(280, 20);
            case 3 -> _ -> random.nextInt(99) == 0 ? -0.0 : (float) random.nextGaussian();
            // These fill the limbs of ints to the brim.
            case 4 -> cell -> cell % 2000 == 7 ? 0x1p-16 + 0x1p-39 : Math.nextDown(4f);
            case 5 -> _ -> random.nextGaussian(-3, 1);
            case 6 -> _ -> Math.scalb(random.nextGaussian(), random.nextInt(-1070, 1020));
            case 7 -> _ -> Math.scalb(random.nextGaussian(), 30 * step - 600);
            case 8 -> _ -> random.nextInt();
            case 9, 10, 11 -> _ -> random.nextInt(-32_767, 32_767);
            case 12 -> cell -> isWet.test(cell) ? random.nextInt(60_000) : 0;
            default -> cell -> isWet.test(cell) ? 0 : random.nextInt(16_384, 16_400);
        };
    }

    private static Packing packing(int kind, int step) {
        return switch (kind) {
            case 9 -> new Packing(0.0017, 271.3);
            case 10 -> new Packing(-0.00123, 0.456);
            case 11 -> new Packing(0.001 + 0.0001 * Math.floor(step / 3.0), 280 + Math.floor(step / 3.0));
            case 12, 13 -> new Packing(0.0173, 0);
            default -> Packing.NONE;
        };
    }

    private static String pick(Random random, String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
