package org.trixel.node.query.merge;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.federation.Member;
import org.trixel.node.maintenance.split.LoanBook;
import org.trixel.node.query.coordinator.JobLimits;
import org.trixel.node.query.plan.JobPlanner;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.node.rpc.OutstandingRequests;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.ProgressSigns;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.memory.MemoryBudget;
import org.trixel.node.scheduler.memory.MemoryPool;
import org.trixel.protocol.ResultCompression;
import org.trixel.protocol.ResultWire;
import org.trixel.protocol.rpc.DelayTimer;
import org.trixel.protocol.v1.ChunkDone;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.MergeRequest;

/**
 * The merger: it has a {@link ChunkTask} compute one chunk of a job's result, for the coordinator's {@code Merge} call.
 * The chunks of a submitted job come from {@link AheadChunks}, if they can be kept there. Thread-safe.
 */
public final class MergeService {
    private final DelayTimer signTimer = ProgressSigns.newTimer();
    private final JobPlanner plans;
    private final MergerResources node;
    private final AheadChunks aheadChunks;
    private final StageChunks stageChunks;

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
        this.plans = plans;
        node = new MergerResources(
                network,
                catalog,
                limits,
                cpu,
                memory,
                new OutstandingRequests(),
                new OutstandingRequests(),
                new StagePreparation.Known(),
                new LoanBook(catalog::federation));
        stageChunks = new StageChunks(results.stages());
        aheadChunks = new AheadChunks(node, plans, results, maxAheadStandstill);
    }

    LoanBook loans() {
        return node.loans();
    }

    CombineService combinerWithin(MemoryPool room) {
        return new CombineService(node, plans, room);
    }

    public void merge(Member caller, MergeRequest request, Consumer<JobFrame> replies) {
        JobTrafficCounter traffic =
                new JobTrafficCounter(node.network(), request.getJob().getId());
        traffic.received(request);
        Consumer<JobFrame.Builder> out = traffic.replyingTo(caller, replies);
        // Nobody waits for a chunk that is only kept.
        try (ProgressSigns signs =
                ProgressSigns.toPeer(signTimer, node.cpu()::steps, request.getKeepOnly() ? _ -> {} : out)) {
            MergeOrder order = MergeOrder.of(plans.ofReference(request.getJob()), request);
            try (var _ = plans.hold(order.plan())) {
                if (request.getKeepOnly()) {
                    aheadChunks
                            .computeOnce(order, request.getComputeAtSite(), () -> {})
                            .kept()
                            .ifPresent(_ -> out.accept(JobFrame.newBuilder()
                                    .setDone(ChunkDone.newBuilder().setChunk(order.index()))));
                } else {
                    // A caller that is frozen does not end its calls.
                    signs.runUnless(
                            () -> node.catalog().checkNotCancelled(order.plan().id()),
                            () -> send(order, request, traffic, out, signs).ifPresent(lack -> {
                                throw lack.cause().errorAfter(order.timeout());
                            }));
                }
            }
        }
    }

    private Optional<MergeOutcome.LacksTiles> send(
            MergeOrder order,
            MergeRequest request,
            JobTrafficCounter traffic,
            Consumer<JobFrame.Builder> out,
            ProgressSigns signs) {
        if (order.plan().stage().isPresent()) {
            return stageChunks.keep(order, frames -> new ChunkTask(node, order, traffic, frames), signs, out);
        }
        ChunkTask task = new ChunkTask(node, order, traffic, out);
        Supplier<MergeProgress> progress = () -> aheadChunks.progressOf(order).orElse(task.progress());
        signs.follow(() -> progress.get().steps());
        signs.explainStallsBy(() -> progress.get().obstacle());
        if (!order.plan().record().getDetached() || request.getSkipCache()) {
            return task.run();
        }
        // If it is computed now, it may have been before, and its counts lost with it.
        AheadChunks.Ahead ahead = aheadChunks.computeOnce(order, request.getComputeAtSite(), traffic::noteGap);
        if (ahead.kept().filter(chunk -> replay(chunk, order, traffic, out)).isPresent()) {
            return Optional.empty();
        }
        traffic.noteGap();
        return ahead.lack().map(task::goOnFrom).orElseGet(task::run);
    }

    /** The rows in its frames say what the chunk cost, even if the ledger has forgotten the job since. */
    private static boolean replay(
            ChunkResultCache.Chunk chunk, MergeOrder order, JobTrafficCounter traffic, Consumer<JobFrame.Builder> out) {
        return chunk.replay(frame -> {
            traffic.hear(frame);
            out.accept((order.packs() ? frame : ResultWire.readableWith(ResultCompression.NONE, frame)).toBuilder());
        });
    }
}
