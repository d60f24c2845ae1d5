package org.trixel.node.maintenance.split;

import com.google.common.primitives.Ints;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.trixel.catalog.view.CatalogView;
import org.trixel.disk.PieceStore;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.node.data.LocalPieces;
import org.trixel.node.scheduler.memory.PieceTaskRunner;
import org.trixel.piece.Patch;
import org.trixel.piece.PieceBytes;
import org.trixel.piece.cut.PieceSplitter;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.SplitEstimateReply;
import org.trixel.protocol.v1.SplitEstimateRequest;

/**
 * Serves {@code EstimateSplit} on a tile's holder: estimates by sampling how large the tile's children would be under
 * each proposed {@link SplitShape}. It draws a {@link CellSample} from this node's pieces of the tile, of all datasets,
 * and returns only sizes, so no cell leaves the node. Thread-safe.
 */
public final class SplitEstimator {
    /** The sample's size. Each of 64 children is then estimated to within about an eighth. */
    private static final int CELLS = 4096;

    /** Each estimate holds a sample of up to a few megabytes, and a client's 64 splits ask for 2,048 estimates. */
    static final int MAX_AT_ONCE = 4;

    private final CatalogView catalog;
    private final PieceStore store;
    private final LocalPieces pieces;
    private final PieceTaskRunner work;

    private final Semaphore turns = new Semaphore(MAX_AT_ONCE, /* fair= */ true);

    private record Source(Dataset dataset, PieceKey key, Halo halo, long bytes) {}

    public SplitEstimator(CatalogView catalog, PieceStore store, LocalPieces pieces, PieceTaskRunner work) {
        this.catalog = catalog;
        this.store = store;
        this.pieces = pieces;
        this.work = work;
    }

    public SplitEstimateReply estimate(SplitEstimateRequest request) {
        InterruptibleWaits.acquire(turns, 1);
        try {
            return estimate(ModelWire.decode(request.getTile()), request);
        } finally {
            turns.release();
        }
    }

    private SplitEstimateReply estimate(Tile tile, SplitEstimateRequest request) {
        LongSummaryStatistics sizes = new LongSummaryStatistics();
        forEachSource(tile, source -> sizes.accept(source.bytes()));
        long bytes = sizes.getSum();
        CellSample sample = new CellSample(tile, bytes, Ints.saturatedCast(sizes.getCount()), draw(tile, bytes));
        SplitEstimateReply.Builder reply = SplitEstimateReply.newBuilder().setBytes(bytes);
        work.runEach(
                request.getShapesCount(),
                index -> sample.forecast(SplitShape.of(request.getShapes(index))),
                (forecast, _) -> reply.addShapesBuilder()
                        .addAllBytes(forecast.children())
                        .setSlices(forecast.slices()));
        return reply.build();
    }

    /** Visits the tile's pieces without listing them, since there may be millions. */
    private void forEachSource(Tile tile, Consumer<Source> action) {
        for (Dataset dataset : catalog.datasets()) {
            long reach = dataset.ingestHalo().millis();
            catalog.visitBatches(dataset.id(), tile.period().widenedBy(reach), batch -> {
                PieceKey key = new PieceKey(batch.id(), tile);
                if (batch.has(tile)) {
                    store.open(key)
                            .map(PieceBytes::length)
                            .ifPresent(length -> action.accept(new Source(dataset, key, batch.halo(), length)));
                }
                return true;
            });
        }
    }

    /** Each piece gives cells in proportion to its bytes, so most small ones are never read. */
    private List<CellSample.Cell> draw(Tile tile, long bytes) {
        if (bytes == 0) {
            return List.of();
        }
        List<Map.Entry<Source, Integer>> counts = new ArrayList<>();
        AtomicLong passed = new AtomicLong();
        forEachSource(tile, source -> {
            // More may have been ingested since the bytes were counted.
            long before = Math.min(bytes, passed.get());
            long after = Math.min(bytes, passed.addAndGet(source.bytes()));
            int count = (int) (after * CELLS / bytes - before * CELLS / bytes);
            if (count > 0) {
                counts.add(Map.entry(source, count));
            }
        });
        List<CellSample.Cell> cells = new ArrayList<>();
        SplittableRandom random = new SplittableRandom(bytes);
        counts.forEach(count -> work.run(() -> draw(count.getKey(), count.getValue(), random), cells::addAll));
        return cells;
    }

    private List<CellSample.Cell> draw(Source source, int count, SplittableRandom random) {
        // A patch keeps the positions that it has decoded, so each is let go once it is passed.
        Deque<Patch> patches = new ArrayDeque<>(PieceSplitter.lazily(
                        source.key().tile(),
                        pieces.open(source.key()),
                        source.dataset(),
                        source.halo(),
                        catalog.tileMap().tilings().of(source.dataset()))
                .patches(source.dataset(), _ -> true));
        long all = patches.stream().mapToLong(SplitEstimator::cellsOf).sum();
        List<CellSample.Cell> cells = new ArrayList<>();
        long passed = 0;
        while (cells.size() < count && all > 0) {
            long next = (cells.size() * all + random.nextLong(all)) / count;
            while (passed + cellsOf(patches.getFirst()) <= next) {
                passed += cellsOf(patches.removeFirst());
            }
            cells.add(anyCell(patches.getFirst(), source.halo(), random));
        }
        return cells;
    }

    private static long cellsOf(Patch patch) {
        return (long) patch.cellCount() * patch.stepCount();
    }

    private static CellSample.Cell anyCell(Patch patch, Halo halo, SplittableRandom random) {
        int cell = random.nextInt(patch.cellCount());
        long time = patch.time(random.nextInt(patch.stepCount()), cell);
        return new CellSample.Cell(
                patch.latitude(cell), patch.longitude(cell), time, halo, patch.extent(), patch.times());
    }
}
