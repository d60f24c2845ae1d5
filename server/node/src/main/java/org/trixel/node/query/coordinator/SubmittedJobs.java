package org.trixel.node.query.coordinator;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.Catalog;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.ErrorKind;
import org.trixel.model.error.TrixelException;
import org.trixel.model.result.JobId;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.node.query.plan.JobPlanner;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.JobList;
import org.trixel.protocol.v1.JobRequest;
import org.trixel.protocol.v1.JobStatus;
import org.trixel.protocol.v1.ListJobsRequest;

/**
 * Answers the calls that list jobs, tell their states, and cancel them. Only a cancellation is written to the catalog.
 * A node finds the other states by computing the job ahead again, which is quick where mergers have kept its chunks.
 * So any node can answer, and asking revives a job whose coordinator was lost. Thread-safe.
 */
final class SubmittedJobs {
    private static final Logger LOG = LoggerFactory.getLogger(SubmittedJobs.class);
    private static final int MAX_FOLLOWED = 4096;

    /** How long the first question about a job waits, so that a finished one is seldom said to run. */
    private static final Duration FIRST_WAIT = Duration.ofSeconds(1);

    /** Work that only questions have started ends this long after the last of them. */
    private static final Duration MAX_UNASKED = Duration.ofMinutes(10);

    /** @param outcome {@code RUNNING} if the inquiry ended without one, so that the next question starts another */
    private record Inquiry(CompletableFuture<JobStatus.State> outcome, IdleTimeout unasked) {}

    private final Catalog catalog;
    private final JobPlanner plans;
    private final JobCoordinator coordinator;
    private final Cache<JobId, Inquiry> inquiries = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_FOLLOWED)
            .build();

    SubmittedJobs(Catalog catalog, JobPlanner plans, JobCoordinator coordinator) {
        this.catalog = catalog;
        this.plans = plans;
        this.coordinator = coordinator;
    }

    JobList list(ListJobsRequest request) {
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        JobList.Builder list = JobList.newBuilder();
        if (request.getJob().isEmpty()) {
            catalog.requireFormat(7, "Listing jobs", timeout);
            catalog.sync(timeout);
            list.addAllJobs(catalog.jobs().submittedBy(request.getUser(), request.getAfter()));
        } else {
            list.addJobsBuilder()
                    .setJob(request.getJob())
                    .setSnapshot(
                            plans.ofId(new JobId(request.getJob()), timeout).snapshot());
        }
        return list.build();
    }

    Empty cancel(JobRequest request) {
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        JobPlan plan = plans.ofId(new JobId(request.getJob()), timeout);
        if (!plan.record().getUser().equals(request.getUser())) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "Job %s is another user's, and only they may cancel it.", plan.id());
        }
        if (!catalog.view().isCancelled(plan.id())) {
            catalog.jobs().cancel(plan.id(), timeout);
        }
        return Empty.getDefaultInstance();
    }

    JobStatus show(JobRequest request) {
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        JobId id = plans.ofId(new JobId(request.getJob()), timeout).id();
        JobStatus.State state = catalog.view().isCancelled(id)
                ? JobStatus.State.CANCELLED
                : coordinator.hasComputedAhead(id) ? JobStatus.State.DONE : ask(id, timeout);
        return JobStatus.newBuilder().setState(state).build();
    }

    private JobStatus.State ask(JobId id, Duration timeout) {
        Inquiry fresh = new Inquiry(new CompletableFuture<>(), new IdleTimeout(MAX_UNASKED));
        Inquiry earlier = inquiries.asMap().putIfAbsent(id, fresh);
        if (earlier != null) {
            earlier.unasked().progressed();
            return earlier.outcome().getNow(JobStatus.State.RUNNING);
        }
        Thread.startVirtualThread(() -> {
            JobStatus.State state = JobStatus.State.FAILED;
            try {
                state = inquire(id, fresh.unasked(), timeout);
            } finally {
                if (state == JobStatus.State.RUNNING) {
                    inquiries.invalidate(id);
                }
                fresh.outcome().complete(state);
            }
        });
        return InterruptibleWaits.join(fresh.outcome()
                .copy()
                .completeOnTimeout(JobStatus.State.RUNNING, FIRST_WAIT.toMillis(), TimeUnit.MILLISECONDS));
    }

    private JobStatus.State inquire(JobId id, IdleTimeout unasked, Duration timeout) {
        try {
            coordinator.computeToEnd(id, timeout, () -> {
                if (unasked.isOver()) {
                    throw new TrixelException(ErrorCode.CANCELLED, "Nobody asks for its state any more.");
                }
            });
            return JobStatus.State.DONE;
        } catch (TrixelException e) {
            LOG.info("Job {} did not come to its end: {}", id, e.getMessage());
            return e.code().isRefusal() || e.code().kind() == ErrorKind.INTERNAL
                    ? JobStatus.State.FAILED
                    : JobStatus.State.RUNNING;
        }
    }
}
