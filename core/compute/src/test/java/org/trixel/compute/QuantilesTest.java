package org.trixel.compute;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.trixel.compute.task.Partial;
import org.trixel.job.Job;
import org.trixel.job.group.Chunk;
import org.trixel.model.dataset.Schema;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.testing.RandomSearch;

/** Groups that lie in one tile, which its scan answers, beside groups that cross the edges of trixels or buckets. */
class QuantilesTest {
    private static final String JOB = """
            from: d
            time: [2020-02-28, 2020-03-02]
            group: {%s}
            compute: {a: 'quantile(d.a, 0.9)', b: 'quantile(d.b - 0.5, 0.3, "linear")', c: 'quantile(d.a, 0.4)'}
            """;

    static IntStream seeds() {
        return RandomSearch.seeds(10);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void theyGiveTheNaiveAnswer(int seed) {
        Random random = new Random(seed);
        Map<String, Archive> archives = Map.of("d", new RandomArchives(random).grid("d", Schema.Timing.INSTANTS));
        long bucket = List.of(5, 24, 96).get(random.nextInt(3)) * Calendar.HOUR_MILLIS;
        Store store = new Store(archives, new Tiling(random.nextInt(4), bucket), random);
        for (String group :
                List.of("degrees: 3, time: 6h", "degrees: 7, time: day", "grid: d, keep: lon", "degrees: 30")) {
            Job job = RandomJobs.bind(JOB.formatted(group), archives);
            assertThat(ShuffledRun.run(job, store, random, ChunkScan::new)
                            .firstDifferenceFrom(NaiveEngine.run(job, archives)))
                    .as(group)
                    .isEmpty();
        }
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void groupsWithinTilesTakeOnePassEvenFromAnotherSite(int seed) {
        Random random = new Random(seed);
        Map<String, Archive> archives = Map.of("d", new RandomArchives(random).grid("d", Schema.Timing.INSTANTS));
        Store store = new Store(archives, new Tiling(1, Calendar.DAY_MILLIS), random);
        Job job = RandomJobs.bind(JOB.formatted("grid: d, time: day"), archives);
        for (Chunk chunk : job.chunks(store.tiling())) {
            ChunkMerge merge = new ChunkMerge(job, chunk);
            ChunkScan scan = new ChunkScan(job, chunk, merge.quantileQuery(), /* mayShareValues= */ false);
            store.tilesOf(job, chunk).forEach(scan::add);
            Partial partial = scan.drain();
            merge.add(partial);
            assertThat(partial.rawBytes()).isZero();
            assertThat(merge.nextPass()).isFalse();
        }
    }
}
