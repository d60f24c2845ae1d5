package org.trixel.node.query.merge;

import static com.google.common.base.Preconditions.checkState;
import static org.trixel.node.query.merge.TileListing.TILES_A_WAVE;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.google.protobuf.UnsafeByteOperations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.compute.ChunkMerge;
import org.trixel.compute.task.TooManyGroups;
import org.trixel.job.group.Chunk;
import org.trixel.job.join.Join;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.tile.Tile;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.node.query.coordinator.JobLimits;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.node.rpc.OutstandingRequests;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.ReplicaLocator;
import org.trixel.node.rpc.ScatterGather;
import org.trixel.node.rpc.StragglerDetector;
import org.trixel.node.rpc.TileReplicaLocator;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.JobShare;
import org.trixel.node.scheduler.memory.MemoryBudget;
import org.trixel.node.scheduler.memory.Preemption;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.ResultWire;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.Answer;
import org.trixel.protocol.v1.ChunkDone;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Progress;
import org.trixel.protocol.v1.ScanRequest;

/**
 * The computing of one chunk. It lists the chunk's tiles, has their holders scan them through a {@link ScatterGather},
 * and merges the partial aggregates that come back. It sends a block of final values only when every tile that touches
 * the block has been merged exactly once.
 *
 * <p>Quantiles take several passes over the tiles. A chunk that proves to have too many groups is computed in halves.
 *
 * <p>A merge that keeps others from memory gives it back when its {@link MergeTurn} is over, and begins again. If it
 * lacks a tile, it first waits for that without any memory.
 */
final class ChunkTask {
    private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(500);

    private static final Duration TURN_CHECK_INTERVAL = Duration.ofMillis(250);

    /** Until some node has finished its part, the others are late only if the whole job runs slower than this. */
    private static final long MIN_CELLS_A_MILLISECOND = 2_000;

    /** About what a tile costs here while it is being asked for. */
    private static final int BYTES_A_TILE = 512;

    /** Blocks are finished side by side, and the first is on its way while later ones are made. */
    private static final int GROUPS_A_BLOCK = 16_384;

    /** A band has a block for each period, which must be worth a message. */
    private static final int MIN_BAND_GROUPS = 4096;

    private static final int FEW_GROUPS = 4096;
    private static final int LIGHT_PARTIAL_BYTES = 128 << 10;

    /** The one being added, its copy, and some that wait for their turn. */
    private static final int PARTIALS_IN_HAND = 4;

    /** What a node's tasks share. Requests are counted apart, since small jobs do not wait behind large ones. */
    record Merger(
            PeerNetwork network,
            CatalogView catalog,
            JobLimits limits,
            CpuScheduler cpu,
            MemoryBudget memory,
            OutstandingRequests smallJobRequests,
            OutstandingRequests largeJobRequests) {}

    /** What a merge keeps while it waits for its memory, as thousands may. A larger listing is made again. */
    private record Counted(long tiles, Optional<TileListing> listing) {
        static Counted of(TileListing listing) {
            return new Counted(listing.count(), Optional.of(listing).filter(TileListing::isSmall));
        }
    }

    /** A tile that every holder has failed to scan, the time that is left to wait for it, and the error after that. */
    private record Lack(Tile tile, IdleTimeout idleTimeout, TrixelException error) {}

    /** The tiles for lack of which a try at a chunk failed, and how long it had been without progress by then. */
    private record Shortfall(Chunk chunk, List<Tile> tiles, Duration waited) {}

    /** The tiles that are being asked for. */
    private record Wave(ScatterGather<Tile> scans, IdleTimeout idleTimeout) {}

    /** What a merge that gave its memory back does next. */
    private record Retry(MergeTurn turn, Optional<Lack> lack) {}

    private final PeerNetwork network;
    private final CatalogView catalog;
    private final JobLimits limits;
    private final CpuScheduler cpu;
    private final MemoryBudget memory;
    private final JobPlan plan;
    private final Duration timeout;
    private final boolean staysAtSite;
    private final JobTrafficCounter traffic;
    private final Consumer<JobFrame.Builder> out;
    private final JobShare share;
    private final OutstandingRequests requests;
    private final ChunkDone.Builder done = ChunkDone.newBuilder();
    private final IdleTimeout untilProgress = new IdleTimeout(PROGRESS_INTERVAL);
    private final AtomicLong sparseValuesDone = new AtomicLong();

