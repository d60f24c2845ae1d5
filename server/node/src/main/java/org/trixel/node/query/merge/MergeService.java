package org.trixel.node.query.merge;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.node.query.coordinator.JobLimits;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.node.query.plan.JobPlanner;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.node.rpc.OutstandingRequests;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.ProgressSigns;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.memory.MemoryBudget;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.JobRecord;
import org.trixel.protocol.v1.MergeRequest;

/**
 * The merger: it has a {@link ChunkTask} compute one chunk of a job's result, for the coordinator's {@code Merge} call.
 * The chunks of a job that is computed ahead are written to the {@link ChunkResultCache}, and sent from there.
 * Thread-safe.
 */
public final class MergeService {
    private final PeerNetwork network;
    private final JobPlanner plans;
    private final ChunkResultCache results;
    private final CpuScheduler cpu;
    private final Duration maxAheadStandstill;
    private final ChunkTask.Merger merger;

    /** A fetch that waits for one of these tells its client how that is getting on. */
    private final Map<ChunkOfJob, ChunkTask> aheadTasks = new ConcurrentHashMap<>();

    private record ChunkOfJob(JobRecord job, int index) {}

    /** @param maxAheadStandstill how long a chunk that is computed ahead may go without progress */
    public MergeService(
            PeerNetwork network,
            CatalogView catalog,
            JobPlanner plans,
            ChunkResultCache results,
            JobLimits limits,
            CpuScheduler cpu,
            MemoryBudget memory,
            Duration maxAheadStandstill) {
        this.network = network;
        this.plans = plans;
        this.results = results;
        this.cpu = cpu;
        this.maxAheadStandstill = maxAheadStandstill;
        merger = new ChunkTask.Merger(
                network, catalog, limits, cpu, memory, new OutstandingRequests(), new OutstandingRequests());
    }

    public void merge(Member caller, MergeRequest request, Consumer<JobFrame> replies) {
        JobTrafficCounter traffic =
                new JobTrafficCounter(network, request.getJob().getId());
        Consumer<JobFrame.Builder> out = traffic.replyingTo(caller, replies);
        // Nobody waits for a chunk that is only kept.
        try (ProgressSigns signs = ProgressSigns.toPeer(cpu::steps, request.getKeepOnly() ? _ -> {} : out)) {
            JobPlan plan = plans.ofReference(request.getJob());
            try (var _ = plans.hold(plan)) {
                merge(plan, request, traffic, out, signs);
            }
        }
    }

    private void merge(
            JobPlan plan,
            MergeRequest request,
            JobTrafficCounter traffic,
            Consumer<JobFrame.Builder> out,
            ProgressSigns signs) {
        int index = request.getChunk();
        boolean staysAtSite = request.getStayAtSite();
        Duration timeout = staysAtSite ? Duration.ZERO : Duration.ofMillis(request.getTimeoutMillis());
        ChunkTask own = new ChunkTask(merger, plan, timeout, staysAtSite, traffic, out);
        ChunkOfJob key = new ChunkOfJob(plan.reference(), index);
        signs.follow(() -> own.steps() + aheadTasks.getOrDefault(key, own).steps());
        signs.explainStallsBy(() -> aheadTasks.getOrDefault(key, own).obstacle());
        if (plan.record().getDetached()) {
            Optional<ChunkResultCache.Chunk> chunk = results.computeOnce(plan.id(), plan.snapshot(), index, file -> {
                if (!request.getKeepOnly()) {
                    // It may have been computed before, and its counts lost with it.
                    traffic.noteGap();
                }
                computeAhead(plan, index, own, file);
            });
            if (request.getKeepOnly() || (chunk.isPresent() && replay(chunk.get(), traffic, out))) {
                return;
            }
            traffic.noteGap();
        }
        own.run(index);
    }

    /** What the chunk cost goes with its last frame, so that a replay that is broken off does not count it twice. */
    private boolean replay(ChunkResultCache.Chunk chunk, JobTrafficCounter traffic, Consumer<JobFrame.Builder> out) {
        JobTrafficCounter cost = new JobTrafficCounter(network);
        return chunk.replay(frame -> {
            cost.add(frame.getUsage());
            if (frame.hasDone()) {
                traffic.add(cost.drain());
            }
            out.accept(frame.toBuilder());
        });
    }

    /**
     * This work outlives a caller that goes away, and nobody can cancel it, so it gives up if it makes no progress. It
     * never waits for a missing replica either: how long to wait is for whoever fetches to say.
     *
     * @param next runs if this fails, and takes over the wait for any tile that this lacked
     */
    private void computeAhead(JobPlan plan, int index, ChunkTask next, Consumer<JobFrame> file) {
        JobTrafficCounter traffic = new JobTrafficCounter(network, plan.record().getId());
        IdleTimeout idleTimeout = new IdleTimeout(maxAheadStandstill);
        Consumer<JobFrame.Builder> out =
                traffic.replyingTo(network.self(), file.andThen(_ -> idleTimeout.progressed()));
        BlockingQueue<Boolean> ended = new LinkedBlockingQueue<>();
        try (var _ = plans.hold(plan);
                TaskGroup taskGroup = new TaskGroup(1)) {
            ChunkTask task = new ChunkTask(merger, plan, Duration.ZERO, next.staysAtSite(), traffic, out);
            ChunkOfJob key = new ChunkOfJob(plan.reference(), index);
            taskGroup.start(() -> {
                try {
                    aheadTasks.put(key, task);
                    task.run(index);
                } finally {
                    aheadTasks.remove(key, task);
                    next.takeOverFrom(task);
                    ended.add(true);
                }
            });
            while (InterruptibleWaits.poll(ended, idleTimeout.left()) == null) {
                if (idleTimeout.isOver()) {
                    throw new TrixelException(ErrorCode.CANCELLED, "It has made no progress for too long.");
                }
            }
            taskGroup.awaitAll();
        }
    }
}
