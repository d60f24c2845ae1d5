package org.trixel.compute.plain;

import com.google.common.base.Suppliers;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.eval.ExpressionProgram;
import org.trixel.compute.match.PartnerReader;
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
import org.trixel.job.expression.Expression;
import org.trixel.job.group.ValueAxis;
import org.trixel.job.group.ValueGroups;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.Patch;

/**
 * The general path: scans any job on any geometry, without short cuts. For each step of each patch it lists the cells
 * in the chunk, and finds their partners. Then, for each visit, it evaluates {@code where} for them all, and adds the
 * values of those that pass to their groups.
 *
 * <p>It runs the jobs and patches that {@code GridScanner} and {@code PointScanner} do not support, and tests use it as
 * the oracle for both.
 */
public final class PlainScanner implements TileScanner {
    private static final long INFINITY_BITS = Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);

    private final Job job;
    private final ScanState state;
    private final PatchPruner patchPruner;
    private final PeriodFinder periods;
    private final GroupRouter router;
    private final @Nullable ExpressionProgram where;
    private final ExpressionProgram arguments;
    private final List<GroupRouter.Inflow> inflows;

    /** The formulas of the groups by value, if cells of one step may differ in them. */
    private final @Nullable ExpressionProgram keys;

    private final VisitCursor visit;
    private final CellInputs inputs;
    private final List<Function<TileInput, Function<Patch, PartnerReader>>> joins;
    private final int[] keptCells = new int[Patch.MAX_CELLS];
    private final int[] categories = new int[Patch.MAX_CELLS];

    /** What is the same at every step of a patch. */
    private record Prepared(int[] cells, LocalGroups localGroups) {}

    public PlainScanner(Job job, ScanState state) {
        this.job = job;
        this.state = state;
        patchPruner = new PatchPruner(state.chunk());
        periods = new PeriodFinder(state.chunk());
        router = new GroupRouter(state);
        where = job.where()
                .map(condition -> ExpressionProgram.withPositionalInputs(List.of(condition)))
                .orElse(null);
        arguments =
                ExpressionProgram.withPositionalInputs(GroupRouter.argumentsOf(state.targets(), state.pairTargets()));
        inflows = GroupRouter.inflowsOf(state.targets(), state.pairTargets(), arguments);
        visit = new VisitCursor(job, state.chunk());
        inputs = new CellInputs(job, visit);
        List<Expression> formulas = job.grouping().by().keys();
        keys = inputs.areSameForAllCells(formulas) ? null : ExpressionProgram.withPositionalInputs(formulas);
        joins = job.joins().stream()
                .map(join -> JoinMatchers.readersOf(job, join))
                .toList();
    }

    @Override
    public void scan(TileInput tile) {
        Supplier<List<Function<Patch, PartnerReader>>> matchers = Suppliers.memoize(
                () -> joins.stream().map(join -> join.apply(tile)).toList());
        for (Patch patch : patchPruner.patchesOf(tile)) {
            YieldPoint.offer();
            CellCentres centres = CellCentres.of(patch);
            PatchGrouping placement = PatchGrouping.of(state.chunk(), centres, patch);
            if (placement.cells().length > 0) {
                inputs.enter(
                        patch,
                        centres,
                        matchers.get().stream()
                                .map(matcher -> matcher.apply(patch))
                                .toList());
                scan(patch, new Prepared(placement.cells(), placement.localGroups()));
            }
        }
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
        for (int number = 0; number < visit.visits(); number++) {
            int category = !visit.moveToVisit(number) ? ValueAxis.NONE : keys == null ? visit.category() : 0;
            if (category != ValueAxis.NONE) {
                YieldPoint.offer();
                router.enter(prepared.localGroups(), period, category);
                add(categorise(keep(cells)));
            }
        }
    }

    private void add(int kept) {
        if (kept == 0) {
            return;
        }
        inputs.evaluate(arguments, keptCells, kept);
        if (keys == null) {
            router.add(keptCells, kept, inflows);
        } else {
            router.addByCategory(keptCells, categories, kept, inflows);
        }
    }

    private int keep(int[] cells) {
        if (where == null) {
            System.arraycopy(cells, 0, keptCells, 0, cells.length);
            return cells.length;
        }
        inputs.evaluate(where, cells, cells.length);
        double[] condition = where.output(0);
        int kept = 0;
        for (int place = 0; place < cells.length; place++) {
            keptCells[kept] = cells[place];
            kept += oneIfTrue(condition[place]);
        }
        return kept;
    }

    /** Finds the categories of the kept cells, if those may differ, and keeps only the cells in the chunk's. */
    private int categorise(int count) {
        if (keys == null || count == 0) {
            return count;
        }
        inputs.evaluate(keys, keptCells, count);
        Arrays.fill(categories, 0, count, 0);
        List<ValueAxis> axes = job.grouping().by().axes();
        for (int number = 0; number < axes.size(); number++) {
            ValueAxis axis = axes.get(number);
            double[] values = keys.output(number);
            for (int place = 0; place < count; place++) {
                categories[place] = ValueGroups.advance(categories[place], axis, values[place]);
            }
        }
        int kept = 0;
        for (int place = 0; place < count; place++) {
            keptCells[kept] = keptCells[place];
            categories[kept] = categories[place];
            kept += state.chunk().holdsCategory(categories[place]) ? 1 : 0;
        }
        return kept;
    }

    /** Neither zero nor missing. Without a branch, which noisy values would make a poor guess. */
    private static int oneIfTrue(double condition) {
        long magnitude = Double.doubleToRawLongBits(condition) & Long.MAX_VALUE;
        return (int) ((-magnitude & (magnitude - INFINITY_BITS - 1)) >>> 63);
    }
}