    /** What it waits for, if it does not advance. */
    private volatile Supplier<Optional<TrixelException>> obstacle = Optional::empty;

    private volatile Optional<Shortfall> shortfall = Optional.empty();

    ChunkTask(
            Merger merger,
            JobPlan plan,
            Duration timeout,
            boolean staysAtSite,
            JobTrafficCounter traffic,
            Consumer<JobFrame.Builder> out) {
        network = merger.network();
        catalog = merger.catalog();
        limits = merger.limits();
        cpu = merger.cpu();
        memory = merger.memory();
        this.plan = plan;
        this.timeout = timeout;
        this.staysAtSite = staysAtSite;
        this.traffic = traffic;
        this.out = out;
        share = plan.share(plan.estimate().cells());
        requests = share.isSmall() ? merger.smallJobRequests() : merger.largeJobRequests();
    }

    void run(int index) {
        plan.job().joins().forEach(join -> done.putUnmatched(join.alias(), 0));
        compute(plan.chunks().get(index));
        out.accept(JobFrame.newBuilder().setDone(done.setChunk(index)));
    }

    long steps() {
        return cpu.stepsOf(share) + traffic.repliesHeard();
    }

    Optional<TrixelException> obstacle() {
        return obstacle.get();
    }

    /** Goes on with the wait for any tile for lack of which an earlier try failed. */
    void takeOverFrom(ChunkTask earlier) {
        shortfall = earlier.shortfall;
    }

    boolean staysAtSite() {
        return staysAtSite;
    }

    private void compute(Chunk chunk) {
        try {
            obstacle = this::noMemory;
            Counted counted = memory.computeWithAccount(share, 0, account -> Counted.of(list(chunk, account)));
            if (counted.tiles() > 0 || !chunk.isSparse()) {
                mergeInTurns(chunk, counted);
            }
        } catch (TooManyGroups _) {
            chunk.halves().forEach(this::compute);
        } catch (TileListing.ListingChanged _) {
            compute(chunk);
        }
    }

    private void mergeInTurns(Chunk chunk, Counted counted) {
        long bytes = ChunkMerge.bytesNeeded(plan.job(), chunk) + Math.min(counted.tiles(), TILES_A_WAVE) * BYTES_A_TILE;
        Optional<Retry> next = Optional.of(new Retry(MergeTurn.FIRST, takeEarlierLack(chunk)));
        while (next.isPresent()) {
            next.get().lack().ifPresent(lack -> awaitTile(chunk, lack));
            MergeTurn turn = next.get().turn();
            next = memory.computePreemptibly(share, bytes, turn.isDemoted(), (account, preemption) -> {
                try {
                    return new Run(chunk, counted, account).watch(turn, preemption);
                } finally {
                    obstacle = this::noMemory;
                }
            });
        }
    }

    /** To merge the other tiles again would count as progress, and begin the timeout anew. */
    private Optional<Lack> takeEarlierLack(Chunk chunk) {
        Optional<Shortfall> earlier = shortfall.filter(failed -> failed.chunk().equals(chunk));
        shortfall = Optional.empty();
        return earlier.map(failed -> new Lack(
                Collections.min(failed.tiles()),
                new IdleTimeout(timeout.minus(failed.waited())),
                UnavailableTiles.tiles(failed.tiles(), plan.job(), timeout)));
    }

    private Optional<TrixelException> noMemory() {
        return Optional.of(new TrixelException(
                ErrorCode.OVERLOADED,
                "Within the job's timeout, other jobs have left it no memory at node %s. Try again later or at another"
                        + " node, or allow a longer --timeout.",
                network.self().name()));
    }

    /** Has the tile scanned, and drops the partial. */
    private void awaitTile(Chunk chunk, Lack lack) {
        obstacle = () -> Optional.of(lack.error());
        ScanRequest template = scanRequest(chunk).build();
        ScatterGather.Task<Tile> probe = (node, tiles, answers) ->
                scan(node, template, tiles, partial -> answers.accept(partial.getItemsList(), () -> {}));
        ReplicaLocator<Tile> replicas = replicas(tile -> plan.batches(plan.job().driver(), tile.period()));
        List<Tile> lacking = new ScatterGather<>(network, replicas, probe, lack.idleTimeout(), traffic::countRetry)
                .hedgedBy(stragglerDetector())
                .dividedBy(tile -> catalog.tileMap().leaves(tile, chunk::mayTouch))
                .run(List.of(lack.tile()));
        if (!lacking.isEmpty()) {
            throw lack.error();
        }
        obstacle = this::noMemory;
    }

