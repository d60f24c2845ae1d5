package org.trixel.node.plan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import org.trixel.catalog.Catalog;
import org.trixel.job.Job;
import org.trixel.job.JobSpec;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tiling;
import org.trixel.node.data.Datasets;
import org.trixel.protocol.v1.JobRecord;

/** Turns jobs' texts into {@link Plan}s, and keeps those that are in use. */
public final class Plans {
    /** How long a node that is behind may hold up a peer, which has other replicas to ask. */
    private static final Duration PEER_WAIT = Duration.ofSeconds(3);

    private static final int PLAN_BYTES = 16 << 10;

    private final Catalog catalog;
    private final Datasets datasets;
    private final Tiling tiling;
    private final Cache<String, Plan> plans = Caffeine.newBuilder()
            .maximumWeight(32 << 20)
            .<String, Plan>weigher((_, plan) -> PLAN_BYTES + 2 * plan.record().getSerializedSize())
            .expireAfterAccess(Duration.ofMinutes(5))
            .executor(Runnable::run)
            .build();

    public Plans(Catalog catalog, Datasets datasets, Tiling tiling) {
        this.catalog = catalog;
        this.datasets = datasets;
        this.tiling = tiling;
    }

    /** Refuses a job that makes no sense, or reaches past a halo, by the newest datasets. */
    public Job check(JobRecord record, Duration timeout) {
        Job job = bind(record, timeout);
        try {
            job.checkHalos();
        } catch (TrixelException _) {
            // The halo may just have been widened through another node.
            catalog.sync(timeout);
            job = bind(record, timeout);
            job.checkHalos();
        }
        return job;
    }

    /** A plan that is not kept, for a job that is not confirmed. */
    public Plan draft(JobRecord record, Job job) {
        return new Plan(record, job, tiling, catalog.view());
    }

    public Plan ofId(String id, Duration timeout) {
        Plan plan = plans.getIfPresent(id);
        if (plan != null) {
            return plan;
        }
        if (catalog.view().job(id).isEmpty()) {
            catalog.sync(timeout);
        }
        JobRecord record = catalog.view()
                .job(id)
                .orElseThrow(() -> new TrixelException(
                        ErrorCode.UNKNOWN_JOB,
                        "There is no job '%s'. Jobs are kept for a day; check the id, or submit the job again.",
                        id));
        return of(record, timeout);
    }

    /** For a peer's request, which names the job by {@link Plan#reference}. */
    public Plan ofReference(JobRecord reference) {
        Plan plan = plans.getIfPresent(reference.getId());
        if (plan != null) {
            return plan;
        }
        return reference.getText().isEmpty() ? ofId(reference.getId(), PEER_WAIT) : of(reference, PEER_WAIT);
    }

    private Plan of(JobRecord record, Duration timeout) {
        // Only a node that has seen every commit up to the snapshot can tell "empty" from "missing".
        catalog.awaitVersion(record.getSnapshot(), timeout);
        Plan plan = draft(record, bind(record, timeout));
        return plans.get(record.getId(), _ -> plan);
    }

    private Job bind(JobRecord record, Duration timeout) {
        return Job.bind(JobSpec.parse(record.getText()), record.getRegions(), name -> datasets.find(name, timeout));
    }
}
