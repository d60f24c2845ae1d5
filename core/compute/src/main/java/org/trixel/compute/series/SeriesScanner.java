package org.trixel.compute.series;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.cell.PatchFootprint;
import org.trixel.compute.eval.ExpressionProgram;
import org.trixel.compute.grid.GridScanner;
import org.trixel.compute.scan.GroupRouter;
import org.trixel.compute.scan.PatchPruner;
import org.trixel.compute.scan.PeriodFinder;
import org.trixel.compute.scan.PositionalValues;
import org.trixel.compute.scan.RunningSteps;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.scan.TileScanner;
import org.trixel.compute.scan.VisitCursor;
import org.trixel.compute.state.Moments;
import org.trixel.compute.state.StatePlan;
import org.trixel.compute.task.TileInput;
import org.trixel.job.Job;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.RunningValue;
import org.trixel.job.group.GridCells;
import org.trixel.job.group.MergedLattice;
import org.trixel.job.group.Regridding;
import org.trixel.job.group.SpaceGroups;
import org.trixel.job.group.SwathCells;
import org.trixel.job.group.ValueAxis;
import org.trixel.job.join.Match;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Patch;

/**
 * The fast path for a rectilinear driver whose groups get few values from each tile. It decodes whole steps, evaluates
 * every formula for all their cells, and adds the values to the totals of a {@link PatchSeries}. Those last from tile to
 * tile of a trixel, so a group is looked up only once for each period. Tests compare it with the general path.
 */
public final class SeriesScanner implements TileScanner {
    /** Each is an array for a whole patch, however few of its cells the job's region holds. */
    private static final int MAX_RUNNING_COLUMNS = 128;

    private final Job job;
    private final ScanState state;
    private final PatchPruner patchPruner;
    private final PeriodFinder periods;
    private final VisitCursor visit;
    private final SeriesInputs inputs;
    private final GroupMatrices matrices;
    private final ExpressionProgram arguments;
    private final ExpressionProgram starts;
    private final ExpressionProgram nexts;
    private final RunningPatches running;
    private final Supplier<SlotPairs.Scratch> scratch = Suppliers.memoize(SlotPairs.Scratch::new);
    private final PositionalValues.Programs positionalPrograms = new PositionalValues.Programs();
    private final Map<PatchFootprint, PatchSeries> open = new LinkedHashMap<>();
    private final long bytesPerSlot;
    private final long bytesPerCell;
    private long bytesOpen;
    private long bytesCharged = GridScanner.LAYOUT_BYTES;
    private @Nullable Trixel trixel;

    /** It depends on the job alone, since all its scans must read each other's running values. */
    public static boolean canScan(Job job) {
        return job.driver().schema().geometry() instanceof RectilinearGrid
                && job.joins().stream().allMatch(join -> join.match() instanceof Match.Cell)
                && job.formulas().runningColumns() <= MAX_RUNNING_COLUMNS
                && !job.formulas().readsCellCoordinates()
                && VisitCursor.decidesLayersAndCategories(job)
                && (suitsMoments(job) || suitsPairs(job));
    }

    private static boolean suitsMoments(Job job) {
        return new StatePlan(job.aggregates())
                        .onlyMoments()
                        .filter(parts -> parts.values().stream().allMatch(SlotTotals.SUPPORTED_PARTS::containsAll))
                        .isPresent()
                && suitsGroups(job);
    }

    /**
     * {@link GridScanner} is quicker if a filter keeps under a third of the cells. With running values, release 0.3 takes a
     * scanner whose carries this one cannot read.
     */
    private static boolean suitsPairs(Job job) {
        return job.where().isEmpty()
                && !job.hasRunningValues()
                && (job.spaceGroups() instanceof GridCells || job.spaceGroups() instanceof MergedLattice)
                && new StatePlan(job.aggregates()).hasPairMomentsAndOnly(SlotTotals.SUPPORTED_PARTS);
    }