    private StragglerDetector stragglerDetector() {
        return new StragglerDetector(
                Duration.ofMillis(plan.estimate().cells() / MIN_CELLS_A_MILLISECOND), cpu::isOverloaded);
    }

    private ScanRequest.Builder scanRequest(Chunk chunk) {
        return ScanRequest.newBuilder()
                .setJob(plan.reference())
                .addAllChunk(Longs.asList(chunk.toLongs()))
                .setStayAtSite(staysAtSite)
                .setJobCells(plan.estimate().cells());
    }

    private ReplicaLocator<Tile> replicas(Function<Tile, List<StoredBatch>> batchesOf) {
        ReplicaLocator<Tile> all = new TileReplicaLocator<>(catalog, tile -> tile, batchesOf);
        return staysAtSite ? all.only(network::isAtThisSite) : all;
    }

    private void scan(Member node, ScanRequest template, List<Tile> tiles, Consumer<Answer> partials) {
        ScanRequest request = template.toBuilder()
                .addAllTiles(tiles.stream().map(ModelWire::encode).toList())
                .build();
        traffic.ask(node, PeersGrpc.getScanMethod(), request, frame -> {
            if (frame.hasTooManyGroups()) {
                throw new TooManyGroups(plan.job().groupsPerChunk());
            }
            partials.accept(frame.getPartial());
        });
    }

    private TileListing list(Chunk chunk, MemoryAccount account) {
        return cpu.compute(share, () -> account.call(() -> new TileListing(plan.tiles(chunk))));
    }

    /** It may be begun again with more memory. Blocks hold final values, so those that come twice do no harm. */
    private ChunkMerge merge(Chunk chunk, TileListing tiles, MemoryAccount account, Run run) {
        ChunkMerge merge = account.call(() -> new ChunkMerge(plan.job(), chunk));
        try (BlockSender blockSender = new BlockSender(Math.min(cpu.cores(), merge.maxBlocksAtOnce()), run::send)) {
            if (chunk.groupCount() > FEW_GROUPS) {
                blockSender.add(() -> {
                    cpu.run(share, merge::makeRoom);
                    return List.of();
                });
            }
            List<Chunk> bands = merge.bands(MIN_BAND_GROUPS);
            OpenBands open = new OpenBands(bands, tiles.trixels(), band -> send(merge.finish(band), blockSender));
            do {
                new Pass(chunk, merge, open, blockSender, account, run).run(tiles);
            } while (!merge.needsOnePass() && cpu.compute(share, () -> account.call(merge::nextPass)));
            if (bands.isEmpty()) {
                onCoreIf(chunk.isSparse(), () -> merge.finish(GROUPS_A_BLOCK))
                        .forEach(block -> send(List.of(block), blockSender));
            }
            checkState(open.isEmpty(), "A band is still open after its last tile");
            run.fraction = 1;
            blockSender.finish();
        }
        return merge;
    }

    private void count(ChunkMerge merge) {
        done.setCellsScanned(done.getCellsScanned() + merge.cellsScanned());
        merge.unmatched().forEach((alias, cells) -> done.putUnmatched(alias, done.getUnmatchedOrThrow(alias) + cells));
    }

    private void send(List<Supplier<ResultBlock>> blocks, BlockSender blockSender) {
        blockSender.add(() -> cpu.compute(share, () -> {
            List<JobFrame.Builder> frames = new ArrayList<>();
            for (Supplier<ResultBlock> block : blocks) {
                ResultWire.encode(
                        block.get(), part -> frames.add(JobFrame.newBuilder().setBlock(part)));
            }
            return frames;
        }));
    }

    /** Never a submitted job, which must be able to finish at a whole site when its limit is used up. */
    private boolean isWorthSpreading() {
        int siteCores = cpu.cores()
                * Math.max(
                        1, catalog.federation().membersAt(network.self().site()).size());
        return share.isSmall()
                && !plan.record().getDetached()
                && MultiSiteScanPolicy.pays(
                        plan.estimate(),
                        plan.job().driver().schema().geometry() instanceof RectilinearGrid,
                        Lists.transform(plan.job().joins(), Join::match),
                        siteCores,
                        limits);
    }

