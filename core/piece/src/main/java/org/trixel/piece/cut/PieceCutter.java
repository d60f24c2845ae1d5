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
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Durations;
import org.trixel.model.time.TimeRange;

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
        this(dataset, tiling, budgetBytes, CutterLimits.NONE, batch -> {
            // It is all on the heap, so it stays readable for as long as the sink keeps it.
            batch.close();
            sink.accept(batch);
        });
    }

    /** @param sink closes each batch when it has done with it */
    public PieceCutter(
            Dataset dataset, Tiling tiling, long budgetBytes, CutterLimits cutterLimits, Consumer<Batch> sink) {
        this.dataset = dataset;
        this.units = new UnitList(dataset.schema());
        HaloCost cost = new HaloCost(dataset.schema(), dataset.ingestHalo(), tiling);
        cost.checkPiecesOfAStep();
        CutBudget budget = new CutBudget(
                budgetBytes,
                dataset.schema().layerCount(),
                (int) cost.encodedCopies(),
                cutterLimits,
                dataset.tileSize() != TileSize.BASE);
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

    /** Timeless tiles are all of the base size, so no other size has a place for the second copy of a long step. */
    private IngestUnit.Step checked(IngestUnit.Step step, Tiling tiling) {
        if (dataset.tileSize() != TileSize.BASE && step.isLong(tiling.bucketMillis())) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The step of %s spans over %s, which is the most that the %s tiles of dataset '%s' take. Nothing was ingested. Put such steps in a dataset that is created with '--tiles base'.",
                    dataset.schema().calendar().format(step.time()),
                    Durations.format(IngestUnit.Step.MAX_BUCKETS_SPANNED * tiling.bucketMillis()),
                    dataset.tileSize().label(),
                    dataset.name());
        }
        return step;
    }

    private UnitCutter newUnitCutter(Tiling tiling, CutBudget budget) {
        HaloRule rule = new HaloRule(dataset.ingestHalo());
        PointTrixelMapper points = new PointTrixelMapper(rule, tiling.level(), budget.patchCells());
        Function<IngestUnit.Step, Set<TimeRange>> bucketsOf =
                step -> dataset.schema().isTimeless()
                        ? Set.of(TimeRange.ALWAYS)
                        : rule.bucketsOf(checked(step, tiling), tiling);
        return switch (dataset.schema().geometry()) {
            case RectilinearGrid grid ->
                new GridCutter(new GridTrixelMapper(grid, rule, tiling.level()), bucketsOf, budget, staging);
            case Geometry.CurvilinearGrid _ -> new GridCutter(points::select, bucketsOf, budget, staging);
            case Geometry.Swath _ -> new SwathCutter(points, tiling, budget, staging);
        };
    }
}
