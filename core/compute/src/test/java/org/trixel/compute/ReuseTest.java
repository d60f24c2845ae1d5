package org.trixel.compute;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.hash.HashCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.trixel.compute.reuse.ChunkReuse;
import org.trixel.compute.reuse.JobReuse;
import org.trixel.compute.reuse.ReusePolicy;
import org.trixel.compute.reuse.SummaryKeys;
import org.trixel.compute.reuse.SummaryStore;
import org.trixel.compute.reuse.TileWork;
import org.trixel.job.Job;
import org.trixel.job.JobSpec;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.TimeSampling;
import org.trixel.model.dataset.Variable;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;
import org.trixel.testing.RandomSearch;

/** Runs of related jobs share one store of summaries, and each must give the answer of a scan without them. */
class ReuseTest {
    private static final String MASKED = "from: d\njoin: {m: {dataset: p, match: cell, within: 3h}}\n";
    private static final String ALL_DAYS = "time: [2020-02-27, 2020-03-04]\n";
    private static final String MEAN = "compute: {x: mean(d.b), n: count(d.b)}\n";

    private final Map<HashCode, byte[]> kept = new HashMap<>();
    private final SummaryStore summaries = new SummaryStore() {
        @Override
        public boolean mayHave(HashCode key) {
            return kept.containsKey(key);
        }

        @Override
        public Map<HashCode, byte[]> getAll(List<HashCode> keys) {
            return Maps.toMap(Iterables.filter(keys, kept::containsKey), key -> requireNonNull(kept.get(key)));
        }

        @Override
        public void putAll(Map<HashCode, byte[]> made) {
            kept.putAll(made);
        }
    };

    /** Some datasets, on which jobs are run with and without summaries. */
    private final class Trial {
        final Random random;
        final Map<String, Archive> archives;
        final Store store;
        ReusePolicy policy = ReusePolicy.ALWAYS;

        Trial(Random random, Map<String, Archive> archives, Tiling tiling) {
            this.random = random;
            this.archives = archives;
            store = new Store(archives, tiling, random);
        }

        /** Returns the share of the job's cells that summaries served. */
        double check(String text) {
            return check(text, RandomJobs.bind(text, archives));
        }

        double check(String text, Job job) {
            List<TileWork> done = new ArrayList<>();
            Answer found = ShuffledRun.run(job, store, random, ChunkScan::new, (_, chunk) -> {
                Optional<ChunkReuse> reuse = JobReuse.of(job, summaries, policy)
                        .map(ofJob -> new ChunkReuse(ofJob, chunk, _ -> _ -> contentOf(job), (_, _) -> {}));
                return tile -> {
                    done.add(reuse.map(each -> each.lookUp(tile)).orElseGet(TileWork.Plain::new));
                    return done.getLast();
                };
            });
            Answer expected = ShuffledRun.run(job, store, random, ChunkScan::new);
            assertThat(found.firstDifferenceFrom(expected))
                    .as("%s:%n%s", store.tiling(), text)
                    .isEmpty();
            return done.stream().mapToDouble(TileWork::cellsReused).sum() / Math.max(1, expected.cellsScanned());
        }

        String pick(String... choices) {
            return choices[random.nextInt(choices.length)];
        }
    }

    private static HashCode contentOf(Job job) {
        return SummaryKeys.of(job.datasets().map(Dataset::name).toList());
    }