    /** Waiting for a turn on a core would take longer than light work does. */
    private <T> T onCoreIf(boolean isHeavy, Supplier<T> work) {
        return isHeavy ? cpu.compute(share, work::get) : work.get();
    }

    /** One turn of a merge, from getting its memory to giving it back. */
    private final class Run {
        private final Chunk chunk;
        private final Counted counted;
        private final MemoryAccount account;
        private final Stopwatch held = new Stopwatch();
        private final Stopwatch stalled = new Stopwatch();
        private final AtomicLong sparseValues = new AtomicLong();
        private volatile double fraction;
        private volatile Optional<Wave> wave = Optional.empty();

        Run(Chunk chunk, Counted counted, MemoryAccount account) {
            this.chunk = chunk;
            this.counted = counted;
            this.account = account;
        }

        /** Merges on another thread, so as to stop it wherever it waits. Returns empty if the chunk is done. */
        Optional<Retry> watch(MergeTurn turn, Preemption preemption) {
            obstacle = () -> wave.flatMap(this::obstacleOf);
            Semaphore ended = new Semaphore(0);
            try (TaskGroup taskGroup = new TaskGroup(1)) {
                Future<ChunkMerge> merge = taskGroup.compute(() -> {
                    try {
                        return merge(chunk, counted.listing().orElseGet(() -> list(chunk, account)), account, this);
                    } finally {
                        ended.release();
                    }
                });
                for (Stopwatch checked = new Stopwatch();
                        !InterruptibleWaits.tryAcquire(ended, TURN_CHECK_INTERVAL);
                        checked.restart()) {
                    if (stalled.elapsed().compareTo(checked.elapsed()) < 0) {
                        preemption.progressed();
                    }
                    Optional<Retry> retry = preemption.isWanted() ? retryIfOver(turn) : Optional.empty();
                    if (retry.isPresent()) {
                        return retry;
                    }
                }
                count(InterruptibleWaits.join(merge));
                sparseValuesDone.addAndGet(sparseValues.get());
                return Optional.empty();
            }
        }

        /** What an earlier turn has sent must not count against the limit on the result once more. */
        void send(JobFrame.Builder frame) {
            long values =
                    (long) frame.getBlock().getTrixelsCount() * frame.getBlock().getValuesCount();
            if (values > 0 && sparseValues.getAndAdd(values) == 0) {
                frame.setValuesDone(sparseValuesDone.get());
            }
            out.accept(frame);
            stalled.restart();
        }

        private Optional<Retry> retryIfOver(MergeTurn turn) {
            Duration quiet = stalled.elapsed();
            Duration worked = held.elapsed().minus(quiet);
            Optional<Lack> lack = wave.flatMap(this::lackOf);
            // A starved node hears everyone late, and work done twice would only starve it more.
            long stretch = Math.round(network.health().factor());
            return turn.isOver(worked.dividedBy(stretch), quiet.dividedBy(stretch), fraction, lack.isPresent())
                    ? Optional.of(new Retry(turn.next(worked, lack.isPresent()), lack))
                    : Optional.empty();
        }

        private Optional<Lack> lackOf(Wave wave) {
            List<Tile> tiles = wave.scans().lacking();
            return tiles.stream()
                    .min(Comparator.naturalOrder())
                    .map(tile ->
                            new Lack(tile, wave.idleTimeout(), UnavailableTiles.tiles(tiles, plan.job(), timeout)));
        }

        private Optional<TrixelException> obstacleOf(Wave wave) {
            return lackOf(wave)
                    .map(Lack::error)
                    .or(() -> Optional.of(wave.scans().unanswered())
                            .filter(tiles -> !tiles.isEmpty())
                            .map(tiles -> UnavailableTiles.unanswered(tiles, plan.job())));
        }
    }

    /** One pass over a chunk: it has each tile scanned, and merges it exactly once. */
    private final class Pass {
        private final Chunk chunk;
        private final ChunkMerge merge;
        private final OpenBands bands;
        private final BlockSender blockSender;
        private final MemoryAccount account;
        private final Run run;
        private final ScanRequest template;
        private final AtomicLong expected = new AtomicLong();
        private final AtomicLong covered = new AtomicLong();

