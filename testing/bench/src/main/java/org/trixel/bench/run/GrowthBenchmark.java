package org.trixel.bench.run;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.trixel.bench.check.JobAnswer;
import org.trixel.bench.check.ResultSample;
import org.trixel.bench.query.BenchQuery;
import org.trixel.bench.query.QueryGenerator;
import org.trixel.bench.setup.ClientPool;
import org.trixel.client.JobReport;
import org.trixel.client.JobText;
import org.trixel.client.ProgressListener;
import org.trixel.client.TrixelClient;
import org.trixel.cluster.LocalCluster;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.MemberSettings;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.FederationStatus;
import org.trixel.protocol.v1.NodeStatus;
import org.trixel.synthetic.SyntheticArchive;

/**
 * Measures rebalancing. It adds a tenth more nodes to a local federation under a steady stream of small jobs, and
 * reports the bytes that moved and the jobs' latency before, during and after. An instance can be run only once.
 */
public final class GrowthBenchmark {
    private static final Duration POLL = Duration.ofMillis(500);
    private static final int USERS = 500;

    /**
     * @param seconds from starting the new nodes until nothing is left to move
     * @param bytesStored all copies, before
     * @param shareMoved the bytes that nodes copied from each other, over those stored
     * @param leastShare what the new nodes need in order to hold as much as the others
     * @param meanwhile the jobs that were in flight at any time during those seconds
     */
    public record Report(
            int nodesBefore,
            int nodesAdded,
            double seconds,
            long bytesStored,
            long bytesWithinSites,
            long bytesAcrossSites,
            double shareMoved,
            double leastShare,
            Percentiles before,
            Percentiles meanwhile,
            Percentiles after,
            List<String> failures) {}

    private final LocalCluster cluster;
    private final ClientPool clients;
    private final QueryGenerator queryGenerator;
    private final SplittableRandom random;
    private final Queue<TimedRequest> requests = new ConcurrentLinkedQueue<>();
    private volatile boolean isOver;

    public GrowthBenchmark(LocalCluster cluster, SyntheticArchive archive, ClientPool clients) {
        this.cluster = cluster;
        this.clients = clients;
        this.queryGenerator = new QueryGenerator(archive);
        this.random = new SplittableRandom(archive.spec().seed());
    }

    /** @param quiet for how long jobs are timed before the growth, and after it */
    public Report run(double jobsASecond, Duration warmUp, Duration quiet) {
        List<String> sites = cluster.federation().sites();
        int nodes = cluster.nodes().size();
        List<String> newcomers = IntStream.range(0, Math.ceilDiv(nodes, 10))
                .mapToObj(turn -> sites.get(turn % sites.size()))
                .toList();
        FederationStatus first;
        FederationStatus last;
        Instant began;
        Instant ended;
        try (TaskGroup load = new TaskGroup(1)) {
            load.start(() -> sendJobs(jobsASecond));
            try {
                first = awaitRest();
                InterruptibleWaits.sleep(warmUp.plus(quiet));
                began = Instant.now();
                cluster.addNodes(newcomers, MemberSettings.DEFAULT);
                last = awaitRest();
                ended = Instant.now();
                InterruptibleWaits.sleep(quiet);
            } finally {
                isOver = true;
            }
            load.awaitAll();
        }
        long stored = sum(first, NodeStatus::getBytesStored);
        long within =
                sum(last, NodeStatus::getRepairBytesWithinSite) - sum(first, NodeStatus::getRepairBytesWithinSite);
        long across = sum(last, NodeStatus::getRepairBytesCrossSite) - sum(first, NodeStatus::getRepairBytesCrossSite);
        return new Report(
                nodes,
                newcomers.size(),
                Duration.between(began, ended).toMillis() / 1e3,
                stored,
                within,
                across,
                (double) (within + across) / stored,
                (double) newcomers.size() / (nodes + newcomers.size()),
                waits(job ->
                        job.start().isAfter(began.minus(quiet)) && job.end().isBefore(began)),
                waits(job -> !job.end().isBefore(began) && !job.start().isAfter(ended)),
                waits(job -> job.start().isAfter(ended)),
                requests.stream()
                        .filter(TimedRequest::failed)
                        .map(TimedRequest::error)
                        .toList());
    }

    public List<TimedRequest> requests() {
        return List.copyOf(requests);
    }

    private FederationStatus awaitRest() {
        while (true) {
            FederationStatus status = clients.of(0).status();
            if (status.getFullyReplicated() && status.getCopiesToMake() == 0) {
                return status;
            }
            InterruptibleWaits.sleep(POLL);
        }
    }

    /** They arrive at random, whether or not the last have finished. */
    private void sendJobs(double jobsASecond) {
        try (TaskGroup jobs = new TaskGroup(Integer.MAX_VALUE)) {
            for (Instant next = Instant.now();
                    !isOver;
                    next = next.plusNanos(Math.round(1e9 * random.nextExponential() / jobsASecond))) {
                Instant due = next;
                BenchQuery query = queryGenerator.small(random);
                ResultSample sample = new ResultSample(query, 1, random);
                TrixelClient client = clients.of(random.nextInt(USERS));
                InterruptibleWaits.sleep(Duration.between(Instant.now(), due));
                jobs.start(() -> requests.add(attempt(query, sample, client, due)));
            }
            jobs.awaitAll();
        }
    }

    private static TimedRequest attempt(BenchQuery query, ResultSample sample, TrixelClient client, Instant due) {
        String kind = query.kind().toString();
        try {
            JobReport report =
                    client.run(new JobText(query.text()), OptionalLong.empty(), sample, ProgressListener.NONE);
            return new TimedRequest(
                    kind,
                    due,
                    Instant.now(),
                    report.cellsScanned(),
                    Optional.of(new JobAnswer(query, report, sample)),
                    "");
        } catch (TrixelException e) {
            return new TimedRequest(kind, due, Instant.now(), 0, Optional.empty(), e.code() + ": " + e.getMessage());
        }
    }

    private Percentiles waits(Predicate<TimedRequest> chosen) {
        return Percentiles.of(
                requests.stream().filter(chosen).map(TimedRequest::seconds).toList());
    }

    private static long sum(FederationStatus status, ToLongFunction<NodeStatus> figure) {
        return status.getNodesList().stream().mapToLong(figure).sum();
    }
}
