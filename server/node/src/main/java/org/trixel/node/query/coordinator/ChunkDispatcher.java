package org.trixel.node.query.coordinator;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.StragglerDetector;
import org.trixel.node.scheduler.memory.MemoryPool;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.MergeRequest;
import org.trixel.protocol.v1.PeersGrpc;

/**
 * Sends each chunk of one job to a merger, with failover and hedged requests. The nodes of one site take the chunks
 * round-robin, unless {@link SiteOffload} offers a merger at a quieter site. If a merger fails, the next one is asked,
 * and at last this node merges the chunk itself. It does so at once after a silent merger, since each costs seconds of
 * the job's timeout. If a merger is a straggler, a second one is asked as well, and the first to finish wins.
 * The {@link JobCoordinator} calls it for several chunks at once.
 */
final class ChunkDispatcher {
    private static final Logger LOG = LoggerFactory.getLogger(ChunkDispatcher.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

    /** A merger that fails after so long a silence is likely frozen or cut off, and the rest of its site with it. */
    private static final Duration LONG_SILENCE = Duration.ofSeconds(2);

    private final PeerNetwork network;
    private final List<Member> nodes;
    private final Supplier<Optional<Member>> offloadMerger;
    private final Supplier<Optional<MemoryPool.Hold>> relayMemory;
    private final JobTrafficCounter traffic;
    private final StragglerDetector stragglerDetector = new StragglerDetector(ChronoUnit.FOREVER.getDuration());
    private Collection<List<Member>> otherSites = List.of();

    /**
     * @param offloadMerger for each chunk, a node at another site to try first, if any
     * @param relayMemory for the blocks of one call to another node, if there is room
     */
    ChunkDispatcher(
            PeerNetwork network,
            List<Member> nodes,
            Supplier<Optional<Member>> offloadMerger,
            Supplier<Optional<MemoryPool.Hold>> relayMemory,
            JobTrafficCounter traffic) {
        this.relayMemory = relayMemory;
        this.offloadMerger = offloadMerger;
        this.network = network;
        this.nodes = nodes;
        this.traffic = traffic;
    }

    /** The sites that are asked in turn for a chunk that should stay at one site, if that of the mergers lacks a tile. */
    ChunkDispatcher orAt(Collection<List<Member>> otherSites) {
        this.otherSites = otherSites;
        return this;
    }

    int count() {
        return nodes.size();
    }

    /**
     * Returns when a merger has sent the whole chunk. Frames may come twice, which does no harm: blocks hold final
     * values, and the client counts a chunk's cells once.
     *
     * @param attempts gives a receiver for the frames of each merger that is asked
     */
    void merge(MergeRequest request, Supplier<Consumer<JobFrame>> attempts) {
        BlockingQueue<Optional<RuntimeException>> endings = new LinkedBlockingQueue<>();
        Stopwatch taken = new Stopwatch();
        stragglerDetector.started();
        try (TaskGroup tasks = new TaskGroup(2)) {
            tasks.start(() -> endings.add(outcomeFrom(0, request, attempts)));
            boolean isHedged = nodes.size() == 1;
            Optional<RuntimeException> failure;
            while ((failure = InterruptibleWaits.poll(endings, CHECK_INTERVAL)) == null) {
                if (!isHedged && stragglerDetector.isLate(taken.elapsed())) {
                    isHedged = true;
                    tasks.start(() -> endings.add(outcomeFrom(1, request, attempts)));
                }
            }
            if (failure.isPresent()) {
                throw failure.get();
            }
        }
        stragglerDetector.finishedIn(taken.elapsed());
    }

    private Optional<RuntimeException> outcomeFrom(
            int firstTurn, MergeRequest request, Supplier<Consumer<JobFrame>> attempts) {
        try {
            if (!request.getStayAtSite() || !tryEachSite(firstTurn, request, attempts)) {
                mergeFrom(firstTurn, request.toBuilder().clearStayAtSite().build(), attempts);
            }
            return Optional.empty();
        } catch (RuntimeException e) {
            return Optional.of(e);
        } catch (Error e) {
            return Optional.of(new IllegalStateException(e));
        }
    }

    /** Returns false if no one site can compute the chunk and send it here. */
    private boolean tryEachSite(int firstTurn, MergeRequest request, Supplier<Consumer<JobFrame>> attempts) {
        BooleanSupplier first = () -> {
            mergeFrom(firstTurn, request, attempts);
            return true;
        };
        return unlessLacking(first)
                || otherSites.stream()
                        .anyMatch(site -> unlessLacking(() -> trySite(site, firstTurn, request, attempts)));
    }

    private boolean trySite(
            List<Member> site, int firstTurn, MergeRequest request, Supplier<Consumer<JobFrame>> attempts) {
        return IntStream.range(firstTurn, firstTurn + site.size())
                .mapToObj(turn -> site.get((request.getChunk() + turn) % site.size()))
                .anyMatch(merger -> !network.isSuspect(merger) && tryMerger(merger, request, attempts.get()));
    }

    private boolean unlessLacking(BooleanSupplier merge) {
        try {
            return merge.getAsBoolean();
        } catch (TrixelException e) {
            if (e.code() != ErrorCode.DATA_UNAVAILABLE) {
                throw e;
            }
            traffic.countRetry();
            return false;
        }
    }

    private void mergeFrom(int firstTurn, MergeRequest request, Supplier<Consumer<JobFrame>> attempts) {
        if (firstTurn == 0 && tryOffloading(request, attempts)) {
            return;
        }
        for (int turn = firstTurn; turn < nodes.size(); turn++) {
            Member merger = nodes.get((request.getChunk() + turn) % nodes.size());
            if (merger.equals(network.self())) {
                break;
            }
            if (network.isSuspect(merger)) {
                continue;
            }
            Stopwatch silence = new Stopwatch();
            if (tryMerger(merger, request, attempts.get().andThen(_ -> silence.restart()))) {
                return;
            }
            if (silence.elapsed().compareTo(LONG_SILENCE) > 0) {
                break;
            }
        }
        traffic.ask(network.self(), PeersGrpc.getMergeMethod(), request, attempts.get());
    }

    /**
     * The other site does not wait for missing replicas, and its failures are never final: the chunk is then merged at
     * this site.
     */
    private boolean tryOffloading(MergeRequest request, Supplier<Consumer<JobFrame>> attempts) {
        Optional<Member> merger = offloadMerger.get();
        try {
            return merger.isPresent()
                    && tryMerger(
                            merger.get(),
                            request.toBuilder().clearTimeoutMillis().build(),
                            attempts.get());
        } catch (TrixelException e) {
            if (Thread.currentThread().isInterrupted() || e.code() == ErrorCode.CANCELLED) {
                throw e;
            }
            traffic.countRetry();
            return false;
        }
    }

    /**
     * Returns false if the merger failed, or if there is no memory to buffer its blocks. A merge on this node buffers
     * none.
     */
    private boolean tryMerger(Member merger, MergeRequest request, Consumer<JobFrame> frames) {
        Optional<MemoryPool.Hold> room = request.getKeepOnly() ? Optional.of(() -> {}) : relayMemory.get();
        if (room.isEmpty()) {
            return false;
        }
        try (var _ = room.get()) {
            traffic.ask(merger, PeersGrpc.getMergeMethod(), request, frames);
            return true;
        } catch (TrixelException e) {
            // A chunk that may not cross within the job's limit can still be merged at this site.
            boolean mayNotCross = e.code() == ErrorCode.LIMIT_EXCEEDED && !network.isAtThisSite(merger);
            if ((e.code().isRefusal() && !mayNotCross)
                    || e.code() == ErrorCode.DATA_UNAVAILABLE
                    || e.code() == ErrorCode.CANCELLED) {
                throw e;
            }
            LOG.info(
                    "Job {}: chunk {} moves on from {}: {}",
                    request.getJob().getId(),
                    request.getChunk(),
                    merger,
                    e.getMessage());
            traffic.countRetry();
            return false;
        }
    }
}