    static IntStream seeds() {
        return RandomSearch.seeds(8);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void otherClassesThresholdsRegionsAndPeriodsGiveTheScansAnswer(int seed) {
        Trial trial = randomTrial(seed, true);
        List<String> computes = List.of(aggregates(trial), aggregates(trial));
        for (int i = 0; i < 30; i++) {
            String where = Stream.of(
                            trial.pick(
                                    "",
                                    "m.a == 0",
                                    "m.a <= 0",
                                    "m.a <= 1",
                                    "m.a == 1",
                                    "0 < m.a < 3",
                                    "m.a != 0",
                                    "(missing(m.a) or m.a > 1)",
                                    "missing(m.a)",
                                    "m.a > 9",
                                    "m.a > 0.25",
                                    "m.b < 1"),
                            trial.pick(
                                    "",
                                    "",
                                    "d.b < 50",
                                    "d.b <= 50",
                                    "-50 <= d.b < 75",
                                    "d.b > -50",
                                    "d.b < 1000",
                                    "d.b > 0",
                                    "d.b >= 0",
                                    "500 < d.b"),
                            trial.pick("", "", "", "", "hour < 12", "d.a < 2"))
                    .filter(part -> !part.isEmpty())
                    .collect(Collectors.joining(" and "));
            String region = trial.pick(
                    "",
                    "",
                    "",
                    "region: {south: 21, north: 90, west: 172, east: -174}\n",
                    "region: {south: -47, north: 26, west: -90, east: 179}\n",
                    "region: {south: 20.5, north: 60}\n");
            String group = Stream.of(
                            trial.pick("", "degrees: 3", "degrees: 7", "degrees: 7.5", "degrees: 30"),
                            trial.pick("", "time: day", "time: day", "time: month", "time: month_of_year", "time: 2d"))
                    .filter(part -> !part.isEmpty())
                    .collect(Collectors.joining(", "));
            String text = MASKED.replace("3h", trial.pick("3h", "3h", "3h", "1h"))
                    + trial.pick(
                            ALL_DAYS,
                            ALL_DAYS,
                            "time: [2020-02-29, 2020-03-01]\n",
                            "time: ['2020-02-28T21:00', '2020-03-01T05:00']\n")
                    + region
                    + (where.isEmpty() ? "" : "where: '" + where + "'\n")
                    + (group.isEmpty() ? "" : "group: {" + group + "}\n")
                    + computes.get(i % 4 / 3);
            trial.check(text);
            if (where.contains("50")) {
                // Finds the outliers that the last job has listed.
                trial.check(text.replace("50", trial.pick("50", "51", "100", "1.99")));
            }
        }
    }

    private static String aggregates(Trial trial) {
        return "compute: {%s}\n"
                .formatted(trial.pick(
                        "x: mean(d.b), n: count(d.b)",
                        "x: var(d.b)",
                        "x: 'mean(d.b, cos(radians(lat)))'",
                        "x: max(d.b), y: min(d.b), z: sum(d.b)",
                        "x: sum(d.b * m.b)",
                        "x: sum(d.b), n: count(1)",
                        "x: sum(missing(d.b))"));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void anyJobGivesTheScansAnswerWhenItIsRunAgainOverOtherTimes(int seed) {
        Trial trial = randomTrial(seed, false);
        RandomJobs jobs = new RandomJobs(trial.random, trial.archives);
        for (int i = 0; i < 4; i++) {
            String text = i % 2 == 0 ? jobs.next() : jobs.nextAnalysis();
            for (String time : List.of("$0", ALL_DAYS, "time: [2020-02-29, 2020-03-04]\n", "$0")) {
                trial.check(text.replaceFirst("time: \\[.*\n", time));
            }
        }
    }

    private Trial randomTrial(int seed, boolean isEveryday) {
        Random random = new Random(seed);
        RandomArchives draw = new RandomArchives(random);
        Archive driver = switch (random.nextInt(isEveryday ? 3 : 7)) {
            case 0 -> stampedAtEnds(draw.everyday("d", Schema.Timing.BOUNDED));
            case 1, 2 -> draw.everyday("d", Schema.Timing.INSTANTS);
            case 3 -> draw.swath("d");
            case 4 -> draw.curvilinear("d");
            default -> draw.grid("d", random.nextBoolean() ? Schema.Timing.TIMELESS : Schema.Timing.INSTANTS);
        };
        return new Trial(
                random,
                Map.of(
                        "d",
                        driver,
                        "p",
                        draw.everyday("p", Schema.Timing.INSTANTS),
                        "q",
                        draw.grid("q", Schema.Timing.TIMELESS)),
                new Tiling(random.nextInt(3), List.of(5, 24, 96).get(random.nextInt(3)) * Calendar.HOUR_MILLIS));
    }

    /** Means of six hours each. */
    private static Archive stampedAtEnds(Archive archive) {
        Schema schema = archive.dataset().schema();
        List<Variable> means = Lists.transform(schema.variables(), each -> each.with(new TimeSampling("mean", "")));
        List<Archive.Field> fields = new ArrayList<>();
        for (Archive.Field field : archive.fields()) {
            long end = RandomArchives.START + (3L + fields.size()) * 6 * Calendar.HOUR_MILLIS;
            var step = new IngestUnit.Step(end, new TimeRange(end - 6 * Calendar.HOUR_MILLIS, end));
            fields.add(new Archive.Field(
                    step, field.columns(), field.latitudes(), field.longitudes(), field.times(), field.layers()));
        }
        Schema ofMeans = new Schema(schema.geometry(), schema.timing(), schema.calendar(), means);
        return new Archive(new Dataset("d", ofMeans, archive.dataset().halo(), Map.of()), fields);
    }

    /** Four days of a quarter-degree grid, which is its own mask. One cell has the value 100, and the others are below 1. */
    private Trial plainTrial() {
        Random random = new Random(1);
        int[] axis =
                IntStream.range(0, 128).map(line -> 20_125_000 + line * 250_000).toArray();
        List<Archive.Field> fields = new ArrayList<>();
        for (int step = 0; step < 16; step++) {
            float[] classes = new float[axis.length * axis.length];
            float[] values = new float[classes.length];
            for (int cell = 0; cell < classes.length; cell++) {
                classes[cell] = random.nextInt(4);
                values[cell] = step == 5 && cell == 0 ? 100 : random.nextFloat();
            }
            classes[0] = 0;
            fields.add(new Archive.Field(
                    IngestUnit.Step.at(RandomArchives.START + step * 6L * Calendar.HOUR_MILLIS),
                    axis.length,
                    new int[classes.length],
                    new int[classes.length],
                    new long[0],
                    List.of(
                            new LayerValues.Floats(classes, Packing.NONE),
                            new LayerValues.Floats(values, Packing.NONE))));
        }
        Function<String, Archive> named = name -> new Archive(
                RandomArchives.dataset(name, new RectilinearGrid(axis, axis), Schema.Timing.INSTANTS), fields);
        return new Trial(
                random, Map.of("d", named.apply("d"), "p", named.apply("p")), new Tiling(0, Calendar.DAY_MILLIS));
    }

    @Test
    void aStationThatHasMovedIsScannedAgain() {
        Trial trial = plainTrial();
        assertThat(shareReusedAt(trial, "[30.1, 31.1]")).isZero();
        assertThat(shareReusedAt(trial, "[30.1, 31.1]")).isPositive();
        assertThat(shareReusedAt(trial, "[30.7, 31.4]")).isZero();
    }

    private static double shareReusedAt(Trial trial, String place) {
        String text =
                "from: d\n" + ALL_DAYS + "group: {regions: gauges.geojson, regrid: bilinear}\ncompute: {x: mean(d.b)}";
        String file = """
                {"type": "FeatureCollection", "features": [
                  {"type": "Feature", "properties": {}, "geometry": {"type": "Point", "coordinates": %s}}]}""".formatted(place);
        return trial.check(
                text,
                Job.bind(
                        JobSpec.parse(text),
                        file,
                        name -> Optional.ofNullable(trial.archives.get(name)).map(Archive::dataset)));
    }

    @Test
    void oneJobsSummariesServeOthers() {
        Trial trial = plainTrial();
        trial.policy = ReusePolicy.WORTHWHILE;
        String job = MASKED + ALL_DAYS + MEAN;
        assertThat(trial.check(job + "where: m.a == 0\ngroup: {degrees: 5, time: day}"))
                .isZero();

        assertThat(trial.check(job + "where: m.a < 0.5 and d.b < 70\ngroup: {degrees: 6}"))
                .isStrictlyBetween(0.8, 1.0);
        assertThat(trial.check(job + "where: m.a < 0.5 and d.b < 90")).isOne();
        assertThat(trial.check(job + "where: not m.a\nregion: {south: 30, north: 33, west: 0, east: 41}"))
                .isOne();
        assertThat(trial.check(MASKED + MEAN + "where: m.a == 0\ntime: [2020-02-28, '2020-02-29T06:00']"))
                .isEqualTo(0.8);
        assertThat(trial.check(job + "where: m.a <= 1 and d.b < 80")).isZero();
        assertThat(trial.check(job + "where: m.a == 1")).isOne();
        // The first finds too many outliers to list, and the second summarises with the threshold.
        assertThat(trial.check(job + "where: m.a == 0 and d.b > 0.5")).isZero();
        assertThat(trial.check(job + "where: m.a == 0 and d.b > 0.5")).isZero();
        assertThat(trial.check(job + "where: d.b > 0.5 and m.a == 0\ngroup: {time: day}"))
                .isOne();
    }

    @Test
    void aJobInOtherGroupsScansOnlyTheTimesThatAreNewToIt() {
        Trial trial = plainTrial();
        trial.policy = ReusePolicy.WORTHWHILE;
        String job = MASKED + "group: {trixel: 1, time: hour}\ncompute: {x: 'corr(d.b, m.a)'}\n";
        assertThat(trial.check(job + "time: [2020-02-29, 2020-03-03]")).isZero();

        assertThat(trial.check(job + ALL_DAYS)).isEqualTo(0.75);
    }

    @Test
    void nothingIsUsedOrLeftIfTheJobForbidsItOrItWouldNotPay() {
        Trial trial = plainTrial();
        trial.policy = ReusePolicy.WORTHWHILE;
        String job = MASKED + ALL_DAYS + MEAN;
        trial.check(job + "reuse: false");
        trial.check(job + "group: {degrees: 0.5}\nregion: {south: 20, north: 60, west: 20, east: 60}");
        assertThat(kept).isEmpty();

        trial.check(job);
        assertThat(trial.check(job)).isOne();
        assertThat(trial.check(job + "reuse: false")).isZero();
        Job staged = RandomJobs.bind(
                "{reuse: false, from: s, compute: {x: max(s.x)}, with: {s: {from: d, time: [2020-02-27, 2020-03-04], group: {degrees: 1}, compute: {x: sum(d.b)}}}}",
                trial.archives);
        assertThat(staged.stages())
                .singleElement()
                .matches(stage -> !stage.job().mayReuse());
    }
}
