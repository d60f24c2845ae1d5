package org.trixel.node.query.merge;

import com.google.common.primitives.Longs;
import com.google.protobuf.UnsafeByteOperations;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.trixel.compute.ChunkMerge;
import org.trixel.compute.scan.ScanState;
import org.trixel.job.group.Chunk;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.model.work.MemoryAccount;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.node.query.plan.JobPlanner;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.node.rpc.ProgressSigns;
import org.trixel.node.scheduler.memory.MemoryPool;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.Answer;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.ScanRequest;

/**
 * Answers {@code Combine}: it has a slice of a chunk's tiles scanned at this site, and sends one partial for all of them,
 * or fails. It waits for neither tiles nor memory, since the merger holds some and can do without it. See {@link
 * Combiners}. Thread-safe.
 */
record CombineService(MergerResources node, JobPlanner plans, MemoryPool room) {
    /** The states, the partials in hand, and the one that is sent. */
    private static final int COPIES_OF_THE_GROUPS = 3;

    private static final int BYTES_A_TILE = 512;

    void combine(Member caller, ScanRequest request, Consumer<JobFrame> replies) {
        if (node.cpu().largeJobsUnderWay() > Combiners.MAX_LARGE_JOBS_IF_IDLE) {
            throw declined("its site is busy");
        }
        JobTrafficCounter traffic =
                new JobTrafficCounter(node.network(), request.getJob().getId());
        traffic.received(request);
        Consumer<JobFrame.Builder> out = traffic.replyingTo(caller, replies);
        JobPlan plan = plans.ofReference(request.getJob());
        Chunk chunk = plan.job().chunk(Longs.toArray(request.getChunkList()));
        List<Tile> tiles =
                request.getTilesList().stream().map(ModelWire::decode).toList();
        long bytes =
                COPIES_OF_THE_GROUPS * ChunkMerge.bytesNeeded(plan.job(), chunk) + (long) BYTES_A_TILE * tiles.size();
        try (var _ = room.tryHold(new Object(), bytes).orElseThrow(() -> declined("it has no room"));
                var _ = plans.hold(plan);
                ProgressSigns signs = ProgressSigns.toPeer(ProgressSigns.newTimer(), traffic::repliesHeard, out)) {
            MergeOrder order = new MergeOrder(plan, 0, Duration.ZERO, /* staysAtSite= */ true, /* packs= */ false);
            // A caller that is frozen does not end its calls.
            signs.runUnless(() -> node.catalog().checkNotCancelled(plan.id()), () -> {
                byte[] partial = combine(order, chunk, tiles, traffic);
                out.accept(JobFrame.newBuilder()
                        .setPartial(Answer.newBuilder().setContent(UnsafeByteOperations.unsafeWrap(partial))));
            });
        }
    }

    private byte[] combine(MergeOrder order, Chunk chunk, List<Tile> tiles, JobTrafficCounter traffic) {
        TileScans scans = new TileScans(node, order, chunk, traffic);
        ScanState total = new ScanState(order.plan().job(), chunk, new byte[0], /* mayShareValues= */ false);
        MemoryAccount account = MemoryAccount.current();
        if (!scans.withoutLiveHolder(tiles, account).isEmpty()
                || !scans.scanningStates(
                                account,
                                (partial, _) -> node.cpu()
                                        .run(
                                                order.share(),
                                                () -> total.add(partial, ScanState.KeyTranslation.shiftedBy(0))))
                        .dividedBy(scans::leavesOf)
                        .run(tiles)
                        .isEmpty()) {
            throw declined("its site lacks a tile");
        }
        return node.cpu().compute(order.share(), total::drainStates);
    }

    private TrixelException declined(String reason) {
        return new TrixelException(
                ErrorCode.DATA_UNAVAILABLE,
                "Node %s combines no tiles now, since %s.",
                node.network().self(),
                reason);
    }
}