        Pass(Chunk chunk, ChunkMerge merge, OpenBands bands, BlockSender blockSender, MemoryAccount account, Run run) {
            this.run = run;
            this.account = account;
            this.chunk = chunk;
            this.merge = merge;
            this.bands = bands;
            this.blockSender = blockSender;
            template = scanRequest(chunk)
                    .setQuantileQuery(
                            UnsafeByteOperations.unsafeWrap(onCoreIf(!merge.needsOnePass(), merge::quantileQuery)))
                    .build();
        }

        void run(TileListing tiles) {
            expected.set(tiles.count());
            Iterator<List<Tile>> waves = tiles.waves();
            while (waves.hasNext()) {
                scanWave(onCoreIf(tiles.count() > TILES_A_WAVE, () -> account.call(waves::next)));
            }
            checkState(covered.get() == expected.get(), "%s of %s tiles were merged", covered, expected);
        }

        private void scanWave(List<Tile> tiles) {
            ReplicaLocator<Tile> replicas =
                    replicas(tile -> account.call(() -> plan.batches(plan.job().driver(), tile.period())));
            if (staysAtSite) {
                failIfKnownToLack(tiles, replicas);
            }
            IdleTimeout idleTimeout = new IdleTimeout(timeout);
            ScatterGather<Tile> scans = new ScatterGather<>(
                            network, replicas, this::ask, idleTimeout, traffic::countRetry)
                    .hedgedBy(stragglerDetector())
                    .balancedBy(requests, Tile::hashCode)
                    .spreadIf(merge.needsOnePass() && isWorthSpreading())
                    .dividedBy(this::leavesOf);
            run.wave = Optional.of(new Wave(scans, idleTimeout));
            List<Tile> lacking = scans.run(tiles);
            if (!lacking.isEmpty()) {
                shortfall = Optional.of(new Shortfall(chunk, lacking, idleTimeout.waited()));
                throw UnavailableTiles.tiles(lacking, plan.job(), timeout);
            }
        }

        /** Saves scanning the other tiles for a chunk that must move to another site anyway. */
        private void failIfKnownToLack(List<Tile> tiles, ReplicaLocator<Tile> replicas) {
            List<Tile> lacking = tiles.stream()
                    .flatMap(tile -> catalog.tileMap().leaves(tile, chunk::mayTouch).stream())
                    .filter(leaf -> replicas.best(leaf, network, node -> !network.isSuspect(node))
                            .isEmpty())
                    .toList();
            if (!lacking.isEmpty()) {
                throw UnavailableTiles.tiles(lacking, plan.job(), timeout);
            }
        }

        /** A tile may have been split since it was listed, and then its holders let go of it. */
        private List<Tile> leavesOf(Tile tile) {
            List<Tile> leaves = catalog.tileMap().leaves(tile, chunk::mayTouch);
            if (!leaves.equals(List.of(tile))) {
                expected.addAndGet(leaves.size() - 1);
                bands.replace(tile, leaves);
            }
            return leaves;
        }

        private void ask(Member node, List<Tile> tiles, ScatterGather.Answers answers) {
            scan(node, template, tiles, answer -> {
                List<Integer> items = answer.getItemsList();
                byte[] partial = answer.getContent().toByteArray();
                answers.accept(items, () -> add(partial, Lists.transform(items, tiles::get)));
            });
        }

        private void add(byte[] partial, List<Tile> tiles) {
            account.raiseTo(MemoryUse.PARTIALS, (long) PARTIALS_IN_HAND * partial.length);
            Runnable add = () -> account.run(() -> merge.add(partial));
            if (partial.length > LIGHT_PARTIAL_BYTES) {
                cpu.run(share, add);
            } else {
                add.run();
            }
            bands.merged(tiles);
            double fraction = merge.progress((double) covered.addAndGet(tiles.size()) / expected.get());
            run.fraction = fraction;
            run.stalled.restart();
            if (untilProgress.isOver()) {
                untilProgress.progressed();
                blockSender.add(() -> List.of(
                        JobFrame.newBuilder().setProgress(Progress.newBuilder().setFraction(fraction))));
            }
        }
    }
}
