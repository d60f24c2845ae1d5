package org.trixel.node.query.coordinator;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.trixel.catalog.state.tables.JobListing;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.protocol.v1.JobList;
import org.trixel.protocol.v1.JobRecord;
import org.trixel.protocol.v1.JobStatesRequest;
import org.trixel.protocol.v1.JobStatus.State;

/**
 * The states of the jobs that this node coordinates, and of the latest that it did. They are in memory only, so that no job
 * costs the catalog a second write. Thread-safe.
 */
final class JobStates {
    private static final int MAX_ENDED = 4096;

    private final LongSupplier logIndex;
    private final Set<Work> running = new LinkedHashSet<>();

    /** Apart, so that a flood of small jobs does not push the detached ones out. */
    private final SequencedMap<String, JobList.Entry> endedRuns = new LinkedHashMap<>();

    private final SequencedMap<String, JobList.Entry> endedDetached = new LinkedHashMap<>();

    /** Of detached jobs, by their digests. Ids would not do, since they are free again once jobs have expired. */
    private final Cache<HashCode, State> outcomes =
            CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_ENDED).build();

    JobStates(LongSupplier logIndex) {
        this.logIndex = logIndex;
    }

    /** Some work on a job, which counts as running until this is closed. For one thread. */
    final class Work implements AutoCloseable {
        private final JobList.Entry job;
        private final Optional<HashCode> digest;
        private State outcome = State.RUNNING;

        private Work(JobRecord record) {
            job = JobListing.entryOf(record, logIndex.getAsLong());
            digest = Optional.of(record).filter(JobRecord::getDetached).map(JobPlan::digestOf);
        }

        /** Unless this is called, or with {@code RUNNING}, the work's end says nothing of the job. */
        void setOutcome(State outcome) {
            this.outcome = outcome;
        }

        @Override
        public void close() {
            end(this);
        }
    }

    synchronized Work begin(JobRecord job) {
        Work work = new Work(job);
        running.add(work);
        return work;
    }

    private synchronized void end(Work work) {
        running.remove(work);
        if (work.outcome != State.RUNNING) {
            work.digest.ifPresent(digest -> outcomes.put(digest, work.outcome));
            SequencedMap<String, JobList.Entry> ended = work.job.getDetached() ? endedDetached : endedRuns;
            ended.putLast(
                    work.job.getJob(),
                    work.job.toBuilder().setState(work.outcome).build());
            if (ended.size() > MAX_ENDED) {
                ended.pollFirstEntry();
            }
        }
    }

    /** Whether this node has seen all of a detached job computed. */
    synchronized boolean isDone(JobRecord job) {
        return outcomes.getIfPresent(JobPlan.digestOf(job)) == State.DONE;
    }

    /** A job may be in it more than once. */
    synchronized JobList report(JobStatesRequest request) {
        Predicate<JobList.Entry> isWanted =
                job -> request.getUser().isEmpty() || job.getUser().equals(request.getUser());
        return JobList.newBuilder()
                .addAllJobs(
                        running.stream().map(work -> work.job).filter(isWanted).toList())
                .addAllJobs(endedDetached.values().stream().filter(isWanted).toList())
                .addAllJobs(endedRuns.reversed().values().stream()
                        .filter(isWanted)
                        .limit(request.getMaxEndedRuns())
                        .toList())
                .build();
    }
}
