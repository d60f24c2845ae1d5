package org.trixel.node.query.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.model.tile.Tiling;
import org.trixel.node.data.DatasetLookup;
import org.trixel.node.data.SwathCatalog;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.memory.JobMemory;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.protocol.v1.JobRecord;
import org.trixel.testing.catalog.UnreplicatedCatalog;

class PlanCacheTest {
    /** A plan keeps its datasets alive once they have been dropped, and is not weighed by them. */
    @Test
    void aCachedPlanGivesWayBeforeMemoryRunsOut(@TempDir Path folder) {
        try (UnreplicatedCatalog catalog = SwathCatalog.open(folder);
                CpuScheduler cpu = new CpuScheduler(1)) {
            PlanMemory memory = new PlanMemory(cpu, JobMemory.within(ParentBudget.ofThisHeap(() -> 0)));
            JobPlanner plans = new JobPlanner(catalog, new DatasetLookup(catalog), Tiling.DEFAULT, memory);
            JobRecord record = JobRecord.newBuilder()
                    .setText("{from: swath, time: [1970-01-01, 1970-01-02], compute: {n: count(swath.v)}}")
                    .build();
            JobPlanner.Checked job = plans.check(record, OptionalLong.empty(), _ -> {}, Duration.ZERO);
            WeakReference<JobPlan> cached = new WeakReference<>(plans.of(job));
            assertThat(cached.refersTo(plans.of(job))).isTrue();

            // Soft references are cleared before this is refused. Nothing is allocated, so nothing else runs short.
            int moreThanTheHeap = Math.toIntExact(Runtime.getRuntime().maxMemory() / Long.BYTES + 1);
            assertThatThrownBy(() -> assertThat(new long[moreThanTheHeap]).isNull())
                    .isInstanceOf(OutOfMemoryError.class);

            assertThat(cached.get()).isNull();
            assertThat(plans.of(job).record()).isEqualTo(job.record());
        }
    }
}
