package org.trixel.node.query.merge;

import static com.google.common.base.Preconditions.checkState;
import static org.trixel.node.query.merge.TileListing.TILES_A_WAVE;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.trixel.compute.ChunkMerge;
import org.trixel.job.group.Chunk;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.tile.Tile;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.node.rpc.ScatterGather;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.JobShare;
import org.trixel.protocol.ResultCompression;
import org.trixel.protocol.ResultWire;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.Progress;

/**
 * The work of one {@link MergeAttempt}: it has the chunk's tiles scanned, and merges the partial aggregates that come
 * back. It sends a block of final values only when every tile that touches the block has been merged exactly once, so
 * a block that a later attempt sends again does no harm. Quantiles take several passes over the tiles. Any thread may
 * ask how it is getting on.
 */
final class MergePasses {
    private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(500);

    /** Blocks are finished side by side, and the first is on its way while later ones are made. */
    private static final int GROUPS_A_BLOCK = 16_384;

    /** Among many chunks that gains nothing, and each message costs every node on its way, and the client. */
    private static final int GROUPS_A_BLOCK_AMONG_MANY = 32_768;

    /** A band has a block for each period, which must be worth a message. */
    private static final int MIN_BAND_GROUPS = 4096;

    private static final int FEW_GROUPS = 4096;
    private static final int LIGHT_PARTIAL_BYTES = 128 << 10;

    /** The one being added, its copy, and some that wait for their turn. */
    private static final int PARTIALS_IN_HAND = 4;

    /** No node that may be asked is left for these tiles. */
    static final class TilesUnanswered extends RuntimeException {
        private final List<Tile> tiles;

        private TilesUnanswered(List<Tile> tiles) {
            this.tiles = tiles;
        }

        private static void throwIfAny(List<Tile> tiles) {
            if (!tiles.isEmpty()) {
                throw new TilesUnanswered(tiles);
            }
        }

        List<Tile> tiles() {
            return tiles;
        }
    }

    private final CpuScheduler cpu;
    private final MergeOrder order;
    private final ResultCompression compression;
    private final JobShare share;
    private final TileScans scans;
    private final MemoryAccount account;
    private final MergeProgress progress;
    private final long sparseValuesDone;
    private final Consumer<JobFrame.Builder> out;
    private final AtomicLong sparseValues = new AtomicLong();
    private final Stopwatch stalled = new Stopwatch();
    private final Stopwatch sinceReport = new Stopwatch();
    private volatile Optional<ScatterGather<Tile>> wave = Optional.empty();
    private volatile double fraction;
    private volatile boolean hasSentABlock;

    /**
     * @param format the catalog's
     * @param sparseValuesDone the values by trixel of the chunk's parts that are done
     */
    MergePasses(
            CpuScheduler cpu,
            MergeOrder order,
            int format,
            TileScans scans,
            MemoryAccount account,
            MergeProgress progress,
            long sparseValuesDone,
            Consumer<JobFrame.Builder> out) {
        this.cpu = cpu;
        this.order = order;
        this.scans = scans;
        this.account = account;
        this.progress = progress;
        this.sparseValuesDone = sparseValuesDone;
        this.out = out;
        share = order.share();
        compression = order.packs() ? ResultCompression.betweenNodes(format) : ResultCompression.NONE;
    }

    MergeOutcome.Done run(TileListing tiles) {
        Chunk chunk = scans.chunk();
        ChunkMerge merge = account.call(() -> new ChunkMerge(order.plan().job(), chunk));
        try (BlockSender blockSender = new BlockSender(Math.min(cpu.cores(), merge.maxBlocksAtOnce()), this::send)) {
            if (chunk.groupCount() > FEW_GROUPS) {
                blockSender.add(() -> {
                    cpu.run(share, merge::makeRoom);
                    return List.of();
                });
            }
            List<Chunk> bands = order.plan().hasFewChunks() ? merge.bands(MIN_BAND_GROUPS) : List.of();
            OpenBands open = new OpenBands(bands, tiles.trixels(), band -> finish(merge.finish(band), blockSender));
            do {
                new Pass(merge, open, blockSender).run(tiles);
            } while (!merge.needsOnePass() && cpu.compute(share, () -> account.call(merge::nextPass)));
            if (bands.isEmpty()) {
                int groups =
                        order.plan().hasFewChunks() || chunk.isSparse() ? GROUPS_A_BLOCK : GROUPS_A_BLOCK_AMONG_MANY;
                onCoreIf(chunk.isSparse(), () -> merge.finish(groups))
                        .forEach(block -> finish(List.of(block), blockSender));
            }
            checkState(open.isEmpty(), "A band is still open after its last tile");
            fraction = 1;
            blockSender.finish();
        }
        return new MergeOutcome.Done(
                merge.cellsScanned(), merge.unmatched(), merge.occupiedRegions(), sparseValues.get());
    }

    /** How much of the merge is done. */
    double fraction() {
        return fraction;
    }

