package org.trixel.compute.plain;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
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
public final class PlainScanner implements TileScanner {

    private final Job job;
    private final ScanState state;
    private final PatchPruner patchPruner;
    private final PeriodFinder periods;
    private final GroupRouter router;

    private final ExpressionProgram arguments;
    private final List<GroupRouter.Inflow> inflows;

    private final CellInputs inputs;
    private final CellFilter filter;

    /** What is the same at every step of a patch. */
    private record Prepared(int[] cells, LocalGroups localGroups) {}

    public PlainScanner(Job job, ScanState state) {
        this.job = job;
        this.state = state;
        patchPruner = new PatchPruner(state.chunk());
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
            YieldPoint.offer();
            CellCentres centres = CellCentres.of(patch);
            PatchGrouping placement = PatchGrouping.of(state.chunk(), centres, patch);
            if (placement.cells().length > 0) {
                inputs.enter(patch, () -> centres);
                scan(patch, new Prepared(placement.cells(), placement.localGroups()));
            }
        }
        inputs.leaveTile();
    }

    private void scan(Patch patch, Prepared prepared) {
        state.cellCounts().addOccupied(prepared.localGroups().groups());
        int[] cells = prepared.cells();
        if (job.driver().schema().geometry() instanceof Geometry.Swath) {
            scanSwath(patch, prepared);
            return;
        }
        for (int step = 0; step < patch.stepCount(); step++) {
            int period = periods.periodOf(patch, step);
            if (period != PeriodFinder.OUTSIDE) {
                YieldPoint.offer();
                scan(prepared, step, period, cells);
            }
        }
    }

    private void scanSwath(Patch swath, Prepared prepared) {
        int only = periods.periodOfAll(swath.times());
        if (only != PeriodFinder.OUTSIDE) {
            scan(prepared, 0, only, prepared.cells());
            return;
        }
        byPeriod(swath, prepared.cells())
                .forEach((period, cells) ->
                        scan(prepared, 0, period, cells.build().toArray()));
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

    private void scan(Prepared prepared, int step, int period, int[] cells) {
        inputs.moveTo(step, cells, state.cellCounts());
        filter.forEachVisit(cells, kept -> {
            inputs.evaluate(arguments, kept.cells(), kept.count());
            kept.addTo(router, prepared.localGroups(), period, inflows);
        });
    }
}
