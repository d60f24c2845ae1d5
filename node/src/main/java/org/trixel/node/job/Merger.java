package org.trixel.node.job;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import com.google.protobuf.UnsafeByteOperations;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.trixel.catalog.CatalogView;
import org.trixel.compute.ChunkMerge;
import org.trixel.compute.TooManyGroups;
import org.trixel.job.group.Chunk;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.node.net.Meter;
import org.trixel.node.net.Network;
import org.trixel.node.net.Pace;
import org.trixel.node.net.Scatter;
import org.trixel.node.net.TileReplicas;
import org.trixel.node.plan.Plan;
import org.trixel.node.plan.Plans;
import org.trixel.node.work.Cpu;
import org.trixel.node.work.MemoryBudget;
import org.trixel.node.work.Share;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.ResultWire;
import org.trixel.protocol.rpc.Crew;
import org.trixel.protocol.rpc.Patience;
import org.trixel.protocol.v1.Answer;
import org.trixel.protocol.v1.ChunkDone;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.MergeRequest;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Progress;
import org.trixel.protocol.v1.ScanRequest;

/** Computes one chunk of a result. It releases a block only when the accepted partials cover its tiles exactly once. */
public final class Merger {
    private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(500);

    /** Until some node has finished its part, the others are late only if the whole job runs slower than this. */
    private static final long SLOWEST_CELLS_A_MILLISECOND = 2_000;

    /** A chunk may have millions of tiles, so they are asked for in waves, one after the other. */
    private static final int TILES_A_WAVE = 16_384;

    /** About what a tile costs here while it is being asked for. */
    private static final int BYTES_A_TILE = 512;

    /** Blocks are finished side by side, and the first is on its way while later ones are made. */
    private static final int GROUPS_A_BLOCK = 16_384;

    private final Network network;
    private final CatalogView catalog;
    private final Plans plans;
    private final KeptChunks kept;
    private final Cpu cpu;
    private final MemoryBudget memory;

    public Merger(Network network, CatalogView catalog, Plans plans, KeptChunks kept, Cpu cpu, MemoryBudget memory) {
        this.network = network;
        this.catalog = catalog;
        this.plans = plans;
        this.kept = kept;
        this.cpu = cpu;
        this.memory = memory;
    }

    public void merge(Member caller, MergeRequest request, Consumer<JobFrame> replies) {
        Plan plan = plans.ofReference(request.getJob());
        int index = request.getChunk();
        Meter meter = new Meter(network);
        Consumer<JobFrame.Builder> out = meter.replyingTo(caller, replies);
        if (plan.record().getDetached()) {
            // Work done ahead never waits for a missing replica: how long to wait is for whoever fetches to say.
            Optional<KeptChunks.Chunk> chunk = kept.computeOnce(plan.record().getId(), plan.snapshot(), index, file -> {
                Meter ahead = new Meter(network);
                new Work(plan, Duration.ZERO, ahead, ahead.replyingTo(network.self(), file)).run(index);
            });
            boolean sent = request.getKeepOnly()
                    || (chunk.isPresent()
                            && chunk.get().replay(frame -> {
                                meter.add(frame.getUsage());
                                out.accept(frame.toBuilder());
                            }));
            if (sent) {
                return;
            }
        }
        new Work(plan, Duration.ofMillis(request.getTimeoutMillis()), meter, out).run(index);
    }

    private final class Work {
        private final Plan plan;
        private final Duration timeout;
        private final Meter meter;
        private final Consumer<JobFrame.Builder> out;
        private final Share share;
        private final ChunkDone.Builder done = ChunkDone.newBuilder();
        private final Patience untilProgress = new Patience(PROGRESS_INTERVAL);

        Work(Plan plan, Duration timeout, Meter meter, Consumer<JobFrame.Builder> out) {
            this.plan = plan;
            this.timeout = timeout;
            this.meter = meter;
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
                Iterable<Tile> tiles = cpu.compute(share, () -> plan.tiles(chunk));
                long count = cpu.compute(share, () -> Streams.stream(tiles).count());
                if (count > 0 || !chunk.isSparse()) {
                    long waveBytes = Math.min(count, TILES_A_WAVE) * BYTES_A_TILE;
                    memory.with(
                            share,
                            ChunkMerge.bytesNeeded(plan.job(), chunk) + waveBytes,
                            () -> merge(chunk, tiles, count));
                }
            } catch (TooManyGroups _) {
                chunk.halves().forEach(this::compute);
            }
        }

