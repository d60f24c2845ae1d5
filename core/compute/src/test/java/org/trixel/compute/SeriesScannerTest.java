package org.trixel.compute;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.series.SeriesScanner;
import org.trixel.job.Job;
import org.trixel.model.dataset.Schema;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.testing.RandomSearch;

class SeriesScannerTest {
    private static final int JOBS_PER_SEED = 4;

    private static final ShuffledRun.Scans GENERAL = (job, chunk, query, mayShare) ->
            new ChunkScan(job, new ScanState(job, chunk, query, mayShare), ChunkScan::generalScanner);

    static IntStream seeds() {
        return RandomSearch.seeds(24);
    }

    /** Every other bucket has smaller tiles, so running values pass between patches of different footprints. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void itGivesTheAnswerOfTheGeneralPath(int seed) {
        Random random = new Random(seed);
        RandomArchives draw = new RandomArchives(random);
        Map<String, Archive> archives = Map.of(
                "d", draw.grid("d", Schema.Timing.INSTANTS),
                "p", draw.grid("p", random.nextBoolean() ? Schema.Timing.INSTANTS : Schema.Timing.BOUNDED),
                "q", draw.grid("q", Schema.Timing.TIMELESS));
        int level = random.nextInt(3);
        long bucket = List.of(5, 24, 96).get(random.nextInt(3)) * Calendar.HOUR_MILLIS;
        Store store = new Store(archives, new Tiling(level, bucket), random);
        store.takeEveryOtherBucketFrom(new Store(archives, new Tiling(level + 1, bucket), random));
        RandomJobs jobs = new RandomJobs(random, archives);
        for (int left = JOBS_PER_SEED; left > 0; ) {
            String text = jobs.nextSeries();
            Job job = RandomJobs.bind(text, archives);
            if (SeriesScanner.canScan(job)) {
                left--;
                compare(text, job, store, random);
            }
        }
    }

    /** Their products may be exact, rounded, or beyond the range of doubles. The join {@code e} is on the driver's own grid. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void soDoPairs(int seed) {
        Random random = new Random(seed);
        RandomArchives draw = new RandomArchives(random);
        Map<String, Archive> archives =
                Map.of("d", draw.grid("d", Schema.Timing.INSTANTS), "p", draw.grid("p", Schema.Timing.INSTANTS));
        Store store = new Store(archives, new Tiling(random.nextInt(3), Calendar.DAY_MILLIS), random);
        String text = """
                from: d
                time: [2020-02-28, 2020-03-02]
                join: {e: {dataset: d, match: cell}, p: {match: cell, within: 3h}}
                group: {grid: d%s}
                compute: {r: 'corr(d.a, e.b)', s: 'slope(d.b, time)', c: 'cov(d.a * 1e-200, p.b)', m: mean(e.b)}
                """.formatted(
                        List.of("", ", keep: lat", ", keep: lon, time: day").get(random.nextInt(3)));
        Job job = RandomJobs.bind(text, archives);
        assertThat(SeriesScanner.canScan(job)).isTrue();
        compare(text, job, store, random);
    }

    private static void compare(String text, Job job, Store store, Random random) {
        assertThat(ShuffledRun.run(job, store, random, ChunkScan::new)
                        .firstDifferenceFrom(ShuffledRun.run(job, store, random, GENERAL)))
                .as(text)
                .isEmpty();
    }
}
