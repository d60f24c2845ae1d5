package org.trixel.compute;

import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.compute.match.JoinMatcher;
import org.trixel.compute.plain.JoinMatchers;
import org.trixel.compute.task.TileInput;
import org.trixel.job.Job;
import org.trixel.job.JobSpec;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.GridAxes;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.piece.Patch;

/**
 * Times the matchers on the inputs that would make a naive one quadratic, at two sizes: the cost of a driving cell
 * should hardly grow. Not a test; run its {@code main} on the test class path, with words to pick cases by.
 */
final class MatchScaling {
    private static final Random RANDOM = new Random(1);
    private static final long BUCKET = Tiling.DEFAULT.bucketMillis();

    private record Case(String data, IntFunction<Archive> driver, IntFunction<Archive> partner, List<String> joins) {
        Case(String data, IntFunction<Archive> both, String... joins) {
            this(data, both, both, List.of(joins));
        }
    }

    private static final String NEAREST = "nearest, km: 50, within: 4d";
    private static final String RADIUS = "radius, km: 50, reduce: mean, within: 4d";
    private static final String TRIXEL = "trixel, level: 4, reduce: mean, within: 1d";
    private static final List<Case> CASES = List.of(
            new Case("tiny granules", size -> swath(2500 * size, 20, 10_000_000), NEAREST, RADIUS, TRIXEL),
            new Case(
                    "overlapping granules",
                    size -> swath(20 * size, 10_000, 10_000_000),
                    NEAREST,
                    "nearest, km: 50, within: 30m",
                    RADIUS,
                    TRIXEL),
            new Case("a buoy", size -> swath(10, 5000 * size, 1), NEAREST, RADIUS, TRIXEL),
            new Case("a polar grid", size -> grid(88_000_000, 21, 900 * size, 400_000 / size, 4), NEAREST, RADIUS),
            new Case(
                    "many steps",
                    size -> grid(10_000_000, 100, 200, 100_000, 48 * size),
                    NEAREST,
                    RADIUS,
                    TRIXEL,
                    "offset, rows: 1, columns: 1",
                    "window, rows: 1, columns: 1, reduce: mean",
                    "window, rows: 1, columns: 1, reduce: max, within: 1d"),
            new Case(
                    "swath in grid",
                    size -> swath(20 * size, 10_000, 10_000_000),
                    size -> grid(10_000_000, 100, 200, 100_000, 48 * size),
                    List.of(NEAREST, RADIUS)),
            new Case(
                    "grid in swath",
                    size -> grid(10_000_000, 100, 200, 100_000, 12 * size),
                    size -> swath(20 * size, 10_000, 10_000_000),
                    List.of("nearest, km: 50, within: 2h")));

    private MatchScaling() {}

    public static void main(String[] words) {
        for (Case each : CASES) {
            if (Arrays.stream(words).allMatch(each.data::contains)) {
                for (String join : each.joins) {
                    double large = nanosPerCell(each.driver.apply(4), each.partner.apply(4), join);
                    double small = nanosPerCell(each.driver.apply(1), each.partner.apply(1), join);
                    System.out.printf(
                            "%-22s %-55s %7.0f ns a cell, %7.0f at four times the size%n",
                            each.data, join, small, large);
                }
            }
        }
    }

    private static double nanosPerCell(Archive driver, Archive partner, String match) {
        String text = "{from: a, time: [1970-01-01, 1970-01-05], join: {b: {match: %s}}, compute: {n: count(b.v)}}";
        Job job = Job.bind(
                JobSpec.parse(text.formatted(match)),
                "",
                name -> Optional.of((name.equals("a") ? driver : partner).dataset()));
        Map<Tile, List<Patch>> driving = driver.cut(Tiling.DEFAULT, RANDOM);
        Map<Tile, List<Patch>> partners = partner.cut(Tiling.DEFAULT, RANDOM);
        int[] cells = IntStream.range(0, Patch.MAX_CELLS).toArray();
        double[][] values = new double[1][Patch.MAX_CELLS];
        long count = 0;
        long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (Tile tile : driving.keySet()) {
            List<Patch> owned =
                    driving.get(tile).stream().filter(Patch::isOwned).toList();
            TileInput input = new TileInput(tile, owned, Map.of("b", partners.getOrDefault(tile, List.of())), Map.of());
            JoinMatcher matcher = JoinMatchers.of(job, job.joins().getFirst(), input);
            for (Patch patch : owned) {
                JoinMatcher.Partners found = matcher.partnersOf(patch);
                for (int step = 0; step < patch.stepCount(); step++) {
                    found.gather(step, cells, patch.cellCount(), values);
                    count += patch.cellCount();
                }
            }
        }
        return (double) (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start) / (double) count;
    }

    /** Every granule is scattered over the same square, and over its own share of one bucket. */
    private static Archive swath(int granules, int cells, int side) {
        long period = BUCKET / granules;
        return archive(
                new Geometry.Swath(),
                IntStream.range(0, granules)
                        .mapToObj(granule -> new Archive.Field(
                                new IngestUnit.Granule("g" + granule),
                                1,
                                RANDOM.ints(cells, 10_000_000, 10_000_000 + side)
                                        .toArray(),
                                RANDOM.ints(cells, 10_000_000, 10_000_000 + side)
                                        .toArray(),
                                RANDOM.longs(cells, granule * period, granule * period + period / 10)
                                        .toArray(),
                                values(cells))));
    }

    /** Its rows are a tenth of a degree apart, and its steps fill one bucket. */
    private static Archive grid(int south, int rows, int columns, int columnStep, int steps) {
        RectilinearGrid grid = GridAxes.order(
                        IntStream.range(0, rows)
                                .map(row -> south + row * 100_000)
                                .toArray(),
                        IntStream.range(0, columns)
                                .map(column -> column * columnStep)
                                .toArray())
                .grid();
        int[] none = new int[rows * columns];
        return archive(
                grid,
                IntStream.range(0, steps)
                        .mapToObj(step -> new Archive.Field(
                                IngestUnit.Step.at(step * (BUCKET / steps)),
                                columns,
                                none,
                                none,
                                new long[0],
                                values(none.length))));
    }

    private static Archive archive(Geometry geometry, Stream<Archive.Field> fields) {
        Schema schema = new Schema(
                geometry, Schema.Timing.INSTANTS, Calendar.STANDARD, List.of(new Variable("v", "", List.of())));
        return new Archive(new Dataset("any", schema, new Halo(50_000_000, 0), Map.of()), fields.toList());
    }

    private static List<LayerValues> values(int cells) {
        return List.of(new LayerValues.Doubles(
                RANDOM.ints(cells, 0, 1000).asDoubleStream().toArray(), Packing.NONE));
    }
}
