package org.trixel.compute.plain;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.trixel.compute.eval.BoundsFilter;
import org.trixel.compute.eval.ExpressionProgram;
import org.trixel.compute.scan.CellCentres;
import org.trixel.compute.scan.GroupRouter;
import org.trixel.compute.scan.LocalGroups;
import org.trixel.compute.scan.PatchGrouping;
import org.trixel.compute.scan.PatchPruner;
import org.trixel.compute.scan.PeriodFinder;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.scan.TileScanner;
import org.trixel.compute.scan.VisitCursor;
import org.trixel.compute.task.TileInput;
import org.trixel.job.Job;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.Patch;

/**
 * The general path: scans any job that does not regrid, without short cuts. For each step of each patch it lists the cells
 * in the chunk, and finds their partners. Then, for each visit, it evaluates {@code where} for them all, and adds the
 * values of those that pass to their groups.
 *
 * <p>It runs the jobs and patches that {@code GridScanner} and {@code PointScanner} do not support, and tests use it as
 * the oracle for both.
 */
public final class PlainScanner implements TileScanner, StepScanner {

    private final Job job;
    private final ScanState state;
    private final PatchPruner patchPruner;
    private final BoundsFilter bounds;
    private final PeriodFinder periods;
    private final GroupRouter router;

    private final ExpressionProgram arguments;
    private final List<GroupRouter.Inflow> inflows;

    private final CellInputs inputs;
    private final CellFilter filter;

    /** The cells of the patch in hand that lie in the chunk. */
    private int[] inChunk = {};

    private boolean isRuledOut;

    @SuppressWarnings("NullAway.Init") // Set by enter().
    private LocalGroups localGroups;

    public PlainScanner(Job job, ScanState state) {
        this.job = job;
        this.state = state;
        patchPruner = new PatchPruner(state.chunk());
        bounds = BoundsFilter.ofDriver(job);
        periods = new PeriodFinder(state.chunk());
        router = new GroupRouter(state);

        arguments =
                ExpressionProgram.withPositionalInputs(GroupRouter.argumentsOf(state.targets(), state.pairTargets()));
        inflows = GroupRouter.inflowsOf(state.targets(), state.pairTargets(), arguments);
        VisitCursor visit = new VisitCursor(job, state.chunk());
        inputs = new CellInputs(job, visit);
        filter = new CellFilter(job, state.chunk(), visit, inputs);
    }

    @Override
    public void scan(TileInput tile) {
        inputs.enter(tile);
        for (Patch patch : patchPruner.patchesOf(tile)) {
            if (enter(patch).length > 0) {
                scan(patch);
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
        YieldPoint.offer();
        CellCentres centres = CellCentres.of(patch);
        PatchGrouping placement = PatchGrouping.of(state.chunk(), centres, patch);
        inChunk = placement.cells();
        if (inChunk.length > 0) {
            inputs.enter(patch, () -> centres);
            isRuledOut = bounds.rulesOut(patch);
            localGroups = placement.localGroups();
            state.cellCounts().addOccupied(localGroups.groups());
        }
        return inChunk;
    }

    private void scan(Patch patch) {
        if (job.driver().schema().geometry() instanceof Geometry.Swath) {
            scanSwath(patch);
            return;
        }
        for (int step = 0; step < patch.stepCount(); step++) {
            int period = periods.periodOf(patch, step);
            if (period != PeriodFinder.OUTSIDE) {
                YieldPoint.offer();
                scan(step, period, inChunk);
            }
        }
    }

    private void scanSwath(Patch swath) {
        int only = periods.periodOfAll(swath.times());
        if (only != PeriodFinder.OUTSIDE) {
            scan(0, only, inChunk);
            return;
        }
        byPeriod(swath, inChunk)
                .forEach((period, cells) -> scan(0, period, cells.build().toArray()));
    }

    private Map<Integer, IntStream.Builder> byPeriod(Patch swath, int[] cells) {
        Map<Integer, IntStream.Builder> lists = new HashMap<>();
        for (int cell : cells) {
            int period = periods.periodOf(swath.time(0, cell));
            if (period != PeriodFinder.OUTSIDE) {
                lists.computeIfAbsent(period, _ -> IntStream.builder()).add(cell);
            }
        }
        return lists;
    }

    private void scan(int step, int period, int[] cells) {
        inputs.moveTo(step, cells, state.cellCounts());
        collect(period, cells);
    }

    @Override
    public void moveTo(int step) {
        inputs.moveTo(step, inChunk, state.cellCounts());
    }

    @Override
    public void collect(int period) {
        collect(period, inChunk);
    }

    private void collect(int period, int[] cells) {
        if (isRuledOut) {
            return;
        }
        filter.forEachVisit(cells, kept -> {
            inputs.evaluate(arguments, kept.cells(), kept.count());
            kept.addTo(router, localGroups, period, inflows);
        });
    }
}
