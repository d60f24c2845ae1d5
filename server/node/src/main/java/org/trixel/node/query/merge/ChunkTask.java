package org.trixel.node.query.merge;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.trixel.compute.ChunkMerge;
import org.trixel.job.group.Chunk;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tile;
import org.trixel.model.work.MemoryAccount;
import org.trixel.node.query.plan.LongChunks;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.node.rpc.ScatterGather;
import org.trixel.node.scheduler.JobShare;
import org.trixel.node.scheduler.WatchedWork;
import org.trixel.protocol.ChunkCounts;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.ChunkDone;
import org.trixel.protocol.v1.JobFrame;

/**
 * The computing of one chunk: a loop that makes {@link MergeAttempt}s until every part of the chunk is done. All
 * waiting happens here, between attempts, when the merge holds no memory: for tiles that no node can scan, and for its
 * next turn at the memory.
 */
final class ChunkTask {
    /** What a merge keeps while it waits for its memory, as thousands may. A larger listing is made again. */
    private record Counted(long tiles, Optional<TileListing> listing) {
        static Counted of(TileListing listing) {
            return new Counted(listing.count(), Optional.of(listing).filter(TileListing::isSmall));
        }
    }

    /** About what a tile costs while it is being asked for. */
    private static final int BYTES_A_TILE = 512;

    private final MergerResources node;
    private final MergeOrder order;
    private final JobShare share;
    private final JobTrafficCounter traffic;
    private final Consumer<JobFrame.Builder> out;
    private final MergeProgress progress;
    private final StagePreparation stages;
    private final ChunkDone.Builder counts = ChunkDone.newBuilder();

    /** The chunk, or those of its parts that are still to do. */
    private final Deque<Chunk> parts = new ArrayDeque<>();

    private MergeTurn turn = MergeTurn.FIRST;
    private long sparseValuesDone;
    private boolean hasDoubtedStages;

    /** How far any attempt at the first part has come, and how long tiles have been awaited since. */
    private double furthest;

    private Duration waited = Duration.ZERO;

    ChunkTask(MergerResources node, MergeOrder order, JobTrafficCounter traffic, Consumer<JobFrame.Builder> out) {
        this.node = node;
        this.order = order;
        this.traffic = traffic;
        this.out = out;
        share = order.share();
        progress = new MergeProgress(() -> node.cpu().stepsOf(share), traffic::repliesHeard);
        stages = new StagePreparation(node, order, traffic, progress);
        parts.addAll(
                LongChunks.partsOf(order.plan(), order.index(), node.memory().capacityBytes()));
        order.plan().job().joins().forEach(join -> counts.putUnmatched(join.alias(), 0));
    }

    MergeProgress progress() {
        return progress;
    }

    /** Sends the chunk's blocks and its {@code done}, unless tiles are still lacking at the timeout. It returns those. */
    Optional<MergeOutcome.LacksTiles> run() {
        return goOnFrom(attempt());
    }

    /** As {@link #run}, for a chunk whose first attempt has been made already. */
    Optional<MergeOutcome.LacksTiles> goOnFrom(MergeOutcome first) {
        for (MergeOutcome outcome = first; ; outcome = attempt()) {
            switch (outcome) {
                case MergeOutcome.Done done -> {
                    count(done);
                    replaceFirstPart(List.of());
                    if (parts.isEmpty()) {
                        out.accept(JobFrame.newBuilder().setDone(counts.setChunk(order.index())));
                        return Optional.empty();
                    }
                }
                case MergeOutcome.TooLarge _ ->
                    replaceFirstPart(parts.getFirst().halves());
                case MergeOutcome.Outdated _ -> {}
                case MergeOutcome.Preempted(MergeTurn next) -> turn = next;
                case MergeOutcome.LacksTiles lack -> {
                    handOverIfSwamped();
                    turn = lack.next();
                    Optional<MergeOutcome.LacksTiles> left = mayHaveLostAStage() ? Optional.empty() : awaitTiles(lack);
                    if (left.isPresent()) {
                        return left;
                    }
                }
            }
        }
    }

    /**
     * Such a node takes healthy holders for dead. Its coordinator asks another merger, or its client another node. A merger
     * that may not wait says what it lacks instead, which sends its coordinator on to other sites.
     */
    private void handOverIfSwamped() {
        if (order.timeout().isPositive() && node.network().health().isSwamped()) {
            throw new TrixelException(
                    ErrorCode.OVERLOADED,
                    "Node %s is too busy to hear the holders of the job's tiles. Try again later or at another node.",
                    node.network().self().name());
        }
    }

    /** Scans also leave a tile if a chunk of a stage is gone. The first time, that is worth another attempt at once. */
    private boolean mayHaveLostAStage() {
        stages.doubt();
        boolean isFirst = !hasDoubtedStages;
        hasDoubtedStages = true;
        return isFirst && !order.plan().inputs().isEmpty();
    }

