package org.trixel.node.query.merge;

import static com.google.common.base.Preconditions.checkState;
import static org.trixel.node.query.merge.TileListing.TILES_A_WAVE;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.google.protobuf.UnsafeByteOperations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.trixel.catalog.view.CatalogView;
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
import org.trixel.node.query.plan.JobPlanner;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.node.rpc.OutstandingRequests;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.ScatterGather;
import org.trixel.node.rpc.StragglerDetector;
import org.trixel.node.rpc.TileReplicaLocator;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.JobShare;
import org.trixel.node.scheduler.memory.MemoryBudget;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.ResultWire;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.ChunkDone;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.MergeRequest;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Progress;
import org.trixel.protocol.v1.ScanRequest;

/**
 * The merger: it computes one chunk of a job's result, for the coordinator's {@code Merge} call. It lists the chunk's
 * tiles, has their holders scan them through a {@link ScatterGather}, and merges the partial aggregates that come back.
 * It sends a block of final values only when every tile that touches the block has been merged exactly once.
 *
 * <p>Quantiles take several passes over the tiles. A chunk that proves to have too many groups is computed in halves.
 * The chunks of a job that is computed ahead are written to the {@link ChunkResultCache}, and sent from there.
 * Thread-safe.
 */
public final class MergeService {
    private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(500);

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

    private final PeerNetwork network;
    private final CatalogView catalog;
    private final JobPlanner plans;
    private final ChunkResultCache results;
    private final JobLimits limits;
    private final CpuScheduler cpu;
    private final MemoryBudget memory;
    private final Duration maxAheadStandstill;
    /** Counted apart, since small jobs do not wait behind large ones. */
    private final OutstandingRequests smallJobRequests = new OutstandingRequests();

