package org.trixel.node.plan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.trixel.catalog.Catalog;
import org.trixel.job.Job;
import org.trixel.job.JobSpec;
import org.trixel.job.join.Join;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Durations;
import org.trixel.node.data.Datasets;
import org.trixel.protocol.v1.JobRecord;

/** Turns jobs' texts into {@link Plan}s, and keeps those that are in use. */
public final class Plans {
    /** How long a node that is behind may hold up a peer, which has other replicas to ask. */
    private static final Duration PEER_WAIT = Duration.ofSeconds(3);

    private static final int PLAN_BYTES = 16 << 10;

    /** A job, and its record with the ids of its datasets, which fix what its names mean from now on. */
    public record Checked(JobRecord record, Job job) {
        public Checked at(long snapshot) {
            return new Checked(record.toBuilder().setSnapshot(snapshot).build(), job);
        }
    }

    private final Catalog catalog;
    private final Datasets datasets;
    private final Tiling tiling;
    /** By reference. An id is not enough: a guess at a job's record may differ from the one that is confirmed. */
    private final Cache<JobRecord, Plan> plans = Caffeine.newBuilder()
            .maximumWeight(32 << 20)
            .<JobRecord, Plan>weigher(
                    (_, plan) -> PLAN_BYTES + 2 * plan.record().getSerializedSize())
            .expireAfterAccess(Duration.ofMinutes(5))
            .executor(Runnable::run)
            .build();

    public Plans(Catalog catalog, Datasets datasets, Tiling tiling) {
        this.catalog = catalog;
        this.datasets = datasets;
        this.tiling = tiling;
    }

    /** Refuses a job that makes no sense, or reaches past a halo, by the newest datasets. */
    public Checked check(JobRecord record, Duration timeout) {
        JobSpec spec = JobSpec.parse(record.getText());
        try {
            return checkNow(spec, record, timeout);
        } catch (TrixelException e) {
            if (!e.code().isRefusal()) {
                throw e;
            }
            // Through another node, a halo may just have been widened, or a dataset dropped and created anew.
            catalog.sync(timeout);
            return checkNow(spec, record, timeout);
        }
    }

    private Checked checkNow(JobSpec spec, JobRecord record, Duration timeout) {
        Job job = Job.bind(spec, record.getRegions(), name -> datasets.find(name, timeout));
        job.checkHalos();
        List<String> ids = Stream.concat(
                        Stream.of(job.driver()), job.joins().stream().map(Join::dataset))
                .map(Dataset::id)
                .distinct()
                .toList();
        return new Checked(
                record.toBuilder().clearDatasets().addAllDatasets(ids).build(), job);
    }

    /** A plan that is not kept, for a job that is not confirmed. */
    public Plan draft(Checked checked) {
        return new Plan(checked.record(), checked.job(), tiling, catalog.view());
    }

    /** This node must have seen the snapshot. */
    public Plan of(Checked checked) {
        return plans.get(Plan.referenceTo(checked.record()), _ -> draft(checked));
    }

    public Plan ofId(String id, Duration timeout) {

        if (catalog.view().job(id).isEmpty()) {
            catalog.sync(timeout);
        }
        JobRecord record = catalog.view()
                .job(id)
                .orElseThrow(() -> new TrixelException(
                        ErrorCode.UNKNOWN_JOB,
                        "There is no job '%s'. Jobs are kept for %s; check the id, or submit the job again.",
                        id,
                        Durations.format(
                                catalog.keeping().state().policy().jobs().toMillis())));
        return of(record, timeout);
    }

    /** For a peer's request, which names the job by {@link Plan#reference}. */
    public Plan ofReference(JobRecord reference) {
        Plan plan = plans.getIfPresent(reference);
        if (plan != null) {
            return plan;
        }
        plan = reference.getText().isEmpty() ? ofId(reference.getId(), PEER_WAIT) : of(reference, PEER_WAIT);
        if (plan.snapshot() != reference.getSnapshot()) {
            throw new TrixelException(ErrorCode.DATA_UNAVAILABLE, "This node knows the job at another snapshot.");
        }
        return plan;
    }

    private Plan of(JobRecord record, Duration timeout) {
        Plan known = plans.getIfPresent(Plan.referenceTo(record));
        if (known != null) {
            return known;
        }
        // Only a node that has seen every commit up to the snapshot can tell "empty" from "missing".
        catalog.awaitVersion(record.getSnapshot(), timeout);
        return of(new Checked(record, bind(record, timeout)));
    }

    private Job bind(JobRecord record, Duration timeout) {
        return Job.bind(
                JobSpec.parse(record.getText()),
                record.getRegions(),
                name -> record.getDatasetsList().stream()
                        .filter(id -> Dataset.nameOf(id).equals(name))
                        .findFirst()
                        .map(id -> datasets.requireById(id, timeout)));
    }
}
