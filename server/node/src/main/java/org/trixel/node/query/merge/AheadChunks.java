package org.trixel.node.query.merge;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.node.query.plan.JobPlanner;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.node.scheduler.WatchedWork;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.JobRecord;

/**
 * Caching around a {@link ChunkTask}, for submitted jobs: it computes each chunk once, into the {@link
 * ChunkResultCache}. That work outlives a caller that goes away, so it gives up if its job is cancelled, or if it makes no
 * progress. It never waits for a tile either: how long to wait is for whoever fetches to say. Thread-safe.
 */
final class AheadChunks {
    private static final Duration CANCELLATION_CHECK = Duration.ofSeconds(1);

    /**
     * @param kept empty if the chunk could not be computed or kept, for any reason
     * @param lack that reason, if it was for lack of tiles
     */
    record Ahead(Optional<ChunkResultCache.Chunk> kept, Optional<MergeOutcome.LacksTiles> lack) {}

    private record ChunkOfJob(JobRecord job, int index) {
        static ChunkOfJob of(MergeOrder order) {
            return new ChunkOfJob(order.plan().reference(), order.index());
        }
    }

    private final MergerResources node;
    private final JobPlanner plans;
    private final ChunkResultCache results;
    private final Duration maxStandstill;
    private final Map<ChunkOfJob, MergeProgress> underWay = new ConcurrentHashMap<>();

    AheadChunks(MergerResources node, JobPlanner plans, ChunkResultCache results, Duration maxStandstill) {
        this.node = node;
        this.plans = plans;
        this.results = results;
        this.maxStandstill = maxStandstill;
    }

    /**
     * Waits for the chunk, starting the work unless it is kept or under way. In that case it runs {@code onStart}.
     *
     * @param otherSite to try first for that work, or empty
     */
    Ahead computeOnce(MergeOrder order, String otherSite, Runnable onStart) {
        AtomicReference<MergeOutcome.@Nullable LacksTiles> lack = new AtomicReference<>();
        Optional<ChunkResultCache.Chunk> kept = results.computeOnce(order.plan().reference(), order.index(), file -> {
            onStart.run();
            compute(order.withoutWaiting(), otherSite, file).ifPresent(tiles -> {
                lack.set(tiles);
                throw tiles.cause().errorAfter(Duration.ZERO);
            });
        });
        return new Ahead(kept, Optional.ofNullable(lack.get()));
    }

    /** How the work on a chunk is getting on, if it is under way. */
    Optional<MergeProgress> progressOf(MergeOrder order) {
        return Optional.ofNullable(underWay.get(ChunkOfJob.of(order)));
    }

    private Optional<MergeOutcome.LacksTiles> compute(MergeOrder order, String otherSite, Consumer<JobFrame> file) {
        JobTrafficCounter traffic =
                new JobTrafficCounter(node.network(), order.plan().record().getId());
        IdleTimeout standstill = new IdleTimeout(maxStandstill);
        Consumer<JobFrame.Builder> out =
                traffic.replyingTo(node.network().self(), file.andThen(_ -> standstill.progressed()));
        ChunkTask task = new ChunkTask(node, order, traffic, out);
        Supplier<Optional<MergeOutcome.LacksTiles>> anywhere =
                () -> new RemoteChunk(node.network(), order, traffic).comesFrom(otherSite, out)
                        ? Optional.empty()
                        : task.run();
        underWay.put(ChunkOfJob.of(order), task.progress());
        try (var _ = plans.hold(order.plan());
                var work = new WatchedWork<>(anywhere)) {
            do {
                node.catalog().checkNotCancelled(order.plan().id());
                var ending = work.await(Comparators.min(standstill.left(), CANCELLATION_CHECK));
                if (ending.isPresent()) {
                    return ending.get();
                }
            } while (!standstill.isOver());
            throw new TrixelException(ErrorCode.CANCELLED, "It has made no progress for too long.");
        } finally {
            underWay.remove(ChunkOfJob.of(order), task.progress());
        }
    }
}