    private MergeOutcome attempt() {
        Chunk part = parts.getFirst();
        stages.prepare(part);
        progress.waitsFor(this::noMemory);
        Counted counted = node.memory().computeWithAccount(share, 0, account -> Counted.of(list(part, account)));
        if (counted.tiles() == 0 && (part.isSparse() || order.packs())) {
            if (!part.isSparse()) {
                EmptyChunk.send(part, valuesWhenEmpty(part), out);
            }
            return new MergeOutcome.Done(0, Map.of(), new BitSet(), 0);
        }
        long bytes = ChunkMerge.bytesNeeded(order.plan().job(), part)
                + Math.min(counted.tiles(), TileListing.TILES_A_WAVE) * BYTES_A_TILE;
        return node.memory().computePreemptibly(share, bytes, turn.isDemoted(), (account, preemption) -> {
            try {
                MergePasses passes = new MergePasses(
                        node.cpu(),
                        order,
                        node.catalog().format(),
                        scansOf(part),
                        account,
                        progress,
                        sparseValuesDone,
                        out);
                return new MergeAttempt(
                                passes,
                                progress,
                                order,
                                turn,
                                preemption,
                                node.network().health())
                        .run(() -> counted.listing().orElseGet(() -> list(part, account)));
            } finally {
                progress.waitsFor(this::noMemory);
            }
        });
    }

    /**
     * Returns empty once every tile can be scanned. The timeout begins again only if an attempt gets further than those
     * before it, so tiles that come and go cannot keep the job alive.
     */
    private Optional<MergeOutcome.LacksTiles> awaitTiles(MergeOutcome.LacksTiles lack) {
        waited = lack.waited().plus(lack.fraction() > furthest ? Duration.ZERO : waited);
        furthest = Math.max(furthest, lack.fraction());
        Duration left = order.timeout().minus(waited);
        if (!left.isPositive()) {
            return Optional.of(lack);
        }
        TileWait wait = new TileWait(lack, scansOf(parts.getFirst()).probing(left));
        progress.waitsFor(wait);
        Stopwatch probed = new Stopwatch();
        try (WatchedWork<List<Tile>> probe = new WatchedWork<>(() -> wait.probes.run(lack.tiles()))) {
            boolean areBack = probe.await(left).filter(List::isEmpty).isPresent();
            waited = waited.plus(probed.elapsed());
            return areBack
                    ? Optional.empty()
                    : Optional.of(new MergeOutcome.LacksTiles(lack.tiles(), furthest, waited, wait.cause(), turn));
        }
    }

    private final class TileWait implements MergeProgress.Wait {
        private final MergeOutcome.LacksTiles lack;
        private final ScatterGather<Tile> probes;

        TileWait(MergeOutcome.LacksTiles lack, ScatterGather<Tile> probes) {
            this.lack = lack;
            this.probes = probes;
        }

        /** It leaves out the tiles that are back, unless there were too many to ask for. */
        UnavailableTiles cause() {
            List<Tile> tiles = probes.unanswered();
            return tiles.isEmpty() || lack.tiles().size() == MergeOutcome.LacksTiles.MAX_TILES
                    ? lack.cause()
                    : UnavailableTiles.lacking(tiles, order.plan().job());
        }

        @Override
        public Optional<TrixelException> obstacle() {
            return Optional.of(cause().errorAfter(order.timeout()));
        }

        @Override
        public boolean lacksTiles() {
            return true;
        }
    }

    private Optional<TrixelException> noMemory() {
        return Optional.of(new TrixelException(
                ErrorCode.OVERLOADED,
                "Within the job's timeout, other jobs have left it no memory at node %s. Try again later or at another"
                        + " node, or allow a longer --timeout.",
                node.network().self().name()));
    }

    private void replaceFirstPart(List<Chunk> by) {
        parts.removeFirst();
        by.reversed().forEach(parts::addFirst);
        turn = MergeTurn.FIRST;
        furthest = 0;
        waited = Duration.ZERO;
    }

    private void count(MergeOutcome.Done done) {
        sparseValuesDone += done.sparseValues();
        counts.setCellsScanned(counts.getCellsScanned() + done.cellsScanned());
        ChunkCounts.addRegions(counts, done.occupiedRegions());
        done.unmatched()
                .forEach((alias, cells) -> counts.putUnmatched(alias, counts.getUnmatchedOrThrow(alias) + cells));
    }

    private double[] valuesWhenEmpty(Chunk part) {
        return node.memory()
                .computeWithAccount(
                        share,
                        0,
                        account -> node.cpu()
                                .compute(
                                        share,
                                        () -> account.call(() -> EmptyChunk.valuesOfAGroup(
                                                order.plan().job(), part))));
    }

    private TileScans scansOf(Chunk part) {
        return new TileScans(node, order, part, traffic);
    }

    private TileListing list(Chunk part, MemoryAccount account) {
        return node.cpu()
                .compute(
                        share,
                        () -> account.call(() -> new TileListing(order.plan().tiles(part))));
    }
}
