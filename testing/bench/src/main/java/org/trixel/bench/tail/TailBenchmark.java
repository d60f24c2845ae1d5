package org.trixel.bench.tail;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.trixel.bench.run.MixDriver;
import org.trixel.bench.run.MixReport;
import org.trixel.bench.run.MixSpec;
import org.trixel.bench.run.TimedRequest;
import org.trixel.bench.setup.ClientPool;
import org.trixel.bench.setup.DriverPart;
import org.trixel.cluster.LocalCluster;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.NodeStatus;
import org.trixel.synthetic.SyntheticArchive;

/**
 * Measures tail latency by running the mixed workload under the conditions of one {@link TailPhase} after another. The
 * synthetic archive must already be loaded.
 */
public final class TailBenchmark {
    /** More than a node runs and queues for one user. */
    private static final int FLOOD_JOBS = 400;

    /** Enough small jobs for a phase to have a 99th percentile. */
    private static final int LIGHT_LOAD = 4;

    private static final Duration FLOOD_TIMEOUT = Duration.ofSeconds(4);
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final SyntheticArchive archive;
    private final MixSpec mix;
    private final ClientPool clients;
    private final Optional<LocalCluster> local;
    private int rounds;

    /** @param mix the plain one; its warm-up comes before each phase, for the large jobs to fall out of step */
    public TailBenchmark(SyntheticArchive archive, MixSpec mix, ClientPool clients, Optional<LocalCluster> local) {
        this.archive = archive;
        this.mix = mix;
        this.clients = clients;
        this.local = local;
    }

    /** Has the nodes compile their code. Returns what failed. */
    public List<String> warmUp(Duration time) {
        MixSpec spec = new MixSpec(mix.cores(), mix.largeJobs(), 2, Duration.ZERO, time, DriverPart.WHOLE, true);
        return new MixDriver(archive, spec, clients).run(++rounds, () -> {}).failures();
    }

    public PhaseReport.Full run(TailPhase phase) {
        if (phase != TailPhase.ONE_SITE) {
            return run(phase, clients);
        }
        List<NodeStatus> nodes = clients.of(0).status().getNodesList();
        long sites = nodes.stream().map(NodeStatus::getSite).distinct().count();
        try (ClientPool atOneSite = clients.atFirst((int) (nodes.size() / sites), TIMEOUT)) {
            return run(phase, atOneSite);
        }
    }

    private PhaseReport.Full run(TailPhase phase, ClientPool through) {
        try (InjectedFault injectedFault = local.map(cluster -> InjectedFault.of(phase, cluster, clients.of(0)))
                        .orElse(InjectedFault.NONE);
                NodeWatch watch =
                        local.map(cluster -> new NodeWatch(cluster.nodes())).orElse(null);
                CatalogProbe probe = new CatalogProbe(clients);
                Flooder flooder = phase == TailPhase.FLOOD ? new Flooder(++rounds) : null) {
            MixDriver driver = new MixDriver(archive, specOf(phase), through);
            MixReport report = driver.run(++rounds, injectedFault::strike);
            PhaseReport.Flood flood = flooder == null ? null : flooder.finish(report);
            NodeWatch.Usage usage = watch == null ? null : watch.finish();
            List<TimedRequest> timed = new ArrayList<>(driver.requests());
            timed.addAll(probe.finish());
            List<TimedRequest> all = new ArrayList<>(timed);
            all.addAll(flooder == null ? List.of() : flooder.unrefused());
            List<String> failures = all.stream()
                    .filter(TimedRequest::failed)
                    .map(request -> request.kind() + ": " + request.error())
                    .toList();
            return new PhaseReport.Full(PhaseReport.of(phase, report, timed, flood, usage, failures), all);
        }
    }

    private MixSpec specOf(TailPhase phase) {
        return switch (phase) {
            case IDLE -> new MixSpec(mix.cores(), 0, 1, Duration.ZERO, mix.duration(), DriverPart.WHOLE, false);
            case MIX -> scaled(1, mix.duration().multipliedBy(2));
            case TRIPLE -> scaled(3, mix.duration());
            case BEYOND_MEMORY, ONE_SITE, FLOOD, FREEZE, KILL, SLOW -> mix;
            case LIGHT, FROZEN, RESTARTED, LEADERLESS ->
                new MixSpec(mix.cores(), 0, LIGHT_LOAD, Duration.ZERO, mix.duration(), DriverPart.WHOLE, false);
        };
    }

    private MixSpec scaled(int load, Duration duration) {
        return new MixSpec(mix.cores(), load * mix.largeJobs(), load, mix.warmUp(), duration, DriverPart.WHOLE, true);
    }

    /** One user who keeps too many large jobs at one node, for as long as the mix lasts. */
    private final class Flooder implements AutoCloseable {
        private final ClientPool user = clients.asOneUser("flood", FLOOD_TIMEOUT);
        private final MixDriver jobs = new MixDriver(
                archive,
                new MixSpec(mix.cores(), FLOOD_JOBS, 0, mix.warmUp(), mix.duration(), DriverPart.WHOLE, false),
                user);
        private final AtomicReference<@Nullable MixReport> report = new AtomicReference<>();
        private final TaskGroup thread = new TaskGroup(1);

        Flooder(int round) {
            thread.start(() -> report.set(jobs.run(round, () -> {})));
        }

        PhaseReport.Flood finish(MixReport others) {
            thread.awaitAll();
            return new PhaseReport.Flood(
                    requireNonNull(report.get()).cellsPerSecondPerCore()
                            / Math.max(1, others.cellsPerSecondPerCore())
                            * mix.largeJobs(),
                    jobs.requests().size() - unrefused().size());
        }

        List<TimedRequest> unrefused() {
            return jobs.requests().stream()
                    .filter(request -> !PhaseReport.Flood.isRefusal(request))
                    .toList();
        }

        @Override
        public void close() {
            thread.close();
            user.close();
        }
    }
}