    /** Unless it must gather a stage's values, {@link GridScanner} is quicker where a node has few tiles of each trixel. */
    private static boolean suitsGroups(Job job) {
        return switch (job.spaceGroups()) {
            case Regridding _ -> true;
            case GridCells _ -> job.hasRunningValues() || (job.where().isEmpty() && joinsOnlyStages(job));
            case SpaceGroups.Whole _, SpaceGroups.Degrees _, MergedLattice _ -> job.hasRunningValues();
            case SpaceGroups.CurvilinearCells _, SwathCells _, SpaceGroups.Regions _, SpaceGroups.Trixels _ -> false;
        };
    }

    private static boolean joinsOnlyStages(Job job) {
        return !job.joins().isEmpty()
                && job.joins().stream()
                        .allMatch(join -> job.stageOf(join.dataset()).isPresent());
    }

    public SeriesScanner(Job job, ScanState state) {
        this.job = job;
        this.state = state;
        patchPruner = new PatchPruner(state.chunk());
        periods = new PeriodFinder(state.chunk());
        visit = new VisitCursor(job, state.chunk());
        inputs = new SeriesInputs(job, visit);
        matrices = new GroupMatrices(
                job, state.chunk(), (RectilinearGrid) job.driver().schema().geometry());
        arguments = ExpressionProgram.withPositionalInputs(Lists.transform(
                GroupRouter.argumentsOf(state.targets(), state.pairTargets()), each -> filtered(job, each)));
        starts = ExpressionProgram.withPositionalInputs(
                Lists.transform(job.formulas().running(), RunningValue::start));
        nexts = ExpressionProgram.withPositionalInputs(
                Lists.transform(job.formulas().running(), RunningValue::next));
        running = new RunningPatches(state.carries(), job.formulas().runningColumns());
        bytesPerSlot = Integer.BYTES
                + (long) SlotPairs.BYTES_PER_SLOT * state.pairTargets().size()
                + state.targets().stream()
                        .mapToLong(target -> SlotTotals.bytesPerSlot((Moments) target.state()))
                        .sum();
        bytesPerCell = (long) Double.BYTES
                * (arguments.inputs().size()
                        + starts.inputs().size()
                        + nexts.inputs().size());
        state.beforeEachDrain(this::closeAll);
    }

    /** Every aggregate skips a missing value as it skips a cell that fails {@code where}. */
    private static Expression filtered(Job job, Expression argument) {
        return job.where()
                .<Expression>map(where -> new Expression.If(where, argument, new Expression.Constant(Double.NaN)))
                .orElse(argument);
    }

    @Override
    public void scan(TileInput tile) {
        List<Patch> patches = patchPruner.patchesOf(tile);
        if (patches.isEmpty()) {
            return;
        }
        if (!tile.tile().trixel().equals(trixel)) {
            closeAll();
            trixel = tile.tile().trixel();
        }
        inputs.enter(tile);
        if (job.hasRunningValues()) {
            run(tile.tile().trixel(), new RunningSteps(patches, periods));
        } else {
            patches.forEach(patch -> scan((GridPatch) patch));
        }
        inputs.leaveTile();
    }

    private void scan(GridPatch patch) {
        PatchSeries series = seriesOf(patch);
        if (series == null) {
            return;
        }
        int[] periodOfStep = count(series, patch, 0, patch.stepCount());
        for (int number = 0; number < visit.visits(); number++) {
            for (int step = visit.moveToVisit(number) ? 0 : patch.stepCount(); step < patch.stepCount(); step++) {
                if (periodOfStep[step] != PeriodFinder.OUTSIDE) {
                    inputs.moveTo(series, patch, step);
                    collect(series, periodOfStep[step]);
                }
            }
        }
    }

    private void run(Trixel place, RunningSteps steps) {
        if (!steps.isEmpty()) {
            int periodBefore = running.enter(place);
            steps.runs().forEach(run -> run(run, steps, periodBefore));
            running.leave(place, steps.lastPeriod());
        }
    }

