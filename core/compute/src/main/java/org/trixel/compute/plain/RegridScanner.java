package org.trixel.compute.plain;

import com.google.common.base.Suppliers;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.trixel.compute.cell.PatchFootprint;
import org.trixel.compute.eval.ExpressionProgram;
import org.trixel.compute.scan.CellCentres;
import org.trixel.compute.scan.GroupRouter;
import org.trixel.compute.scan.PatchPruner;
import org.trixel.compute.scan.PeriodFinder;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.scan.TileScanner;
import org.trixel.compute.scan.VisitCursor;
import org.trixel.compute.state.CellCounts;
import org.trixel.compute.task.RecentValues;
import org.trixel.compute.task.TileInput;
import org.trixel.job.Job;
import org.trixel.job.group.Regridding;
import org.trixel.job.group.ValueAxis;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Patch;

/**
 * The general path for a job with {@code regrid}. It joins and filters cells as {@link PlainScanner} does. It then
 * evaluates the aggregates' arguments once for each of a kept cell's {@link Memberships}, since they may use its weight.
 */
public final class RegridScanner implements TileScanner, StepScanner {
    private static final long MEMBERSHIP_BYTES = 2 << 20;
    private static final int[] EVERY_ENTRY =
            IntStream.range(0, ExpressionProgram.LENGTH).toArray();

    private final ScanState state;
    private final Regridding regridding;
    private final PatchPruner patchPruner;
    private final PeriodFinder periods;
    private final GroupRouter router;
    private final ExpressionProgram arguments;
    private final List<GroupRouter.Inflow> inflows;
    private final CellInputs inputs;
    private final CellFilter filter;
    private final CellCounts ofOtherChunks;
    private final RecentValues<PatchFootprint, Memberships> known =
            new RecentValues<>(MEMBERSHIP_BYTES, (_, each) -> each.bytesHeld());

    private final int[] categoryOfCell = new int[Patch.MAX_CELLS];
    private final int[] entries = new int[ExpressionProgram.LENGTH];
    private final int[] cells = new int[ExpressionProgram.LENGTH];
    private final int[] categories = new int[ExpressionProgram.LENGTH];
    private final double[] weights = new double[ExpressionProgram.LENGTH];

    @SuppressWarnings("NullAway.Init") // Set by enter().
    private Memberships memberships;

    public RegridScanner(Job job, ScanState state, Regridding regridding) {
        this.state = state;
        this.regridding = regridding;
        patchPruner = new PatchPruner(state.chunk());
        periods = new PeriodFinder(state.chunk());
        router = new GroupRouter(state);
        arguments =
                ExpressionProgram.withPositionalInputs(GroupRouter.argumentsOf(state.targets(), state.pairTargets()));
        inflows = GroupRouter.inflowsOf(state.targets(), state.pairTargets(), arguments);
        VisitCursor visit = new VisitCursor(job, state.chunk());
        inputs = new CellInputs(job, visit);
        filter = new CellFilter(job, state.chunk(), visit, inputs);
        ofOtherChunks = new CellCounts(job);
    }

    @Override
    public void scan(TileInput tile) {
        inputs.enter(tile);
        for (Patch patch : patchPruner.patchesOf(tile)) {
            boolean hasCells = enter(patch).length > 0;
            for (int step = 0; hasCells && step < patch.stepCount(); step++) {
                int period = periods.periodOf(patch, step);
                if (period != PeriodFinder.OUTSIDE) {
                    moveTo(step);
                    collect(period);
                }
            }
        }
        inputs.leaveTile();
    }

    @Override
    public CellInputs inputs() {
        return inputs;
    }

    @Override
    public int[] enter(Patch patch) {
        GridPatch grid = (GridPatch) patch;
        memberships = known.get(new PatchFootprint(grid), _ -> new Memberships(state.chunk(), regridding, grid));
        if (memberships.cells().length > 0) {
            inputs.enter(patch, Suppliers.memoize(() -> CellCentres.of(patch)));
        }
        return memberships.cells();
    }

    @Override
    public void moveTo(int step) {
        if (memberships.counted().length > 0) {
            inputs.moveTo(step, memberships.counted(), state.cellCounts());
        }
        if (memberships.counted().length < memberships.cells().length) {
            inputs.moveTo(step, memberships.cells(), ofOtherChunks);
        }
    }

    @Override
    public void collect(int period) {
        filter.forEachVisit(memberships.cells(), kept -> add(kept, period));
    }

    private void add(CellFilter.Kept kept, int period) {
        if (kept.count() == memberships.cells().length && kept.categories() == null) {
            for (Memberships.Batch batch : memberships.batches()) {
                inputs.evaluateMembers(arguments, batch.cells(), batch.weights(), batch.cells().length);
                new CellFilter.Kept(EVERY_ENTRY, batch.cells().length, kept.category(), null)
                        .addTo(router, batch.groups(), period, inflows);
            }
            return;
        }
        Arrays.fill(categoryOfCell, ValueAxis.NONE);
        for (int i = 0; i < kept.count(); i++) {
            categoryOfCell[kept.cells()[i]] = kept.categories() == null ? kept.category() : kept.categories()[i];
        }
        memberships.batches().forEach(batch -> addKept(batch, period));
    }

    private void addKept(Memberships.Batch batch, int period) {
        int count = 0;
        for (int entry = 0; entry < batch.cells().length; entry++) {
            entries[count] = entry;
            cells[count] = batch.cells()[entry];
            weights[count] = batch.weights()[entry];
            categories[count] = categoryOfCell[cells[count]];
            count += categories[count] == ValueAxis.NONE ? 0 : 1;
        }
        if (count > 0) {
            inputs.evaluateMembers(arguments, cells, weights, count);
            new CellFilter.Kept(entries, count, 0, categories).addTo(router, batch.groups(), period, inflows);
        }
    }
}
