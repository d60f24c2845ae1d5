package org.trixel.node.query.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.TileSize;
import org.trixel.model.dataset.Variable;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.node.data.DatasetLookup;
import org.trixel.node.data.SwathCatalog;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.memory.JobMemory;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.protocol.v1.JobRecord;
import org.trixel.testing.catalog.UnreplicatedCatalog;

/** A merger may scan a driver of long tiles by its partner's base tiles, so those decide how thin the partials are. */
class OneSitePolicyTest {
    private static final Schema GRID = new Schema(
            new RectilinearGrid(new int[] {0, 1}, new int[] {0, 1}),
            Schema.Timing.INSTANTS,
            Calendar.STANDARD,
            List.of(new Variable("v", "", List.of())));

    @TempDir
    Path folder;

    @Test
    void aMonthSpansManyBucketsOfABasePartner() {
        assertThat(ofJoin("base", "cell", OneSitePolicy::bucketsOfAGroup)).isEqualTo(31 / 4.0);
        assertThat(ofJoin("base", "cell", OneSitePolicy::appliesTo)).isTrue();
        assertThat(ofJoin("daily", "cell", OneSitePolicy::appliesTo)).isFalse();
    }

    @Test
    void aTrixelIsCoarseIfItIsLargerThanAPartnersTile() {
        String match = "trixel, level: 1, reduce: sum";
        assertThat(ofJoin("base", match, OneSitePolicy::coarsestLevel)).hasValue(1);
        assertThat(ofJoin("daily", match, OneSitePolicy::coarsestLevel)).isEmpty();
    }

    private <T> T ofJoin(String partner, String match, Function<JobPlan, T> question) {
        try (UnreplicatedCatalog catalog =
                        SwathCatalog.open(folder.resolve(UUID.randomUUID().toString()));
                CpuScheduler cpu = new CpuScheduler(1)) {
            Map.of("daily", TileSize.LONG, "base", TileSize.BASE)
                    .forEach((name, size) -> catalog.create(
                            UUID.randomUUID(),
                            new Dataset(name, GRID, Halo.DEFAULT, Map.of()).with(size),
                            Duration.ZERO));
            PlanMemory memory = new PlanMemory(cpu, JobMemory.within(ParentBudget.ofThisHeap(() -> 0)));
            JobPlanner plans = new JobPlanner(catalog, new DatasetLookup(catalog), Tiling.DEFAULT, memory);
            JobRecord record = JobRecord.newBuilder()
                    .setText("""
                            {from: daily, join: {p: {dataset: %s, match: %s}}, time: [2016-01-01, 2016-02-01],
                             group: {degrees: 1, time: month}, compute: {x: sum(p.v)}}""".formatted(partner, match))
                    .build();
            return question.apply(plans.of(plans.check(record, OptionalLong.empty(), _ -> {}, Duration.ZERO)));
        }
    }
}
