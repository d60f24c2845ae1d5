package org.trixel.node.query.coordinator;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.HashCode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.state.tables.JobListing;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.ErrorKind;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.result.JobId;
import org.trixel.node.auth.Permissions;
import org.trixel.node.auth.Principal;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.node.query.plan.JobPlanner;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.Witnesses;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.JobList;
import org.trixel.protocol.v1.JobRecord;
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

    /** A listing starts no more inquiries while so many are under way. */
    private static final int MAX_REVIVED = 8;

    /** How long the first question about a job waits, so that a finished one is seldom said to run. */
    private static final Duration FIRST_WAIT = Duration.ofSeconds(1);

    /** Work that only questions have started ends this long after the last of them. */
    private static final Duration MAX_UNASKED = Duration.ofMinutes(10);

    /**
     * @param job its digest, since another job may take the id once this one has expired
     * @param outcome {@code RUNNING} if the inquiry ended without one, so that the next question starts another
     */
    private record Inquiry(HashCode job, CompletableFuture<JobStatus.State> outcome, IdleTimeout unasked) {
        JobStatus.State state() {
            unasked.progressed();
            return outcome.getNow(JobStatus.State.RUNNING);
        }
    }

    private final Catalog catalog;
    private final JobPlanner plans;
    private final JobCoordinator coordinator;
    private final JobSurvey survey;
    private final Permissions permissions;
    private final Cache<JobId, Inquiry> inquiries = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_FOLLOWED)
            .build();

    SubmittedJobs(PeerNetwork network, Catalog catalog, JobPlanner plans, JobCoordinator coordinator) {
        this.catalog = catalog;
        this.plans = plans;
        this.coordinator = coordinator;
        survey = new JobSurvey(network, catalog);
        permissions = new Permissions(catalog);
    }

    JobList list(Principal caller, ListJobsRequest request) {
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        if (!request.getJob().isEmpty()) {
            return JobList.newBuilder()
                    .addJobs(JobListing.entryOf(readable(caller, request.getJob(), timeout), 0))
                    .build();
        }
        catalog.requireFormat(Feature.JOB_LISTS, "Listing jobs", timeout);
        catalog.sync(timeout);
        Optional<String> own = Optional.of(caller.user());
        List<JobList.Entry> jobs = request.getWantsStates()
                ? survey.take(own.filter(_ -> !caller.isOperator()), reviver(caller, timeout))
                : catalog.jobs().listed(own, JobSurvey.MAX_LISTED).stream()
                        .sorted(JobSurvey.NEWEST_FIRST)
                        .toList();
        inquiries
                .getAllPresent(jobs.stream().map(job -> new JobId(job.getJob())).toList())
                .values()
                .forEach(inquiry -> inquiry.unasked().progressed());
        return JobList.newBuilder().addAllJobs(jobs).build();
    }

    /** Only the caller's own jobs are revived. An operator who looks at a busy federation must not add to its work. */
    private Function<JobList.Entry, JobStatus.State> reviver(Principal caller, Duration timeout) {
        AtomicLong underWay = new AtomicLong(inquiries.asMap().values().stream()
                .filter(inquiry -> !inquiry.outcome().isDone())
                .count());
        return job -> {
            JobId id = new JobId(job.getJob());
            return earlierInquiry(id)
                    .or(() -> job.getUser().equals(caller.user()) && underWay.getAndIncrement() < MAX_REVIVED
                            ? catalog.view().job(id).map(record -> inquiryInto(record, timeout))
                            : Optional.empty())
                    .map(Inquiry::state)
                    .orElse(JobStatus.State.RUNNING);
        };
    }

    private JobRecord readable(Principal caller, String id, Duration timeout) {
        JobRecord job = plans.ofId(new JobId(id), timeout).record();
        permissions.afterCatchingUpIfRefused(() -> permissions.checkRead(caller, job));
        return job;
    }

    Empty cancel(Principal caller, JobRequest request) {
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        catalog.requireFormat(Feature.JOB_LISTS, "Cancelling a job", timeout);
        JobId id = new JobId(request.getJob());
        // It is not planned, since the job to be stopped may have taken all the memory for that.
        JobRecord job = plans.recordOf(id, timeout);
        if (!caller.isOperator()) {
            JobListing.checkMayCancel(caller.user(), job);
        }
        new Witnesses(survey.network(), catalog.view()).confirmDone(timeout, () -> {
            if (!catalog.view().isCancelled(id)) {
                catalog.jobs().cancel(id, timeout);
            }
        });
        return Empty.getDefaultInstance();
    }

    JobStatus show(Principal caller, JobRequest request) {
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        JobRecord job = readable(caller, request.getJob(), timeout);
        JobId id = new JobId(job.getId());
        JobStatus.State state = catalog.view().isCancelled(id)
                ? JobStatus.State.CANCELLED
                : coordinator.states().isDone(job) ? JobStatus.State.DONE : ask(job, timeout);
        return JobStatus.newBuilder().setState(state).build();
    }

    private JobStatus.State ask(JobRecord job, Duration timeout) {
        Optional<Inquiry> earlier = earlierInquiry(new JobId(job.getId()));
        return earlier.isPresent()
                ? earlier.get().state()
                : InterruptibleWaits.join(inquiryInto(job, timeout)
                        .outcome()
                        .copy()
                        .completeOnTimeout(JobStatus.State.RUNNING, FIRST_WAIT.toMillis(), TimeUnit.MILLISECONDS));
    }

    /** Forgets one into an expired job of the same id. */
    private Optional<Inquiry> earlierInquiry(JobId id) {
        return Optional.ofNullable(inquiries
                .asMap()
                .computeIfPresent(
                        id,
                        (_, inquiry) ->
                                catalog.view().job(id).map(JobPlan::digestOf).equals(Optional.of(inquiry.job()))
                                        ? inquiry
                                        : null));
    }

    private Inquiry inquiryInto(JobRecord job, Duration timeout) {
        JobId id = new JobId(job.getId());
        Inquiry fresh = new Inquiry(JobPlan.digestOf(job), new CompletableFuture<>(), new IdleTimeout(MAX_UNASKED));
        Inquiry earlier = inquiries.asMap().putIfAbsent(id, fresh);
        if (earlier != null) {
            return earlier;
        }
        JobStates.Work work = coordinator.states().begin(job);
        Thread.startVirtualThread(() -> {
            JobStatus.State state = JobStatus.State.FAILED;
            try {
                state = inquire(id, fresh.unasked(), timeout);
            } finally {
                if (state == JobStatus.State.RUNNING) {
                    inquiries.invalidate(id);
                }
                work.setOutcome(state);
                work.close();
                fresh.outcome().complete(state);
            }
        });
        return fresh;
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
