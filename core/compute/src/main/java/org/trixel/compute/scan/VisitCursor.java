package org.trixel.compute.scan;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.state.LongIndex;
import org.trixel.job.Job;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.LayerSelection;
import org.trixel.job.expression.Loops;
import org.trixel.job.expression.TimeField;
import org.trixel.job.group.Chunk;
import org.trixel.job.group.ValueAxis;
import org.trixel.job.group.ValueGroups;
import org.trixel.model.time.Calendar;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.Patch;

/**
 * Where a scan stands in time and in the job's loops. It evaluates what is {@link Expression#isUniform uniform}: the
 * same for all cells with that time, at that visit. Not thread-safe.
 */
public final class VisitCursor {
    private final Loops loops;
    private final List<LayerSelection> selections;
    private final Calendar calendar;
    private final Chunk chunk;
    private final ValueGroups by;
    private final boolean hasCategoryForAllTimes;
    private final ToDoubleFunction<Expression.Input> inputs = this::inputAt;
    private @Nullable Patch patch;
    private int step;
    private int cell;
    private int visit;

    public VisitCursor(Job job, Chunk chunk) {
        this.chunk = chunk;
        loops = job.formulas().loops();
        selections = job.formulas().selections();
        calendar = job.driver().schema().calendar();
        by = chunk.grouping().by();
        hasCategoryForAllTimes = by.areUniform() && by.keys().stream().noneMatch(VisitCursor::readsTime);
    }

    /** Whether all cells of a grid's step have the same, at any one visit. */
    public static boolean decidesLayersAndCategories(Job job) {
        return job.grouping().by().areUniform()
                && job.formulas().selections().stream()
                        .flatMap(selection -> selection.coordinates().stream())
                        .allMatch(Expression::isUniform);
    }

    public static boolean readsTime(Expression expression) {
        return expression.contains(Expression.OfTime.class::isInstance);
    }

    /** For each cell. */
    public int visits() {
        return loops.visits();
    }

    /** Moves to a visit, and returns false if that is sure to fall in none of the chunk's categories, at any time. */
    public boolean moveToVisit(int number) {
        visit = number;
        return !hasCategoryForAllTimes || category() != ValueAxis.NONE;
    }

    public int visitNumber() {
        return visit;
    }

    public void moveToTimeOf(Patch patch, int step, int cell) {
        this.patch = patch;
        this.step = step;
        this.cell = cell;
    }

    /** Moves to each visit that may be the chunk's, at each step of some patches of a grid that the chunk reads. */
    public void forEachVisitAndStep(List<Patch> patches, Runnable action) {
        PeriodFinder periods = new PeriodFinder(chunk);
        LongIndex seen = new LongIndex();
        for (Patch each : patches) {
            for (int at = 0; at < each.stepCount(); at++) {
                boolean isNew = seen.size() == seen.add(each.time(at, 0));
                if (isNew
                        && (periods.periodOf(each, at) != PeriodFinder.OUTSIDE
                                || periods.restartPeriodOf(each, at) != PeriodFinder.OUTSIDE)) {
                    YieldPoint.offer();
                    moveToTimeOf(each, at, 0);
                    for (int number = 0; number < visits(); number++) {
                        if (moveToVisit(number)) {
                            action.run();
                        }
                    }
                }
            }
        }
    }

    public double valueOf(Expression uniform) {
        return uniform.evaluate(inputs);
    }

    /** {@link ValueAxis#NONE} unless it is one of the chunk's. The job's groups by value must be uniform. */
    public int category() {
        if (by.axes().isEmpty()) {
            return 0;
        }
        int category = by.categoryOf(inputs);
        return chunk.holdsCategory(category) ? category : ValueAxis.NONE;
    }

    /** The stored layer behind a value whose selection is uniform, or {@link LayerSelection#NO_LAYER}. */
    public int layerOf(Expression.Value value) {
        return value.isSelectedPerVisit() ? selections.get(value.selection()).layerAt(inputs) : value.layer();
    }

    /** The layer of each selection, all of which must be uniform; or {@link LayerSelection#NO_LAYER}. */
    public int[] selectedLayers() {
        int[] layers = new int[selections.size()];
        for (int i = 0; i < layers.length; i++) {
            layers[i] = selections.get(i).layerAt(inputs);
        }
        return layers;
    }

    /** Whether every selection, all of which must be uniform, finds a layer. */
    public boolean findsAllLayers() {
        for (LayerSelection selection : selections) {
            if (selection.layerAt(inputs) == LayerSelection.NO_LAYER) {
                return false;
            }
        }
        return true;
    }

    private double valueOf(TimeField field, Patch patch) {
        return Double.longBitsToDouble(chunk.grouping()
                .stamps()
                .at(
                        patch.unit(step),
                        patch.time(step, cell),
                        time -> Double.doubleToLongBits(field.of(time, calendar))));
    }

    private double inputAt(Expression.Input input) {
        return switch ((Expression.Uniform) input) {
            case Expression.OfTime(TimeField field) -> valueOf(field, requireNonNull(patch));
            case Expression.LoopVariable variable -> loops.valueOf(variable, visit);
        };
    }
}
