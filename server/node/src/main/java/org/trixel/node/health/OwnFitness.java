package org.trixel.node.health;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.model.federation.Member;
import org.trixel.node.metrics.MetricSink;
import org.trixel.node.rpc.Fitness;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.scheduler.CoreUse;
import org.trixel.node.scheduler.PeriodicTask;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.AvoidRequest;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.Empty;

/**
 * The one voice by which a node asks its site to give work to others: while it warms up, while the {@link
 * SlownessJudge} finds it slow, while it leads the catalog at a large site, and as it stops. Each notice is a lease, which is renewed for as long as it holds. See
 * {@code journal/decisions/site-health.md}. Thread-safe.
 */
public final class OwnFitness implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(OwnFitness.class);
    private static final Duration TICK = Duration.ofMillis(400);
    private static final Duration LEASE = Duration.ofSeconds(45);
    private static final Duration RENEWAL = LEASE.dividedBy(3);
    private static final Duration TRIAL = Duration.ofSeconds(1);
    private static final Duration PING_LIMIT = Duration.ofSeconds(1);

    /** Outlasts the drain. After that the node's closed port tells everyone. */
    private static final Duration STOPPING_LEASE = Duration.ofSeconds(4);

    private final PeerNetwork network;
    private final CoreUse cores;
    private final BooleanSupplier isSparedAsLeader;
    private final ProcessShare share = new ProcessShare();
    private final SlownessJudge judge = new SlownessJudge(new Gauges(), new Stopwatch()::elapsed);
    private final PeriodicTask task;
    private volatile IdleTimeout warming = new IdleTimeout(Duration.ZERO);

    /** The next four are for the task's thread. */
    private IdleTimeout warmingTold = warming;

    private double slownessTold;
    private boolean leadingTold;
    private IdleTimeout untilRenewal = new IdleTimeout(RENEWAL);

    public OwnFitness(PeerNetwork network, CoreUse cores, BooleanSupplier isSparedAsLeader) {
        this.isSparedAsLeader = isSparedAsLeader;
        this.network = network;
        this.cores = cores;
        task = new PeriodicTask("own-fitness", TICK, this::review);
    }

    /** Replaces the time that was given before. The site is told even of none. */
    public void warmsUpFor(Duration time) {
        warming = new IdleTimeout(time);
    }

    private void review() {
        share.read();
        IdleTimeout warmingNow = warming;
        double slowness = warmingNow.isOver() ? judge.judge() : 0;
        if (slowness > 0 && slownessTold == 0) {
            LOG.warn("This node is {} times slower than its neighbours, and is asked last.", Math.round(slowness));
        } else if (slowness == 0 && slownessTold > 0) {
            LOG.info("This node is no longer slow.");
        }
        boolean leads = warmingNow.isOver() && isSparedAsLeader.getAsBoolean();
        boolean isLeased = slowness > 0 || leads;
        // A node that starts later has missed the first notice of a warm-up.
        boolean isDue = (isLeased || !warmingNow.isOver()) && untilRenewal.isOver();
        if (!warmingNow.equals(warmingTold) || slowness != slownessTold || leads != leadingTold || isDue) {
            leadingTold = leads;
            warmingTold = warmingNow;
            slownessTold = slowness;
            untilRenewal = new IdleTimeout(RENEWAL);
            network.announce(AvoidRequest.newBuilder()
                    .setMillis((isLeased ? LEASE : warmingNow.left()).toMillis())
                    .setSlowness(leads ? 0 : (float) slowness)
                    .setIsLeading(leads)
                    .build());
        }
    }

    public void report(MetricSink metrics, List<Member> site) {
        for (Fitness fitness : Fitness.values()) {
            metrics.gauge(
                    "trixel_site_nodes",
                    "The nodes of this site, as this node judges them.",
                    site.stream()
                            .filter(node -> network.fitnessOf(node) == fitness)
                            .count(),
                    "fitness",
                    fitness.name().toLowerCase(Locale.ROOT));
        }
        metrics.gauge(
                "trixel_slowness_percent",
                "The time for which jobs hold a core, in percent of the processor time that they get.",
                Math.round(100 * cores.slowness()));
    }

    /** The node's last word. Returns when the site has been told. */
    public void stops() {
        close();
        network.announce(AvoidRequest.newBuilder()
                .setMillis(STOPPING_LEASE.toMillis())
                .setIsStopping(true)
                .build());
    }

    @Override
    public void close() {
        task.close();
    }

    private final class Gauges implements SlownessJudge.Gauges {
        @Override
        public double own() {
            return cores.slowness();
        }

        @Override
        public double shareOfCores() {
            return share.get();
        }

        @Override
        public List<Double> neighbours() {
            List<Member> sample = network.peersAt(network.self().site()).stream()
                    .filter(node -> !node.equals(network.self()))
                    .toList();
            Queue<Double> heard = new ConcurrentLinkedQueue<>();
            TaskGroup.tryEach(
                    sample,
                    PING_LIMIT,
                    node -> heard.add(
                            (double) network.call(node, ClientsGrpc.getPingMethod(), Empty.getDefaultInstance())
                                    .getSlowness()));
            return heard.stream().filter(slowness -> slowness > 0).toList();
        }

        /** Spins at the priority of a large job's scans. The node is spared, so it has the time. */
        @Override
        @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on it.
        public double trial() {
            Thread.currentThread().setPriority(Thread.MIN_PRIORITY);
            cores.forget();
            long before = CoreUse.threadNanos();
            IdleTimeout time = new IdleTimeout(TRIAL);
            while (!time.isOver()) {
                Thread.onSpinWait();
            }
            return (double) time.waited().toNanos() / Math.max(1, CoreUse.threadNanos() - before);
        }
    }
}
