package org.trixel.node.query.coordinator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.trixel.catalog.Catalog;
import org.trixel.model.federation.Member;
import org.trixel.model.result.JobId;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.protocol.v1.JobList;
import org.trixel.protocol.v1.JobStatesRequest;
import org.trixel.protocol.v1.JobStatus.State;
import org.trixel.protocol.v1.PeersGrpc;

/**
 * Lists jobs with their states, for {@code trixel jobs}. The catalog knows which are detached or cancelled. For the rest it asks
 * the {@link JobStates} of the nodes that took the user's jobs, and of no others, through a tree. Thread-safe.
 */
record JobSurvey(PeerNetwork network, Catalog catalog) {
    static final int MAX_LISTED = 10_000;
    static final Comparator<JobList.Entry> NEWEST_FIRST = Comparator.comparingLong(JobList.Entry::getIndex)
            .thenComparing(JobList.Entry::getJob)
            .reversed();

    private static final int MAX_ENDED_RUNS = 100;
    private static final Duration REPLY_LIMIT = Duration.ofSeconds(5);

    /** Of two nodes' words on a job, the earlier here counts. A detached job that is being fetched may be done already. */
    private static final List<State> OF_A_DETACHED_JOB = List.of(State.DONE, State.FAILED, State.RUNNING);

    /** A run that failed at one node may have gone on at another. */
    private static final List<State> OF_A_RUN = List.of(State.RUNNING, State.DONE, State.FAILED);

    /**
     * @param user empty for all
     * @param ifLost gives the state of a detached job of which no node knows, the newest first
     */
    List<JobList.Entry> take(Optional<String> user, Function<JobList.Entry, State> ifLost) {
        List<JobList.Entry> listed = catalog.jobs().listed(user, MAX_LISTED);
        Map<String, JobList.Entry> reported = ask(user);
        List<JobList.Entry> jobs = new ArrayList<>();
        for (JobList.Entry job : listed.stream().sorted(NEWEST_FIRST).toList()) {
            JobList.Entry report = reported.remove(job.getJob());
            jobs.add(
                    job.getState() == State.CANCELLED
                            ? job
                            : job.toBuilder()
                                    .setState(report == null ? ifLost.apply(job) : report.getState())
                                    .build());
        }
        reported.values().stream()
                .filter(job -> job.getState() == State.RUNNING)
                .limit(MAX_LISTED)
                // A small run begins before its record is written, and could not be cancelled yet.
                .filter(job -> catalog.jobs().isKept(new JobId(job.getJob())))
                .forEach(jobs::add);
        reported.values().stream()
                .filter(job -> job.getState() != State.RUNNING && !job.getDetached())
                .sorted(NEWEST_FIRST)
                .limit(MAX_ENDED_RUNS)
                .filter(job -> catalog.jobs().isKept(new JobId(job.getJob())))
                .forEach(jobs::add);
        jobs.sort(NEWEST_FIRST);
        return jobs;
    }

    private Map<String, JobList.Entry> ask(Optional<String> user) {
        // A client whose node is lost takes its job to the next, which is likely to be asked for the list too.
        Set<Member> nodes = new LinkedHashSet<>(catalog.jobs().homes(user));
        nodes.add(network.self());
        JobStatesRequest request = JobStatesRequest.newBuilder()
                .setUser(user.orElse(""))
                .setMaxEndedRuns(MAX_ENDED_RUNS)
                .build();
        Map<String, JobList.Entry> reported = new LinkedHashMap<>();
        network.askEach(
                nodes,
                PeersGrpc.getReportJobsMethod(),
                request,
                REPLY_LIMIT,
                (_, reply) ->
                        reply.getJobsList().forEach(job -> reported.merge(job.getJob(), job, JobSurvey::weightier)));
        return reported;
    }

    private static JobList.Entry weightier(JobList.Entry one, JobList.Entry other) {
        List<State> order = one.getDetached() ? OF_A_DETACHED_JOB : OF_A_RUN;
        return order.indexOf(one.getState()) <= order.indexOf(other.getState()) ? one : other;
    }
}
