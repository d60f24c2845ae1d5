package org.trixel.compute;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.trixel.compute.grid.GridScanner;
import org.trixel.compute.plain.PlainScanner;
import org.trixel.compute.scan.ScanState;
import org.trixel.job.Job;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.testing.RandomSearch;

/** Windows, offsets, {@code nearest} and {@code radius} between rectilinear grids give the general path's bits. */
class GridJoinsTest {
    private static final List<String> MATCHES = List.of("nearest", "radius", "window", "offset");

    private static final String SUMS = """
            from: d
            time: [2020-02-28, 2020-02-29T12:00:00]
            join: {p: {%s}}
            where: %s
            group: {%s}
            compute: {%s}
            """;

    static IntStream seeds() {
        return RandomSearch.seeds(12);
    }

    static IntStream manySeeds() {
        return RandomSearch.seeds(60);
    }

    /** On poles, seams and ties, and at distances that are exactly the limit. Each cell is a group. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("manySeeds")
    void awkwardGridsHaveTheSamePartners(int seed) {
        Random random = new Random(seed);
        for (String match : MATCHES) {
            RandomJoins.Case drawn = Stream.generate(() -> new RandomJoins(random).draw(match))
                    .filter(each -> each.archives().values().stream()
                            .allMatch(archive -> archive.dataset().schema().geometry() instanceof RectilinearGrid))
                    .findFirst()
                    .orElseThrow();
            String text = drawn.job().replaceFirst("(?s)compute: .*", "")
                    + "group: {grid: a}\ncompute: {u: sum(p.u), v: max(p.v), n: count(p.v)}";
            compare(text, drawn.archives(), random);
        }
    }

    /** Of many patches, and with every kind of values, in filters and in aggregates. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void largerGridsGiveTheSameAnswers(int seed) {
        Random random = new Random(seed);
        RandomArchives draw = new RandomArchives(random);
        Map<String, Archive> archives =
                Map.of("d", draw.grid("d", Schema.Timing.INSTANTS), "q", draw.gridWithClasses("q"));
        for (String match : MATCHES) {
            String text = """
                    from: d
                    time: [2020-02-28, 2020-02-29T04:00:00]
                    join: {p: {match: %s, %s}}
                    where: %s
                    group: {%s}
                    compute: {x: sum(p.a), y: '%s', n: count(d.a)}
                    %s""".formatted(
                            match,
                            arguments(match, random),
                            pick(
                                    random,
                                    "1",
                                    "1",
                                    "p.b > 0",
                                    "p.a >= 0",
                                    "p.b <= 1",
                                    "p.a >= d.a",
                                    "not missing(p.b) or d.b > 0",
                                    "d.a != 0"),
                            pick(random, "degrees: 7, time: day", "trixel: 5", "regions: r.geojson, time: hour"),
                            pick(
                                    random,
                                    "mean(d.b - p.b)",
                                    "var(p.b)",
                                    "min(d.a * p.b)",
                                    "sum(atan2(p.b, -1))",
                                    "quantile(p.b, 0.5)"),
                            pick(random, "", "", "region: {south: 20.1, north: 90, west: 171.3, east: -171}"));
            compare(text, archives, random);
        }
    }

    /** Of plain floats, sparse and dense, as a {@code BoxReducer} takes them. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void smallWindowsAndOffsetsGiveTheSameAnswers(int seed) {
        Random random = new Random(seed);
        RandomArchives draw = new RandomArchives(random);
        Map<String, Archive> archives =
                Map.of("d", draw.gridOf("d", draw.showers(), () -> (float) random.nextGaussian(280, 10)));
        for (String match : List.of(
                "window, rows: %d, columns: %d, reduce: %s"
                        .formatted(random.nextInt(7), random.nextInt(7), pick(random, "sum", "mean")),
                "window, rows: 1, columns: 1, reduce: mean",
                "offset, rows: %d, columns: %d".formatted(random.nextInt(-5, 6), random.nextInt(-5, 6)))) {
            String text = SUMS.formatted(
                    "dataset: d, match: " + match,
                    pick(random, "1", "not missing(d.b)", "d.b > 275"),
                    pick(random, "grid: d", "degrees: 3, time: day"),
                    pick(
                            random,
                            "x: sum(p.a), y: mean(p.b)",
                            "x: sum(abs(p.a - d.a)), y: count(d.b)",
                            "x: mean(p.a)",
                            "x: sum(p.b - d.a)"));
            compare(text, archives, random);
        }
    }

    /** Of few classes, of more, and with a stray value, as a {@code ClassFilter} takes or declines them. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void masksWithinARadiusKeepTheSameCells(int seed) {
        Random random = new Random(seed);
        RandomArchives draw = new RandomArchives(random);
        int classes = List.of(2, 4, 4, 8, 9).get(random.nextInt(5));
        double stray = List.of(0.0, 0.0, 7.0, 0.5, -1.0).get(random.nextInt(5));
        DoubleSupplier mask = () -> random.nextInt(20_000) == 0 ? stray : random.nextInt(classes);
        Map<String, Archive> archives = Map.of("d", draw.gridOf("d", () -> 1, mask), "q", draw.gridOf("q", mask, mask));
        for (String reduce : List.of("mean", "sum", "count")) {
            String text = SUMS.formatted(
                    "dataset: %s, match: radius, km: %s, reduce: %s%s"
                            .formatted(
                                    pick(random, "d", "q"),
                                    pick(random, "20", "30", "60", "400"),
                                    reduce,
                                    pick(random, "", ", within: 30m")),
                    pick(
                            random,
                            "p.b < 1",
                            "p.b >= 1.5",
                            "p.b == 2",
                            "p.b != 1",
                            "missing(p.b) or p.b > 4",
                            "p.b == 1 or p.b == 3"),
                    "grid: d",
                    "x: sum(lat + 100)");
            compare(text, archives, random);
        }
    }

    /** Steps enter and leave them unevenly, and some that are far too large for plain sums pass through. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void windowsThatMoveThroughTimeGiveTheSameAnswers(int seed) {
        Random random = new Random(seed);
        RandomArchives draw = new RandomArchives(random, 20);
        DoubleSupplier spiky = () -> (float) random.nextGaussian(280, 10) * (random.nextInt(30_000) == 0 ? 0x1p26 : 1);
        Map<String, Archive> archives = Map.of(
                "d", seed % 2 == 0 ? draw.gridOf("d", draw.showers(), spiky) : draw.grid("d", Schema.Timing.INSTANTS));
        for (String reduce : List.of(pick(random, "sum", "mean"), pick(random, "count", "min", "max"))) {
            String text = """
                    from: d
                    time: [2020-02-28, 2020-03-03]
                    join: {p: {dataset: d, match: %s, within: %s, reduce: %s}}
                    where: %s
                    group: {grid: d, time: day}
                    compute: {x: sum(p.a), y: sum(p.b), n: count(p.b)}
                    """.formatted(
                    pick(random, "window, rows: 0, columns: 0", "window, rows: 1, columns: 1", "radius, km: 30"),
                    pick(random, "4h", "9h", "30h"),
                    reduce,
                    pick(random, "1", "1", "p.b > 0", "d.a != 0", "hour > 7"));
            compare(text, archives, random);
        }
    }

    /** As a tile would if it were given a neighbour's patches beside its own halo. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void aPartnerMayHaveItsCellsTwice(int seed) {
        Random random = new Random(seed);
        RandomArchives draw = new RandomArchives(random);
        Map<String, Archive> archives =
                Map.of("d", draw.grid("d", Schema.Timing.INSTANTS), "q", draw.grid("q", Schema.Timing.TIMELESS));
        Store store = new Store(archives, new Tiling(3, Calendar.DAY_MILLIS), random);
        Job job = RandomJobs.bind(
                SUMS.formatted(
                        "dataset: q, match: cell", "1", "degrees: 7", "x: sum(lat + p.a), y: 'at_max(lat, p.b)'"),
                archives);
        Answer expected = ShuffledRun.run(job, store, random, ChunkScan::new);
        store.repeatPatchesOf("q");
        assertThat(ShuffledRun.run(job, store, random, ChunkScan::new).firstDifferenceFrom(expected))
                .isEmpty();
    }

    private static String arguments(String match, Random random) {
        String reduce = ", reduce: " + pick(random, "count", "sum", "mean", "mean", "min", "max");
        String within = pick(random, "", ", within: 1h", ", within: 3h");
        String near =
                "dataset: %s, km: %s".formatted(pick(random, "q", "q", "d"), pick(random, "12", "30", "70", "400"));
        return switch (match) {
            case "nearest" -> near + within;
            case "radius" -> near + reduce + within;
            case "window" ->
                "dataset: d, rows: %s, columns: %s"
                                .formatted(pick(random, "0", "1", "1", "3", "70"), pick(random, "0", "1", "2", "20"))
                        + reduce
                        + within;
            default -> "dataset: d, rows: %d, columns: %d".formatted(random.nextInt(-2, 3), random.nextInt(-3, 4));
        };
    }

    /** The partner has no more of a halo than the join needs. */
    private static void compare(String text, Map<String, Archive> drawn, Random random) {
        Halo reach = RandomJobs.bind(text + "\nhalo: exchange", drawn)
                .joins()
                .getFirst()
                .reach();
        Map<String, Archive> archives = new HashMap<>(Maps.transformValues(
                drawn,
                archive -> new Archive(
                        new Dataset(archive.dataset().name(), archive.dataset().schema(), reach, Map.of()),
                        archive.fields())));
        Job job = RandomJobs.bind(text, archives);
        Store store = new Store(archives, new Tiling(random.nextInt(3), Calendar.DAY_MILLIS), random);
        Answer expected = ShuffledRun.run(
                job,
                store,
                random,
                (_, chunk, query, mayShare) ->
                        new ChunkScan(job, new ScanState(job, chunk, query, mayShare), PlainScanner::new));
        assertThat(GridScanner.canScan(job)).isTrue();
        assertThat(ShuffledRun.run(job, store, random, ChunkScan::new).firstDifferenceFrom(expected))
                .as(text)
                .isEmpty();
    }

    private static String pick(Random random, String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
