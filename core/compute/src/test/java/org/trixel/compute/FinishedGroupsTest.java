package org.trixel.compute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.task.Partial;
import org.trixel.compute.wire.WireReader;
import org.trixel.job.Job;
import org.trixel.job.group.Chunk;
import org.trixel.model.dataset.Schema;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.testing.RandomSearch;

/** Groups that a holder finishes, beside those that cross the edges of trixels or buckets. */
class FinishedGroupsTest {
    private static final String JOB = """
            from: d
            time: [2020-02-28, 2020-03-02]
            group: {%s}
            compute: {a: mean(d.a), b: std(d.b), c: count(d.a) - 1, e: 'quantile(d.a, 0.3)', f: 'slope(d.a, d.b)'}
            """;

    private final Map<String, Archive> archives =
            Map.of("d", new RandomArchives(new Random(3)).grid("d", Schema.Timing.INSTANTS));
    private final Store store = new Store(archives, new Tiling(1, Calendar.DAY_MILLIS), new Random(4));
    private final Job job = RandomJobs.bind(JOB.formatted("grid: d, time: day"), archives);
    private final Chunk chunk = job.chunks(store.tiling()).iterator().next();

    static IntStream seeds() {
        return RandomSearch.seeds(6);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void theyGiveTheNaiveAnswer(int seed) {
        Random random = new Random(seed);
        Map<String, Archive> archives = Map.of("d", new RandomArchives(random).grid("d", Schema.Timing.INSTANTS));
        long bucket = List.of(5, 24, 96).get(random.nextInt(3)) * Calendar.HOUR_MILLIS;
        Store store = new Store(archives, new Tiling(random.nextInt(5), bucket), random);
        for (String group : List.of("degrees: 2, time: 6h", "grid: d, time: day", "grid: d, keep: lat, time: 3h")) {
            Job job = RandomJobs.bind(JOB.formatted(group), archives);
            assertThat(ShuffledRun.run(job, store, random, ChunkScan::new)
                            .firstDifferenceFrom(NaiveEngine.run(job, archives)))
                    .as(group)
                    .isEmpty();
        }
    }

    @Test
    void onlyAMergerAtThisSiteAndOfThisFormatIsSentThem() {
        assertThat(sendsEveryState(scan(9, /* isMergerAtSite= */ true))).isFalse();
        assertThat(sendsEveryState(scan(8, /* isMergerAtSite= */ true))).isTrue();
        assertThat(sendsEveryState(scan(9, /* isMergerAtSite= */ false))).isTrue();
    }

    @Test
    void aGroupThatIsFinishedAndHasMoreCellsFailsTheMerge() {
        ChunkMerge twice = new ChunkMerge(job, chunk);
        twice.add(scan(9, true).drain());
        assertThatThrownBy(() -> twice.add(scan(9, true).drain())).hasMessageContaining("finished twice");

        ChunkMerge mixed = new ChunkMerge(job, chunk);
        mixed.add(scan(9, true).drain());
        mixed.add(scan(8, true).drain());
        assertThat(mixed.nextPass()).isFalse();
        assertThatThrownBy(() -> assertThat(
                                mixed.finish(1000).stream().map(Supplier::get).toList())
                        .isNotEmpty())
                .hasMessageContaining("another tile");
    }

    private ChunkScan scan(int format, boolean isMergerAtSite) {
        ChunkScan scan = new ChunkScan(job, chunk, new byte[0], isMergerAtSite).finishingWholeGroupsAt(format);
        store.tilesOf(job, chunk).forEach(scan::add);
        return scan;
    }

    private boolean sendsEveryState(ChunkScan scan) {
        ScanState state = scan.state();
        int groups = state.filledGroupCount();
        Partial partial = scan.drain();
        // The pass, the cells and the number of states.
        WireReader in = new WireReader(partial.bytes());
        assertThat(in.readUnsigned()).isZero();
        assertThat(in.readUnsigned()).isPositive();
        return in.readUnsigned() == groups;
    }
}