    private void run(RunningSteps.Run run, RunningSteps steps, int periodBefore) {
        GridPatch patch = (GridPatch) run.patch();
        PatchSeries series = seriesOf(patch);
        if (series == null) {
            return;
        }
        int[] periodOfStep = count(series, patch, run.first(), run.end());
        double[][] columns = running.valuesOf(
                new PatchFootprint(patch),
                series.matrix.inChunk(),
                steps.restartsAt(patch.time(run.first(), 0), periodBefore));
        double[][] values = new double[job.formulas().running().size()][];
        inputs.readRunningValuesFrom(values);
        for (int number = 0; number < visit.visits(); number++) {
            System.arraycopy(columns, number * values.length, values, 0, values.length);
            for (int step = visit.moveToVisit(number) ? run.first() : run.end(); step < run.end(); step++) {
                inputs.moveTo(series, patch, step);
                if (steps.restartsAt(patch.time(step, 0), periodBefore)) {
                    assign(starts, values);
                }
                assign(nexts, values);
                if (periodOfStep[step] != PeriodFinder.OUTSIDE) {
                    collect(series, periodOfStep[step]);
                }
            }
        }
    }

    private void assign(ExpressionProgram program, double[][] values) {
        inputs.evaluateByCell(program);
        for (int index = 0; index < values.length; index++) {
            System.arraycopy(program.output(index), 0, values[index], 0, values[index].length);
        }
    }

    /** Counts the cells of some steps as scanned, and returns the period of each by its number. */
    private int[] count(PatchSeries series, GridPatch patch, int first, int end) {
        int[] periodOfStep = new int[end];
        for (int step = first; step < end; step++) {
            periodOfStep[step] = periods.periodOf(patch, step);
            if (periodOfStep[step] != PeriodFinder.OUTSIDE) {
                inputs.moveTo(series, patch, step);
                inputs.count(state.cellCounts());
            }
        }
        return periodOfStep;
    }

    private void collect(PatchSeries series, int period) {
        int category = visit.category();
        if (category == ValueAxis.NONE) {
            return;
        }
        series.enter(period, category);
        for (Slices slices : series.matrix.slices()) {
            YieldPoint.offer();
            inputs.evaluateByEntry(arguments, slices);
            int output = 0;
            for (SlotTotals totals : series.totals) {
                totals.add(arguments.output(output++), slices);
            }
            for (SlotPairs pairs : series.pairs) {
                pairs.add(arguments.output(output), arguments.output(output + 1), slices, scratch.get());
                output += 2;
            }
        }
    }

    /** Null if none of the patch's cells is the chunk's. */
    private @Nullable PatchSeries seriesOf(GridPatch patch) {
        YieldPoint.offer();
        PatchFootprint footprint = new PatchFootprint(patch);
        PatchSeries series = open.get(footprint);
        if (series != null) {
            return series;
        }
        GroupMatrix matrix = matrices.of(footprint);
        if (matrix.slices().isEmpty()) {
            return null;
        }
        makeRoom(matrix.bytesHeld()
                + bytesPerSlot * matrix.groups().length
                + bytesPerCell * patch.cellCount()
                + PartnerSeries.BYTES * job.joins().size());
        series = new PatchSeries(job, state, footprint, matrix, positionalPrograms);
        open.put(footprint, series);
        return series;
    }

    private void makeRoom(long bytes) {
        if (bytesOpen + bytes > GridScanner.LAYOUT_BYTES) {
            closeAll();
        }
        if (bytes > bytesCharged) {
            MemoryAccount.current().add(MemoryUse.FORMULAS, bytes - bytesCharged);
            bytesCharged = bytes;
        }
        bytesOpen += bytes;
    }

    private void closeAll() {
        open.values().forEach(PatchSeries::flush);
        open.clear();
        bytesOpen = 0;
    }
}
