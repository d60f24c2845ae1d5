package org.trixel.node.query.merge;

import com.google.common.collect.MapMaker;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.trixel.job.group.Chunk;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.node.query.stage.StageKeepers;
import org.trixel.node.query.stage.StageStore;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.MergeRequest;
import org.trixel.protocol.v1.Obstacle;
import org.trixel.protocol.v1.PeersGrpc;

/**
 * Before a merger has a chunk's tiles scanned, this has its site compute and keep the chunks of stages that those scans
 * will read. Each is an ordinary merge at its {@link StageKeepers keeper}, which prepares its own stages first. Nobody
 * holds memory while it waits here, and scans never wait for a stage, so stages of any depth cannot deadlock.
 */
final class StagePreparation implements MergeProgress.Wait {
    private static final int MAX_CHUNKS_AT_ONCE = 16;
    private static final Duration PAUSE = Duration.ofMillis(500);

    /** The chunks of each stage that this node has seen kept, so that it need not ask again for each of its own. */
    static final class Known {
        private final Map<JobPlan, Set<Integer>> chunks =
                new MapMaker().weakKeys().makeMap();

        Set<Integer> of(JobPlan stage) {
            return chunks.computeIfAbsent(stage, _ -> ConcurrentHashMap.newKeySet());
        }
    }

    private final MergerResources node;
    private final MergeOrder order;
    private final JobTrafficCounter traffic;
    private final MergeProgress progress;
    private final Map<StageStore.Key, TrixelException> obstacles = new ConcurrentHashMap<>();

    /** Chunks that have failed. Work on them that may fail again must not keep the job's timeout from running. */
    private final Set<StageStore.Key> isRetry = ConcurrentHashMap.newKeySet();

    StagePreparation(MergerResources node, MergeOrder order, JobTrafficCounter traffic, MergeProgress progress) {
        this.node = node;
        this.order = order;
        this.traffic = traffic;
        this.progress = progress;
    }

    /** Returns when all are kept, or throws why one is not. */
    void prepare(Chunk part) {
        if (order.plan().inputs().isEmpty()) {
            return;
        }
        progress.waitsFor(this);
        int nodes = node.catalog()
                .federation()
                .membersAt(node.network().self().site())
                .size();
        try (TaskGroup tasks = new TaskGroup(Math.min(MAX_CHUNKS_AT_ONCE, nodes + 2))) {
            for (JobPlan stage : order.plan().inputsWithPositions()) {
                Set<Integer> known = node.keptStages().of(stage);
                node.cpu().compute(order.share(), () -> StageChunksRead.of(order.plan(), part, stage)).stream()
                        .filter(chunk -> !known.contains(chunk))
                        .forEach(chunk -> tasks.start(() -> {
                            keep(stage, chunk);
                            known.add(chunk);
                        }));
            }
            tasks.awaitAll();
        }
    }

    /** For when tiles were left unscanned, which may be because a chunk of a stage has been lost since. */
    void doubt() {
        order.plan()
                .inputsWithPositions()
                .forEach(stage -> node.keptStages().of(stage).clear());
    }

    private void keep(JobPlan stage, int chunk) {
        StageStore.Key key = new StageStore.Key(stage.reference(), chunk);
        MergeRequest request = MergeRequest.newBuilder()
                .setJob(stage.reference())
                .setChunk(chunk)
                .setTimeoutMillis(order.timeout().toMillis())
                .setStayAtSite(order.staysAtSite() || stage.isUnreduced())
                .build();
        IdleTimeout timeout = new IdleTimeout(order.timeout());
        for (Optional<TrixelException> failure; (failure = askKeepers(stage, key, request, timeout)).isPresent(); ) {
            if (timeout.isOver()) {
                throw failure.get();
            }
            obstacles.put(key, failure.get());
            isRetry.add(key);
            InterruptibleWaits.sleep(PAUSE);
        }
        obstacles.remove(key);
    }

    /** Returns why none has kept the chunk. */
    private Optional<TrixelException> askKeepers(
            JobPlan stage, StageStore.Key key, MergeRequest request, IdleTimeout timeout) {
        TrixelException failure = new TrixelException(
                ErrorCode.DATA_UNAVAILABLE,
                "No node at this site answers, to keep stage '%s'. See 'trixel status'.",
                key.stage().getStage());
        for (Member keeper : new StageKeepers(node.network(), node.catalog())
                .of(stage, key.chunk(), node.network().self().site())) {
            try {
                traffic.ask(keeper, PeersGrpc.getMergeMethod(), request, frame -> hear(frame, key, timeout));
                return Optional.empty();
            } catch (TrixelException e) {
                if (e.code() == ErrorCode.CANCELLED
                        || e.code() == ErrorCode.INTERNAL
                        || e.code().isRefusal()) {
                    throw e;
                }
                failure = e;
                traffic.countRetry();
                if (e.code() == ErrorCode.DATA_UNAVAILABLE) {
                    // The others would ask the same holders.
                    break;
                }
            }
        }
        return Optional.of(failure);
    }

    private void hear(JobFrame frame, StageStore.Key key, IdleTimeout timeout) {
        if (frame.getProgress().hasObstacle()) {
            Obstacle obstacle = frame.getProgress().getObstacle();
            obstacles.put(
                    key,
                    new TrixelException(
                            obstacle.getIsData() ? ErrorCode.DATA_UNAVAILABLE : ErrorCode.OVERLOADED,
                            "%s",
                            obstacle.getMessage()));
        } else if (frame.hasDone() || !isRetry.contains(key)) {
            obstacles.remove(key);
            timeout.progressed();
            progress.advanced();
        }
    }

    @Override
    public Optional<TrixelException> obstacle() {
        return obstacles.values().stream().findAny();
    }

    /** Asking again is no progress. Only a keeper's word is. */
    @Override
    public boolean lacksTiles() {
        return true;
    }
}
