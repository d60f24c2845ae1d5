package org.trixel.compute;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.trixel.compute.plain.PlainScanner;
import org.trixel.compute.rows.RowScanner;
import org.trixel.compute.scan.ScanState;
import org.trixel.job.Job;
import org.trixel.model.dataset.Schema;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.testing.RandomSearch;

class RandomJobsTest {
    private static final int JOBS_PER_SEED = 6;
    private static final int ANALYSES_PER_SEED = 3;

    private static final Map<String, ShuffledRun.Scans> SCANS = ImmutableMap.of(
            "plain",
            (job, chunk, query, mayShare) ->
                    new ChunkScan(job, new ScanState(job, chunk, query, mayShare), PlainScanner::new),
            "rows",
            (job, chunk, query, mayShare) -> RowScanner.canScan(job)
                    ? new ChunkScan(job, new ScanState(job, chunk, query, mayShare), RowScanner::new)
                    : new ChunkScan(job, chunk, query, mayShare),
            "fastest",
            ChunkScan::new);

    static IntStream seeds() {
        return RandomSearch.seeds(60);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void anyTilingAndOrderGivesTheNaiveAnswer(int seed) {
        Random random = new Random(seed);
        Map<String, Archive> archives = archives(random);
        Tiling tiling = new Tiling(random.nextInt(4), List.of(5, 24, 96).get(random.nextInt(3)) * Calendar.HOUR_MILLIS);
        Store store = new Store(archives, tiling, random);
        RandomJobs jobs = new RandomJobs(random, archives);
        for (int i = 0; i < JOBS_PER_SEED + ANALYSES_PER_SEED; i++) {
            String text = i < JOBS_PER_SEED ? jobs.next() : jobs.nextAnalysis();
            Job job = RandomJobs.bind(text, archives);
            Answer expected = NaiveEngine.run(job, archives);
            SCANS.forEach((name, scans) -> assertThat(
                            ShuffledRun.run(job, store, random, scans).firstDifferenceFrom(expected))
                    .as("%s scan, seed %s, %s:%n%s", name, seed, tiling, text)
                    .isEmpty());
        }
    }

    /** Too large for the naive engine, but only smooth and dense patches take every short cut. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("swathSeeds")
    void scanLinesGiveThePlainAnswer(int seed) {
        Random random = new Random(seed);
        RandomArchives draw = new RandomArchives(random);
        Map<String, Archive> archives = new HashMap<>(archives(random));
        archives.put("d", draw.scanLines("d", 90, 80));
        archives.put("s", draw.scanLines("s", random.nextInt(20, 100), random.nextInt(20, 100)));
        Store store = new Store(archives, new Tiling(random.nextInt(4), Calendar.DAY_MILLIS), random);
        RandomJobs jobs = new RandomJobs(random, archives);
        for (int i = 0; i < JOBS_PER_SEED; i++) {
            String text = jobs.next();
            Job job = RandomJobs.bind(text, archives);
            Answer expected = ShuffledRun.run(job, store, random, requireNonNull(SCANS.get("plain")));
            assertThat(ShuffledRun.run(job, store, random, requireNonNull(SCANS.get("fastest")))
                            .firstDifferenceFrom(expected))
                    .as("seed %s:%n%s", seed, text)
                    .isEmpty();
        }
    }

    static IntStream swathSeeds() {
        return RandomSearch.seeds(15);
    }

    private static Map<String, Archive> archives(Random random) {
        RandomArchives draw = new RandomArchives(random);
        Archive driver = switch (random.nextInt(10)) {
            case 0, 1 -> draw.swath("d");
            case 2 -> draw.curvilinear("d");
            case 3 -> draw.grid("d", Schema.Timing.TIMELESS);
            default -> draw.grid("d", Schema.Timing.INSTANTS);
        };
        return Map.of(
                "d", driver,
                "p", draw.grid("p", random.nextBoolean() ? Schema.Timing.INSTANTS : Schema.Timing.BOUNDED),
                "q", draw.grid("q", random.nextBoolean() ? Schema.Timing.INSTANTS : Schema.Timing.TIMELESS));
    }
}