        private void merge(Chunk chunk, Iterable<Tile> tiles, long count) {
            ChunkMerge merge = cpu.compute(share, () -> new ChunkMerge(plan.job(), chunk));
            do {
                scanEachOnce(chunk, tiles, count, merge);
            } while (cpu.compute(share, merge::nextPass));
            Crew.inOrder(
                    cpu.compute(share, () -> merge.finish(GROUPS_A_BLOCK)),
                    Math.min(cpu.cores(), merge.mostBlocksAtOnce()),
                    block -> cpu.compute(share, block::get),
                    block -> ResultWire.encode(
                            block, part -> out.accept(JobFrame.newBuilder().setBlock(part))));
            done.setCellsScanned(done.getCellsScanned() + merge.cellsScanned());
            merge.unmatched()
                    .forEach((alias, cells) -> done.putUnmatched(alias, done.getUnmatchedOrThrow(alias) + cells));
        }

        private void scanEachOnce(Chunk chunk, Iterable<Tile> tiles, long count, ChunkMerge merge) {
            ScanRequest template = ScanRequest.newBuilder()
                    .setJob(plan.reference())
                    .addAllChunk(Longs.asList(chunk.toLongs()))
                    .setQuestion(UnsafeByteOperations.unsafeWrap(cpu.compute(share, merge::question)))
                    .setJobCells(plan.estimate().cells())
                    .build();
            AtomicLong expected = new AtomicLong(count);
            AtomicLong covered = new AtomicLong();
            Function<Tile, List<Tile>> leavesOf = tile -> {
                List<Tile> leaves = catalog.tileMap().leaves(tile, chunk::mayTouch);
                expected.addAndGet(leaves.size() - 1);
                return leaves;
            };
            Scatter.Task<Tile> task = (node, some, answers) -> {
                ScanRequest request = template.toBuilder()
                        .addAllTiles(some.stream().map(ModelWire::encode).toList())
                        .build();
                meter.ask(node, PeersGrpc.getScanMethod(), request, frame -> {
                    if (frame.hasTooManyGroups()) {
                        throw new TooManyGroups(plan.job().groupsPerChunk());
                    }
                    Answer partial = frame.getPartial();
                    answers.accept(partial.getItemsList(), () -> {
                        cpu.run(share, () -> merge.add(partial.getContent().toByteArray()));
                        report((double) covered.addAndGet(partial.getItemsCount()) / expected.get());
                    });
                });
            };
            Iterator<List<Tile>> waves = Iterators.partition(tiles.iterator(), Math.clamp(count, 1, TILES_A_WAVE));
            while (waves.hasNext()) {
                scanWave(cpu.compute(share, waves::next), task, leavesOf);
            }
            checkState(covered.get() == expected.get(), "%s of %s tiles were merged", covered, expected);
        }

        /** A tile may have been split since it was listed, and then its holders let go of it. */
        private void scanWave(List<Tile> tiles, Scatter.Task<Tile> task, Function<Tile, List<Tile>> leavesOf) {
            TileReplicas<Tile> replicas = new TileReplicas<>(
                    catalog, tile -> tile, tile -> plan.batches(plan.job().driver(), tile.period()));
            List<Tile> lacking = new Scatter<>(network, replicas, task, new Patience(timeout), meter::countRetry)
                    .hedgedAt(new Pace(
                            Duration.ofMillis(plan.estimate().cells() / SLOWEST_CELLS_A_MILLISECOND), cpu::isSwamped))
                    .dividedBy(leavesOf)
                    .run(tiles);
            if (!lacking.isEmpty()) {
                throw Unavailable.tiles(lacking, plan.job(), timeout);
            }
        }

        private void report(double fraction) {
            if (untilProgress.isOver()) {
                untilProgress.progressed();
                out.accept(
                        JobFrame.newBuilder().setProgress(Progress.newBuilder().setFraction(fraction)));
            }
        }
    }
}