    /** The time since the latest partial or block. */
    Duration stalled() {
        return stalled.elapsed();
    }

    boolean hasSentABlock() {
        return hasSentABlock;
    }

    /** The tiles that are being asked for. */
    List<Tile> unanswered() {
        return wave.map(ScatterGather::unanswered).orElse(List.of());
    }

    /** Those of them that every holder has failed to scan. */
    List<Tile> lacking() {
        return wave.map(ScatterGather::lacking).orElse(List.of());
    }

    private void finish(List<Supplier<ResultBlock>> blocks, BlockSender blockSender) {
        blockSender.add(() -> cpu.compute(share, () -> {
            List<JobFrame.Builder> frames = new ArrayList<>();
            for (Supplier<ResultBlock> block : blocks) {
                ResultWire.encode(
                        block.get(),
                        compression,
                        part -> frames.add(JobFrame.newBuilder().setBlock(part)));
            }
            return frames;
        }));
    }

    /** What an earlier attempt has sent must not count against the limit on the result once more. */
    private void send(JobFrame.Builder frame) {
        long values =
                (long) frame.getBlock().getTrixelsCount() * frame.getBlock().getValuesCount();
        if (values > 0 && sparseValues.getAndAdd(values) == 0) {
            frame.setValuesDone(sparseValuesDone);
        }
        out.accept(frame);
        if (frame.hasBlock()) {
            hasSentABlock = true;
        }
        stalled.restart();
        progress.advanced();
    }

    /** Waiting for a turn on a core would take longer than light work does. */
    private <T> T onCoreIf(boolean isHeavy, Supplier<T> work) {
        return isHeavy ? cpu.compute(share, work::get) : work.get();
    }

    /** One pass over the chunk: it has each tile scanned, and merges it exactly once. */
    private final class Pass {
        private final ChunkMerge merge;
        private final OpenBands bands;
        private final BlockSender blockSender;
        private final byte[] quantileQuery;
        private final AtomicLong expected = new AtomicLong();
        private final AtomicLong covered = new AtomicLong();

        Pass(ChunkMerge merge, OpenBands bands, BlockSender blockSender) {
            this.merge = merge;
            this.bands = bands;
            this.blockSender = blockSender;
            quantileQuery = onCoreIf(!merge.needsOnePass(), merge::quantileQuery);
        }

        void run(TileListing tiles) {
            expected.set(tiles.count());
            if (order.plan().job().hasRunningValues()) {
                scanInOrder(tiles);
            } else {
                forEachWave(tiles, this::scanWave);
            }
            checkState(covered.get() == expected.get(), "%s of %s tiles were merged", covered, expected);
        }

        private void scanInOrder(TileListing tiles) {
            RunningOrder running = cpu.compute(
                    share,
                    () -> new RunningOrder(
                            order.plan(), scans.chunk(), tiles.trixels().elementSet()));
            IntStream.range(0, running.sweeps()).forEach(sweep -> {
                merge.dropCarries();
                forEachWave(tiles, listed -> running.rounds(sweep, listed).forEach(this::scanWave));
            });
        }

        private void forEachWave(TileListing tiles, Consumer<List<Tile>> action) {
            Iterator<List<Tile>> waves = tiles.waves();
            while (waves.hasNext()) {
                action.accept(onCoreIf(tiles.count() > TILES_A_WAVE, () -> account.call(waves::next)));
            }
        }

        private void scanWave(List<Tile> all) {
            List<Tile> tiles = merge.needsOnePass() ? scans.combiners().combine(all, this::add) : all;
            if (order.staysAtSite()) {
                // Saves scanning the other tiles for a chunk that must move to another site anyway.
                TilesUnanswered.throwIfAny(scans.withoutLiveHolder(tiles, account));
            }
            ScatterGather<Tile> scatter = scans.scanning(quantileQuery, merge.carries(), account, this::add)
                    .spreadIf(merge.needsOnePass() && scans.isWorthSpreading())
                    .dividedBy(this::leavesOf);
            progress.scansAdvanced();
            wave = Optional.of(scatter);
            TilesUnanswered.throwIfAny(scatter.run(tiles));
        }

        private List<Tile> leavesOf(Tile tile) {
            List<Tile> leaves = scans.leavesOf(tile);
            if (!leaves.equals(List.of(tile))) {
                if (order.plan().job().hasRunningValues()) {
                    // The leaves may belong to several rounds.
                    throw new TileListing.ListingChanged();
                }
                expected.addAndGet(leaves.size() - 1);
                bands.replace(tile, leaves);
            }
            return leaves;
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
            double reached = merge.progress((double) covered.addAndGet(tiles.size()) / expected.get());
            fraction = reached;
            stalled.restart();
            progress.scansAdvanced();
            if (sinceReport.elapsed().compareTo(PROGRESS_INTERVAL) >= 0) {
                sinceReport.restart();
                blockSender.add(() -> List.of(
                        JobFrame.newBuilder().setProgress(Progress.newBuilder().setFraction(reached))));
            }
        }
    }
}
