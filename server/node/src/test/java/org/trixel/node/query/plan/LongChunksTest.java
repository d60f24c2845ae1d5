package org.trixel.node.query.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trixel.job.group.Chunk;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tiling;
import org.trixel.node.data.DatasetLookup;
import org.trixel.node.data.SwathCatalog;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.memory.JobMemory;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.protocol.v1.JobRecord;
import org.trixel.testing.catalog.UnreplicatedCatalog;

class LongChunksTest {
    private static final long MIB = 1 << 20;
    private static final long MANY_CELLS = 500_000_000_000L;
    private static final String MEAN = "mean(swath.v)";

    /** So small that a lone node wants more tiles than a usual chunk has. */
    private static final String FEW_TILES =
            "region: {south: -6, north: -4, west: 4, east: 6}, group: {degrees: 0.008, time: day}";

    private static final String GLOBAL = "group: {degrees: 1, time: day}";

    private final CpuScheduler cpu = new CpuScheduler(1);

    @TempDir
    Path folder;

    private UnreplicatedCatalog catalog;
    private JobPlanner plans;

    @BeforeEach
    void start() {
        catalog = SwathCatalog.open(folder);
        PlanMemory memory = new PlanMemory(cpu, JobMemory.within(new ParentBudget(2048 * MIB, () -> 0)));
        plans = new JobPlanner(catalog, new DatasetLookup(catalog), Tiling.DEFAULT, memory);
    }

    @AfterEach
    void stop() {
        cpu.close();
        catalog.close();
    }

    @ParameterizedTest
    @CsvSource({
        "16, 1980-01-01, 1000, 1",
        "20, 1980-01-01, 1000, 2",
        "60, 1980-01-01, 1000, 4",
        "333, 1980-01-01, 1000, 8",
        "333, 1980-01-01, 200, 4",
        "333, 1980-01-01, 40, 1",
        "333, 1970-06-01, 1000, 2",
        "333, 1970-03-01, 1000, 1"
    })
    void theLengthGrowsWithTheSiteWithinMemoryAndLeavesEnoughChunks(int nodes, String end, long mergeMib, int length) {
        SwathCatalog.ingest(catalog, SwathCatalog.TILE, 1, MANY_CELLS);
        Federation site = new Federation(
                IntStream.range(0, nodes)
                        .mapToObj(node -> new Member("a" + node, "a", "a" + node, 1, 2))
                        .toList(),
                Tiling.DEFAULT);

        assertThat(LongChunks.lengthFor(plan(record(GLOBAL, end, MEAN)), site, mergeMib * MIB))
                .isEqualTo(length);
    }

    @Test
    void onlyALargeRunOfOnePassHasALengthInItsRecord() {
        JobRecord.Builder run = record(FEW_TILES, "1972-01-01", MEAN);
        SwathCatalog.ingest(catalog, SwathCatalog.TILE, 1);
        assertThat(plan(run).record().getChunkLength()).isZero();

        SwathCatalog.ingest(catalog, SwathCatalog.TILE, 2, 1000 * MANY_CELLS);
        JobPlan plan = plan(run);
        assertThat(plan.record().getChunkLength()).isGreaterThan(1);
        assertThat(plans.ofReference(plan.reference()).chunks())
                .hasSize(plan.chunks().size())
                .hasSizeLessThan(plan.usualChunks().size());

        assertThat(List.of(
                        run.clone().setChunkLength(1),
                        run.setDetached(true),
                        record(FEW_TILES, "1972-01-01", "quantile(swath.v, 0.5)")))
                .allMatch(other -> plan(other).record().getChunkLength() == 0);
    }

    @Test
    void aMergerWithLittleMemoryTakesTheUsualChunksInTurn() {
        SwathCatalog.ingest(catalog, SwathCatalog.TILE, 1);
        JobPlan usual = plan(record(GLOBAL, "1971-01-01", MEAN));
        JobPlan longer =
                plans.ofReference(usual.record().toBuilder().setChunkLength(4).build());

        assertThat(LongChunks.partsOf(longer, 1, 1000 * MIB))
                .map(Chunk::groupCount)
                .containsExactly(16L * 180 * 360);
        assertThat(LongChunks.partsOf(longer, 1, 32 * MIB))
                .map(Chunk::toLongs)
                .containsExactlyElementsOf(usual.chunks().subList(4, 8).stream()
                        .map(Chunk::toLongs)
                        .toList());
    }

    private static JobRecord.Builder record(String groups, String end, String aggregate) {
        return JobRecord.newBuilder()
                .setText("{from: swath, time: [1970-01-01, %s], %s, compute: {x: '%s'}}"
                        .formatted(end, groups, aggregate));
    }

    private JobPlan plan(JobRecord.Builder record) {
        return plans.draft(plans.check(record.build(), OptionalLong.empty(), _ -> {}, Duration.ZERO));
    }
}
