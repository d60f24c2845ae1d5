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
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.TimeRange;

/**
 * Partitions the cells of one ingest by tile, and encodes them as {@link Batch}es of pieces, with the dataset's
 * {@link Dataset#ingestHalo}. This is the first step of an ingest; {@code IngestPipeline} runs it on the coordinator,
 * and replicates each batch. Every cell is owned by exactly one piece, and no piece reaches 16 MiB.
 *
 * <p>Not thread-safe, though it works on several cores. Batches are handed over on the calling thread. A source is read
 * by one thread at a time. Once a call has thrown, the ingest must be abandoned.
 */
public final class PieceCutter {
    private final Dataset dataset;
    private final UnitList units;
    private final BatchBuilder batches;
    private final UnitCutter unitCutter;
    private long cells;
    private long dropped;

    /**
     * @param budgetBytes about the most that a batch holds. The cutter needs up to twice that much memory, and
     *     one band of one layer as it is read. The larger it is, the more steps a patch can have.
     */
    public PieceCutter(Dataset dataset, Tiling tiling, long budgetBytes, Consumer<Batch> sink) {
        this(dataset, tiling, budgetBytes, CutterLimits.NONE, sink);
    }

    public PieceCutter(
            Dataset dataset, Tiling tiling, long budgetBytes, CutterLimits cutterLimits, Consumer<Batch> sink) {
        this.dataset = dataset;
        this.units = new UnitList(dataset.schema());
        this.batches = new BatchBuilder(budgetBytes, dataset.schema().isTimeless(), sink);
        HaloCost cost = new HaloCost(dataset.schema(), dataset.ingestHalo(), tiling);
        cost.checkPiecesOfAStep();
        this.unitCutter = newUnitCutter(
                tiling,
                new CutBudget(budgetBytes, dataset.schema().layerCount(), (int) cost.encodedCopies(), cutterLimits));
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
        unitCutter.finish();
        batches.flush();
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
            case RectilinearGrid grid -> {
                GridTrixelMapper map = new GridTrixelMapper(grid, rule, tiling.level());
                int bandRows = budget.gridBandRows(grid.columns());
                yield new GridCutter(
                        (_, part, charge) -> map.select(part, charge), bandRows, bucketsOf, budget, batches);
            }
            case Geometry.CurvilinearGrid grid ->
                new GridCutter(points::select, budget.pointBandRows(grid.columns()), bucketsOf, budget, batches);
            case Geometry.Swath _ -> new SwathCutter(points, tiling, budget, batches);
        };
    }
}
