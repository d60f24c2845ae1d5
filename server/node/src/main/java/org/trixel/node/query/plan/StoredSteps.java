package org.trixel.node.query.plan;

import java.util.Arrays;
import java.util.function.BiPredicate;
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

/** Lists the steps that a grid has at a snapshot, from the catalog alone. */
final class StoredSteps {
    private StoredSteps() {}

    static StepPeriods of(JobPlan plan) {
        Job job = plan.job();
        long[] stamps = stampsOf(plan, job.driver(), job.time(), (batch, stamp) -> isInRange(job, batch, stamp));
        return new StepPeriods(
                stamps, job.driver().schema().calendar(), job.timeGroups().range());
    }

    /** Ascending, and each once. */
    static long[] stampsOf(JobPlan plan, Dataset dataset, TimeRange range) {
        return stampsOf(plan, dataset, range, (_, stamp) -> range.contains(stamp));
    }

    private static long[] stampsOf(
            JobPlan plan, Dataset dataset, TimeRange range, BiPredicate<StoredBatch, Long> isWanted) {
        LongStream.Builder stamps = LongStream.builder();
        long count = 0;
        for (DatasetSpan span : plan.spans(dataset, range)) {
            long[] found = stampsIn(
                    plan,
                    dataset,
                    isWanted,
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
        return stamps.build().toArray();
    }

    /** Only at the ends of the job's range can a step's bounds decide that. */
    private static boolean isInRange(Job job, StoredBatch batch, long stamp) {
        TimeRange range = job.timeGroups().range();
        boolean isStampedAtEnd = (stamp == range.start() || stamp == range.end()) && batch.hasStepEndingAt(stamp);
        IngestUnit step = new IngestUnit.Step(stamp, new TimeRange(isStampedAtEnd ? stamp - 1 : stamp, stamp));
        return job.grouping().stamps().at(step, stamp, time -> range.contains(time) ? 1 : 0) == 1;
    }

    private static long[] stampsIn(
            JobPlan plan, Dataset dataset, BiPredicate<StoredBatch, Long> isWanted, TimeRange times) {
        return plan.batches(dataset, times).stream()
                .flatMap(batch -> {
                    YieldPoint.offer();
                    return batch.stepsIn(times, plan.snapshot()).stream().filter(stamp -> isWanted.test(batch, stamp));
                })
                .mapToLong(Long::longValue)
                .sorted()
                .distinct()
                .toArray();
    }
}
