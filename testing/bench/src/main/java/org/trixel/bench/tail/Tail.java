package org.trixel.bench.tail;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.trixel.bench.run.Attempt;
import org.trixel.bench.run.Mix;
import org.trixel.bench.run.MixReport;
import org.trixel.bench.run.MixSpec;
import org.trixel.bench.setup.Clients;
import org.trixel.bench.setup.Part;
import org.trixel.bench.synthetic.Archive;
import org.trixel.cluster.LocalCluster;
import org.trixel.protocol.rpc.Crew;
import org.trixel.protocol.v1.NodeStatus;

/** Runs the mix in one {@link Phase} after another, on an archive that is loaded. */
public final class Tail {
    /** More than a node runs and queues for one user. */
    private static final int FLOOD_JOBS = 400;

    private static final Duration FLOOD_TIMEOUT = Duration.ofSeconds(4);
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final Archive archive;
    private final MixSpec mix;
    private final Clients clients;
    private final Optional<LocalCluster> local;
    private int rounds;

    /** @param mix the plain one; its warm-up comes before each phase, for the large jobs to fall out of step */
    public Tail(Archive archive, MixSpec mix, Clients clients, Optional<LocalCluster> local) {
        this.archive = archive;
        this.mix = mix;
        this.clients = clients;
        this.local = local;
    }

    /** Has the nodes compile their code. Returns what failed. */
    public List<String> warmUp(Duration time) {
        MixSpec spec = new MixSpec(mix.cores(), mix.largeJobs(), 2, Duration.ZERO, time, Part.WHOLE, true);
        return new Mix(archive, spec, clients).run(++rounds, () -> {}).failures();
    }

    public PhaseReport.Full run(Phase phase) {
        if (phase != Phase.ONE_SITE) {
            return run(phase, clients);
        }
        List<NodeStatus> nodes = clients.of(0).status().getNodesList();
        long sites = nodes.stream().map(NodeStatus::getSite).distinct().count();
        try (Clients atOneSite = clients.atFirst((int) (nodes.size() / sites), TIMEOUT)) {
            return run(phase, atOneSite);
        }
    }

    private PhaseReport.Full run(Phase phase, Clients through) {
        try (Trouble trouble = local.map(cluster -> Trouble.of(phase, cluster, clients.of(0)))
                        .orElse(Trouble.NONE);
                NodeWatch watch =
                        local.map(cluster -> new NodeWatch(cluster.nodes())).orElse(null);
                CatalogProbe probe = new CatalogProbe(clients, archive.cloud().name());
                Flooder flooder = phase == Phase.FLOOD ? new Flooder(++rounds) : null) {
            Mix driver = new Mix(archive, specOf(phase), through);
            MixReport report = driver.run(++rounds, trouble::strike);
            PhaseReport.Flood flood = flooder == null ? null : flooder.finish(report);
            NodeWatch.Usage usage = watch == null ? null : watch.finish();
            List<Attempt> timed = new ArrayList<>(driver.attempts());
            timed.addAll(probe.finish());
            List<Attempt> all = new ArrayList<>(timed);
            all.addAll(flooder == null ? List.of() : flooder.unrefused());
            List<String> failures = all.stream()
                    .filter(Attempt::failed)
                    .map(attempt -> attempt.kind() + ": " + attempt.error())
                    .toList();
            return new PhaseReport.Full(PhaseReport.of(phase, report, timed, flood, usage, failures), all);
        }
    }

    private MixSpec specOf(Phase phase) {
        return switch (phase) {
            case IDLE -> new MixSpec(mix.cores(), 0, 1, Duration.ZERO, mix.duration(), Part.WHOLE, false);
            case MIX -> scaled(1, mix.duration().multipliedBy(2));
            case TRIPLE -> scaled(3, mix.duration());
            case BEYOND_MEMORY, ONE_SITE, FLOOD, FREEZE, KILL -> mix;
        };
    }

    private MixSpec scaled(int load, Duration duration) {
        return new MixSpec(mix.cores(), load * mix.largeJobs(), load, mix.warmUp(), duration, Part.WHOLE, true);
    }

    /** One user who keeps too many large jobs at one node, for as long as the mix lasts. */
    private final class Flooder implements AutoCloseable {
        private final Clients user = clients.asOneUser("flood", FLOOD_TIMEOUT);
        private final Mix jobs = new Mix(
                archive,
                new MixSpec(mix.cores(), FLOOD_JOBS, 0, mix.warmUp(), mix.duration(), Part.WHOLE, false),
                user);
        private final AtomicReference<@Nullable MixReport> report = new AtomicReference<>();
        private final Crew thread = new Crew(1);

        Flooder(int round) {
            thread.start(() -> report.set(jobs.run(round, () -> {})));
        }

        PhaseReport.Flood finish(MixReport others) {
            thread.awaitAll();
            return new PhaseReport.Flood(
                    report.get().cellsPerSecondPerCore()
                            / Math.max(1, others.cellsPerSecondPerCore())
                            * mix.largeJobs(),
                    jobs.attempts().size() - unrefused().size());
        }

        List<Attempt> unrefused() {
            return jobs.attempts().stream()
                    .filter(attempt -> !PhaseReport.Flood.isRefusal(attempt))
                    .toList();
        }

        @Override
        public void close() {
            thread.close();
            user.close();
        }
    }
}