    private final OutstandingRequests largeJobRequests = new OutstandingRequests();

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
        this.catalog = catalog;
        this.plans = plans;
        this.results = results;
        this.limits = limits;
        this.cpu = cpu;
        this.memory = memory;
        this.maxAheadStandstill = maxAheadStandstill;
    }

    public void merge(Member caller, MergeRequest request, Consumer<JobFrame> replies) {
        JobPlan plan = plans.ofReference(request.getJob());
        try (var _ = plans.hold(plan)) {
            merge(plan, caller, request, replies);
        }
    }

    private void merge(JobPlan plan, Member caller, MergeRequest request, Consumer<JobFrame> replies) {
        int index = request.getChunk();
        JobTrafficCounter traffic = new JobTrafficCounter(network, plan.record().getId());
        Consumer<JobFrame.Builder> out = traffic.replyingTo(caller, replies);
        if (plan.record().getDetached()) {
            Optional<ChunkResultCache.Chunk> chunk = results.computeOnce(plan.id(), plan.snapshot(), index, file -> {
                if (!request.getKeepOnly()) {
                    // It may have been computed before, and its counts lost with it.
                    traffic.noteGap();
                }
                computeAhead(plan, index, file);
            });
            if (request.getKeepOnly() || (chunk.isPresent() && replay(chunk.get(), traffic, out))) {
                return;
            }
            traffic.noteGap();
        }
        new ChunkTask(plan, Duration.ofMillis(request.getTimeoutMillis()), traffic, out).run(index);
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
     */
    private void computeAhead(JobPlan plan, int index, Consumer<JobFrame> file) {
        JobTrafficCounter traffic = new JobTrafficCounter(network, plan.record().getId());
        IdleTimeout idleTimeout = new IdleTimeout(maxAheadStandstill);
        Consumer<JobFrame.Builder> out =
                traffic.replyingTo(network.self(), file.andThen(_ -> idleTimeout.progressed()));
        BlockingQueue<Boolean> ended = new LinkedBlockingQueue<>();
        try (var _ = plans.hold(plan);
                TaskGroup taskGroup = new TaskGroup(1)) {
            taskGroup.start(() -> {
                try {
                    new ChunkTask(plan, Duration.ZERO, traffic, out).run(index);
                } finally {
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

    /** What a merge keeps while it waits for its memory, as thousands may. A larger listing is made again. */
    private record Counted(long tiles, Optional<TileListing> listing) {
        static Counted of(TileListing listing) {
            return new Counted(listing.count(), Optional.of(listing).filter(TileListing::isSmall));
        }
    }

    /** The computing of one chunk, from listing its tiles to sending its last block. */
    private final class ChunkTask {
        private final JobPlan plan;
        private final Duration timeout;
        private final JobTrafficCounter traffic;
        private final Consumer<JobFrame.Builder> out;
        private final JobShare share;
        private final ChunkDone.Builder done = ChunkDone.newBuilder();
        private final IdleTimeout untilProgress = new IdleTimeout(PROGRESS_INTERVAL);

        ChunkTask(JobPlan plan, Duration timeout, JobTrafficCounter traffic, Consumer<JobFrame.Builder> out) {
            this.plan = plan;
            this.timeout = timeout;
            this.traffic = traffic;
            this.out = out;
            share = plan.share(plan.estimate().cells());
        }

        void run(int index) {
            plan.job().joins().forEach(join -> done.putUnmatched(join.alias(), 0));
            compute(plan.chunks().get(index));
            out.accept(JobFrame.newBuilder().setDone(done.setChunk(index)));
        }

        private void compute(Chunk chunk) {
            try {
                Counted counted = memory.computeWithAccount(share, 0, account -> Counted.of(list(chunk, account)));
                if (counted.tiles() > 0 || !chunk.isSparse()) {
                    long waveBytes = Math.min(counted.tiles(), TILES_A_WAVE) * BYTES_A_TILE;
                    memory.withAccount(
                            share,
                            ChunkMerge.bytesNeeded(plan.job(), chunk) + waveBytes,
                            account -> merge(chunk, counted.listing().orElseGet(() -> list(chunk, account)), account));
                }
            } catch (TooManyGroups _) {
                chunk.halves().forEach(this::compute);
            } catch (TileListing.ListingChanged _) {
                compute(chunk);
            }
        }

        private TileListing list(Chunk chunk, MemoryAccount account) {
            return cpu.compute(share, () -> account.call(() -> new TileListing(plan.tiles(chunk))));
        }

        /** It may be begun again with more memory. Blocks hold final values, so those that come twice do no harm. */
        private void merge(Chunk chunk, TileListing tiles, MemoryAccount account) {
            ChunkMerge merge = account.call(() -> new ChunkMerge(plan.job(), chunk));
            try (BlockSender blockSender = new BlockSender(Math.min(cpu.cores(), merge.maxBlocksAtOnce()), out)) {
                if (chunk.groupCount() > FEW_GROUPS) {
                    blockSender.add(() -> {
                        cpu.run(share, merge::makeRoom);
                        return List.of();
                    });
                }
                List<Chunk> bands = merge.bands(MIN_BAND_GROUPS);
                OpenBands open = new OpenBands(bands, tiles.trixels(), band -> send(merge.finish(band), blockSender));
                do {
                    new Pass(chunk, merge, open, blockSender, account).run(tiles);
                } while (!merge.needsOnePass() && cpu.compute(share, () -> account.call(merge::nextPass)));
                if (bands.isEmpty()) {
                    onCoreIf(chunk.isSparse(), () -> merge.finish(GROUPS_A_BLOCK))
                            .forEach(block -> send(List.of(block), blockSender));
                }
                checkState(open.isEmpty(), "A band is still open after its last tile");
                blockSender.finish();
            }
            done.setCellsScanned(done.getCellsScanned() + merge.cellsScanned());
            merge.unmatched()
                    .forEach((alias, cells) -> done.putUnmatched(alias, done.getUnmatchedOrThrow(alias) + cells));
        }

        private void send(List<Supplier<ResultBlock>> blocks, BlockSender blockSender) {
            blockSender.add(() -> cpu.compute(share, () -> {
                List<JobFrame.Builder> frames = new ArrayList<>();
                for (Supplier<ResultBlock> block : blocks) {
                    ResultWire.encode(
                            block.get(),
                            part -> frames.add(JobFrame.newBuilder().setBlock(part)));
                }
                return frames;
            }));
        }

        /** Never a submitted job, which must be able to finish at a whole site when its limit is used up. */
        private boolean isWorthSpreading() {
            int siteCores = cpu.cores()
                    * Math.max(
                            1,
                            catalog.federation()
                                    .membersAt(network.self().site())
                                    .size());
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

        /** One pass over a chunk: it has each tile scanned, and merges it exactly once. */
        private final class Pass {
            private final Chunk chunk;
            private final ChunkMerge merge;
            private final OpenBands bands;
            private final BlockSender blockSender;
            private final MemoryAccount account;
            private final ScanRequest template;
            private final AtomicLong expected = new AtomicLong();
            private final AtomicLong covered = new AtomicLong();

            Pass(Chunk chunk, ChunkMerge merge, OpenBands bands, BlockSender blockSender, MemoryAccount account) {
                this.account = account;
                this.chunk = chunk;
                this.merge = merge;
                this.bands = bands;
                this.blockSender = blockSender;
                template = ScanRequest.newBuilder()
                        .setJob(plan.reference())
                        .addAllChunk(Longs.asList(chunk.toLongs()))
                        .setQuantileQuery(
                                UnsafeByteOperations.unsafeWrap(onCoreIf(!merge.needsOnePass(), merge::quantileQuery)))
                        .setJobCells(plan.estimate().cells())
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
                TileReplicaLocator<Tile> replicas = new TileReplicaLocator<>(
                        catalog,
                        tile -> tile,
                        tile -> account.call(() -> plan.batches(plan.job().driver(), tile.period())));
                List<Tile> lacking = new ScatterGather<>(
                                network, replicas, this::ask, new IdleTimeout(timeout), traffic::countRetry)
                        .hedgedBy(new StragglerDetector(
                                Duration.ofMillis(plan.estimate().cells() / MIN_CELLS_A_MILLISECOND),
                                cpu::isOverloaded))
                        .balancedBy(share.isSmall() ? smallJobRequests : largeJobRequests, Tile::hashCode)
                        .spreadIf(merge.needsOnePass() && isWorthSpreading())
                        .dividedBy(this::leavesOf)
                        .run(tiles);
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
                ScanRequest request = template.toBuilder()
                        .addAllTiles(tiles.stream().map(ModelWire::encode).toList())
                        .build();
                traffic.ask(node, PeersGrpc.getScanMethod(), request, frame -> {
                    if (frame.hasTooManyGroups()) {
                        throw new TooManyGroups(plan.job().groupsPerChunk());
                    }
                    List<Integer> items = frame.getPartial().getItemsList();
                    byte[] partial = frame.getPartial().getContent().toByteArray();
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
                if (untilProgress.isOver()) {
                    untilProgress.progressed();
                    blockSender.add(() -> List.of(JobFrame.newBuilder()
                            .setProgress(Progress.newBuilder().setFraction(fraction))));
                }
            }
        }
    }
}
