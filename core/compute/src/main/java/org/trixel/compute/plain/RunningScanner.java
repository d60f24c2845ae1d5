package org.trixel.compute.plain;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;
import org.trixel.compute.eval.ExpressionProgram;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.compute.scan.PatchPruner;
import org.trixel.compute.scan.PeriodFinder;
import org.trixel.compute.scan.RunningSteps;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.scan.TileScanner;
import org.trixel.compute.scan.VisitCursor;
import org.trixel.compute.state.CellCounts;
import org.trixel.compute.state.RunningTable;
import org.trixel.compute.task.TileInput;
import org.trixel.job.Job;
import org.trixel.job.expression.RunningValue;
import org.trixel.job.group.Regridding;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Patch;
import org.trixel.piece.PointPatch;

/**
 * The general path for a job with running values. It puts a tile's steps in order of time, and advances the values in the
 * {@link RunningTable} at each. Then it lets a {@link StepScanner} filter and aggregate the step, if that is the chunk's
 * own, and not one that only leads up to it.
 */
public final class RunningScanner implements TileScanner {
    private final RunningTable table;
    private final PatchPruner patchPruner;
    private final PeriodFinder periods;
    private final StepScanner steps;
    private final CellInputs inputs;
    private final VisitCursor visit;
    private final int valueCount;
    private final ExpressionProgram starts;
    private final ExpressionProgram nexts;
    private final CellCounts ofOtherChunks;
    private final int[] rowOfCell = new int[Patch.MAX_CELLS];

    public RunningScanner(Job job, ScanState state) {
        List<RunningValue> values = job.formulas().running();
        table = new RunningTable(state.carries(), job.formulas().runningColumns());
        patchPruner = new PatchPruner(state.chunk());
        periods = new PeriodFinder(state.chunk());
        steps = job.spaceGroups() instanceof Regridding regridding
                ? new RegridScanner(job, state, regridding)
                : new PlainScanner(job, state);
        inputs = steps.inputs();
        visit = inputs.visit();
        valueCount = values.size();
        starts = ExpressionProgram.withPositionalInputs(Lists.transform(values, RunningValue::start));
        nexts = ExpressionProgram.withPositionalInputs(Lists.transform(values, RunningValue::next));
        ofOtherChunks = new CellCounts(job);
        inputs.readRunningValuesFrom(this::read);
    }

    @Override
    public void scan(TileInput tile) {
        RunningSteps order = new RunningSteps(patchPruner.patchesOf(tile), periods);
        if (order.isEmpty()) {
            return;
        }
        int periodBefore = table.enter(tile.tile().trixel());
        inputs.enter(tile);
        order.runs().forEach(run -> scan(run, stamp -> order.restartsAt(stamp, periodBefore)));
        inputs.leaveTile();
        table.leave(tile.tile().trixel(), order.lastPeriod());
    }

    private void scan(RunningSteps.Run run, LongPredicate restartsAt) {
        Patch patch = run.patch();
        int[] cells = steps.enter(patch);
        if (cells.length == 0) {
            return;
        }
        findRows(patch, cells, restartsAt.test(patch.time(run.first(), 0)));
        for (int step = run.first(); step < run.end(); step++) {
            int period = periods.periodOf(patch, step);
            if (period == PeriodFinder.OUTSIDE) {
                inputs.moveTo(step, cells, ofOtherChunks);
            } else {
                steps.moveTo(step);
            }
            advance(cells, restartsAt.test(patch.time(step, 0)));
            if (period != PeriodFinder.OUTSIDE) {
                steps.collect(period);
            }
        }
    }

    /** A position is known by its place in the grid, since cells of a curvilinear one may share a centre. */
    private void findRows(Patch patch, int[] cells, boolean isStarting) {
        IntToLongFunction positions = switch (patch) {
            case PointPatch points -> points::indexInFile;
            case GridPatch grid -> {
                int[] places = new int[RowBitmaps.LIST_LENGTH];
                RowBitmaps.listPlaces(grid.rowMasks(), places, 0);
                yield cell -> (long) (grid.firstRow() + places[cell] / GridPatch.COLUMNS) << Integer.SIZE
                        | grid.firstColumn() + places[cell] % GridPatch.COLUMNS;
            }
        };
        for (int cell : cells) {
            rowOfCell[cell] = table.rowOf(positions.applyAsLong(cell), isStarting);
        }
    }

    private void advance(int[] cells, boolean restarts) {
        for (int number = 0; number < visit.visits(); number++) {
            if (visit.moveToVisit(number)) {
                YieldPoint.offer();
                if (restarts) {
                    assign(starts, cells);
                }
                assign(nexts, cells);
            }
        }
    }

    private void assign(ExpressionProgram program, int[] cells) {
        inputs.evaluate(program, cells, cells.length);
        for (int index = 0; index < valueCount; index++) {
            double[] values = program.output(index);
            int column = columnOf(index);
            for (int i = 0; i < cells.length; i++) {
                table.set(rowOfCell[cells[i]], column, values[i]);
            }
        }
    }

    private void read(int index, int[] cells, int count, double[] values) {
        int column = columnOf(index);
        for (int i = 0; i < count; i++) {
            values[i] = table.get(rowOfCell[cells[i]], column);
        }
    }

    private int columnOf(int index) {
        return visit.visitNumber() * valueCount + index;
    }
}
