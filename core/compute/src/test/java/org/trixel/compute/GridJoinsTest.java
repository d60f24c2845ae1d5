package org.trixel.compute;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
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
