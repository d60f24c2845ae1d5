package org.trixel.node.query.plan;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.trixel.catalog.view.BucketStatistics;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.job.Job;
import org.trixel.job.group.StepPeriods;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.time.TimeRange;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;

/** Lists the steps that a grid has at a snapshot, from the catalog alone, for a job that groups by {@code step}. */
final class StoredSteps {
    private StoredSteps() {}

    static StepPeriods of(JobPlan plan) {
        Job job = plan.job();
        Dataset driver = job.driver();
        LongStream.Builder stamps = LongStream.builder();
        long count = 0;
        for (DatasetSpan span : plan.spans(driver, job.time())) {
            long[] found = stampsIn(
                    plan,
                    switch (span) {
                        case DatasetSpan.Summarised(BucketStatistics statistics) -> statistics.bucket();
                        case DatasetSpan.Listed(TimeRange times) -> times;
                    });
            count += found.length;
            StepPeriods.checkCount(count);
            MemoryAccount.current().release(MemoryUse.BATCHES);
            MemoryAccount.current().add(MemoryUse.TILES, 3L * Long.BYTES * found.length);
            Arrays.stream(found).forEach(stamps);
        }
        long[] all = stamps.build().toArray();
        return new StepPeriods(all, driver.schema().calendar(), job.timeGroups().range());
    }

    /** Only at the ends of the job's range can a step's bounds decide that. */
    private static boolean isInRange(Job job, StoredBatch batch, long stamp) {
        TimeRange range = job.timeGroups().range();
        boolean isStampedAtEnd = (stamp == range.start() || stamp == range.end()) && batch.hasStepEndingAt(stamp);
        IngestUnit step = new IngestUnit.Step(stamp, new TimeRange(isStampedAtEnd ? stamp - 1 : stamp, stamp));
        return job.grouping().stamps().at(step, stamp, time -> range.contains(time) ? 1 : 0) == 1;
    }

    private static long[] stampsIn(JobPlan plan, TimeRange times) {
        return plan.batches(plan.job().driver(), times).stream()
                .flatMap(batch -> {
                    YieldPoint.offer();
                    return batch.stepsIn(times, plan.snapshot()).stream()
                            .filter(stamp -> isInRange(plan.job(), batch, stamp));
                })
                .mapToLong(Long::longValue)
                .sorted()
                .distinct()
                .toArray();
    }
}
