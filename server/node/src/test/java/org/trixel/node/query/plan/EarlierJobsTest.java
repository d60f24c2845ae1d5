package org.trixel.node.query.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.model.result.JobId;
import org.trixel.model.tile.Tiling;
import org.trixel.node.data.DatasetLookup;
import org.trixel.node.data.SwathCatalog;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.memory.JobMemory;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.protocol.v1.JobRecord;
import org.trixel.testing.catalog.UnreplicatedCatalog;

class EarlierJobsTest {
    @Test
    void aRegionThatIsNowRefusedStillServesTheJobThatWasConfirmedWithIt(@TempDir Path folder) {
        try (UnreplicatedCatalog catalog = SwathCatalog.open(folder);
                CpuScheduler cpu = new CpuScheduler(1)) {
            PlanMemory memory = new PlanMemory(cpu, JobMemory.within(ParentBudget.ofThisHeap(() -> 0)));
            JobPlanner plans = new JobPlanner(catalog, new DatasetLookup(catalog), Tiling.DEFAULT, memory);
            JobRecord record = JobRecord.newBuilder()
                    .setId(JobId.random().text())
                    .addDatasets(
                            catalog.view().dataset("swath").orElseThrow().id().toString())
                    .setText(
                            "{from: swath, time: [1970-01-01, 1970-01-02], group: {regions: r}, compute: {n: count(swath.v)}}")
                    .setRegions(
                            "{'type': 'Polygon', 'coordinates': [[[40, 0], [280, 0], [280, 20]]]}".replace('\'', '"'))
                    .build();
            assertThat(plans.ofReference(record).record()).isEqualTo(record);
            assertThatThrownBy(() -> plans.check(record, OptionalLong.empty(), _ -> {}, Duration.ofMinutes(1)))
                    .hasMessageContaining("either way round");
        }
    }
}
