package org.trixel.piece.cut;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.TileSize;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.codec.BlockStyle;

/**
 * Partitions the cells of one ingest by tile, and encodes them as {@link Batch}es of pieces, with the dataset's
 * {@link Dataset#ingestHalo}. This is the first step of an ingest; {@code IngestPipeline} runs it on the coordinator,
 * and replicates each batch. Every cell is owned by exactly one piece, and no piece reaches 16 MiB.
 *
 * <p>Not thread-safe, though it works on several cores. Batches are handed over on the calling thread. A source is read
 * by one thread at a time. Once a call has thrown, the ingest must be abandoned.
 */
public final class PieceCutter implements AutoCloseable {
    /** The most values that a stored cell may have at a step. */
    public static final int MAX_LAYERS = CutBudget.MAX_LAYERS;

    private final Dataset dataset;
    private final UnitList units;
    private final StagingArea staging;
    private final UnitCutter unitCutter;
    private long cells;
    private long dropped;

    /**
     * @param budgetBytes about the most heap that a batch holds. The cutter needs up to twice that much, and one band of
     *     one layer as it is read. Without scratch space, it also bounds how many steps a patch can have.
     */
    public PieceCutter(Dataset dataset, Tiling tiling, long budgetBytes, Consumer<Batch> sink) {
        this(dataset, tiling, budgetBytes, CutterLimits.NONE, BlockStyle.NEWEST, batch -> {
            // It is all on the heap, so it stays readable for as long as the sink keeps it.
            batch.close();
            sink.accept(batch);
        });
    }

    /** For pieces that only this release will read. */
    public PieceCutter(
            Dataset dataset, Tiling tiling, long budgetBytes, CutterLimits cutterLimits, Consumer<Batch> sink) {
        this(dataset, tiling, budgetBytes, cutterLimits, BlockStyle.NEWEST, sink);
    }

    /** @param sink closes each batch when it has done with it */
    public PieceCutter(
            Dataset dataset,
            Tiling tiling,
            long budgetBytes,
            CutterLimits cutterLimits,
            BlockStyle style,
            Consumer<Batch> sink) {
        this.dataset = dataset;
        this.units = new UnitList(dataset.schema());
        HaloCost cost = new HaloCost(dataset.schema(), dataset.ingestHalo(), tiling);
        cost.checkPiecesOfAStep();
        CutBudget budget = new CutBudget(
                budgetBytes,
                dataset.schema().layerCount(),
                (int) cost.encodedCopies(),
                cutterLimits,
                style.withFewestBytes(dataset.tileSize() != TileSize.BASE));
        this.staging = new StagingArea(
                budget, new BatchPlanner(budget, dataset.schema().isTimeless(), sink));
        this.unitCutter = newUnitCutter(tiling, budget);
    }

    /** Reads all of a source, which may be closed afterwards. */
    public void add(CellSource source) {
        new SchemaCheck(dataset, source).run();
        long placed = unitCutter.add(source, units.add(source));
        cells += placed;
        dropped += (long) source.rows() * source.columns() * source.units().size() - placed;
    }

    /** Hands over the last batches. */
    public void finish() {
        staging.drain();
    }

    /** Frees all scratch space, after which no batch can be read. */
    @Override
    public void close() {
        staging.close();
    }

    /** Of all sources, in their order. Pieces and batches name a unit by its index here. */
    public List<IngestUnit> units() {
        return units.toList();
    }

    /** Counts a cell once at each step, whatever its layers and halo copies. */
    public long cells() {
        return cells;
    }

    /** The cells without a usable position or time. */
    public long dropped() {
        return dropped;
    }

    private UnitCutter newUnitCutter(Tiling tiling, CutBudget budget) {
        HaloRule rule = new HaloRule(dataset.ingestHalo());
        PointTrixelMapper points = new PointTrixelMapper(rule, tiling.level(), budget.patchCells());
        Function<IngestUnit.Step, Set<TimeRange>> bucketsOf =
                step -> dataset.schema().isTimeless() ? Set.of(TimeRange.ALWAYS) : rule.bucketsOf(step, tiling);
        return switch (dataset.schema().geometry()) {
            case RectilinearGrid grid ->
                new GridCutter(new GridTrixelMapper(grid, rule, tiling.level()), bucketsOf, budget, staging);
            case Geometry.CurvilinearGrid _ -> new GridCutter(points::select, bucketsOf, budget, staging);
            case Geometry.Swath _ -> new SwathCutter(points, tiling, budget, staging);
        };
    }
}
