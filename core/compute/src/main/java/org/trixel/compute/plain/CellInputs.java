package org.trixel.compute.plain;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.eval.ExpressionProgram;
import org.trixel.compute.match.PartnerReader;
import org.trixel.compute.scan.CellCentres;
import org.trixel.compute.scan.CoordinateLayers;
import org.trixel.compute.scan.DriverLayers;
import org.trixel.compute.scan.PositionalValues;
import org.trixel.compute.scan.VisitCursor;
import org.trixel.compute.state.CellCounts;
import org.trixel.compute.task.TileInput;
import org.trixel.job.Job;
import org.trixel.job.expression.CellCoordinate;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.LayerSelection;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.Patch;
import org.trixel.piece.PointPatch;

/**
 * The cursor of the general path: the current patch, step and visit. It fills a program's inputs for any list of
 * that patch's cells, whatever those depend on.
 */
final class CellInputs {
    private static final int DONE = -2;

    private final List<LayerSelection> selections;
    private final VisitCursor visit;
    private final boolean cellsHaveOwnTimes;
    private final DriverLayers layers = new DriverLayers();
    private final PositionalValues.Programs positionalPrograms = new PositionalValues.Programs();

    /** By selection, for those that differ from cell to cell. */
    private final Map<Integer, ExpressionProgram> coordinates = new HashMap<>();

    private final int[] layerOfPlace = new int[Patch.MAX_CELLS];
    private final int[] somePlaces = new int[Patch.MAX_CELLS];
    private final int[] someCells = new int[Patch.MAX_CELLS];
    private final double[] someValues = new double[Patch.MAX_CELLS];
    private final List<Function<TileInput, Function<Patch, PartnerReader>>> joins;
    private Supplier<List<Function<Patch, PartnerReader>>> matchers = List::of;
    private List<PartnerReader> partners = List.of();

    @SuppressWarnings("NullAway.Init") // Set by enter().
    private Patch patch;

    @SuppressWarnings("NullAway.Init") // Set by enter().
    private PositionalValues positional;

    private int step;

    /** Only while a program is run for memberships. */
    private double @Nullable [] weights;

    private @Nullable RunningValues running;

    /** Writes one running value of each of some cells, at the current visit. */
    interface RunningValues {
        void read(int index, int[] cells, int count, double[] values);
    }

    CellInputs(Job job, VisitCursor visit) {
        this.visit = visit;
        joins = job.joins().stream()
                .map(join -> JoinMatchers.readersOf(job, join))
                .toList();
        selections = job.formulas().selections();
        cellsHaveOwnTimes = job.driver().schema().geometry() instanceof Geometry.Swath;
        for (int selection = 0; selection < selections.size(); selection++) {
            List<Expression> formulas = selections.get(selection).coordinates();
            if (!areSameForAllCells(formulas)) {
                coordinates.put(selection, ExpressionProgram.withPositionalInputs(formulas));
            }
        }
    }

    VisitCursor visit() {
        return visit;
    }

    void readRunningValuesFrom(RunningValues values) {
        running = values;
    }

    /** Whether the {@link VisitCursor} can evaluate them once for a whole step. */
    boolean areSameForAllCells(List<Expression> formulas) {
        return formulas.stream().allMatch(formula -> formula.isUniform() && !readsOwnTimes(formula));
    }

    private boolean readsOwnTimes(Expression formula) {
        return cellsHaveOwnTimes && VisitCursor.readsTime(formula);
    }

    void enter(TileInput tile) {
        matchers = Suppliers.memoize(
                () -> joins.stream().map(join -> join.apply(tile)).toList());
    }

    /** Lets go of the partners' caches, since a scan may wait long for its next tile. */
    void leaveTile() {
        matchers = List::of;
        partners = List.of();
    }

    void enter(Patch patch, Supplier<CellCentres> centres) {
        this.patch = patch;
        partners = matchers.get().stream().map(matcher -> matcher.apply(patch)).toList();
        positional = new PositionalValues(positionalPrograms, centres);
        layers.enter(patch);
    }

    /** Finds the partners of the cells that will be asked about at a step, and counts those cells as scanned. */
    void moveTo(int step, int[] cells, CellCounts counts) {
        this.step = step;
        visit.moveToTimeOf(patch, step, 0);
        counts.addScanned(cells.length);
        for (int join = 0; join < partners.size(); join++) {
            YieldPoint.offer();
            counts.addUnmatched(join, partners.get(join).moveTo(step, cells));
        }
    }

    /** Runs a program, so that element {@code i} of each output is that of {@code cells[i]}. The cells ascend. */
    void evaluate(ExpressionProgram program, int[] cells, int count) {
        for (ExpressionProgram.Input input : program.inputs()) {
            fill(input, cells, count, input.values());
        }
        program.run(count);
    }

    /** As {@link #evaluate}, under {@code regrid}, where a cell comes once for each of its groups, with its weight there. */
    void evaluateMembers(ExpressionProgram program, int[] cells, double[] weights, int count) {
        this.weights = weights;
        evaluate(program, cells, count);
        this.weights = null;
    }

    private void fill(ExpressionProgram.Input input, int[] cells, int count, double[] values) {
        if (input.expression() instanceof Expression.Weight) {
            System.arraycopy(requireNonNull(weights), 0, values, 0, count);
        } else if (input.expression() instanceof Expression.Value value) {
            read(value, cells, count, values);
        } else if (input.expression() instanceof Expression.OfCell(int join, CellCoordinate coordinate)) {
            readCoordinate(join, coordinate.layer(), cells, count, values);
        } else if (input.expression() instanceof Expression.Running(int index)) {
            requireNonNull(running).read(index, cells, count, values);
        } else if (!input.isUniform()) {
            DriverLayers.pick(positional.of(input.expression()), cells, count, values);
        } else if (readsOwnTimes(input.expression())) {
            fillByTime(input.expression(), cells, count, values);
        } else {
            Arrays.fill(values, 0, count, visit.valueOf(input.expression()));
        }
    }

    private void readCoordinate(int join, int layer, int[] cells, int count, double[] values) {
        if (join == Expression.Value.DRIVER) {
            CoordinateLayers.decode(patch, layer, step, someValues);
            for (int i = 0; i < count; i++) {
                values[i] = someValues[cells[i]];
            }
        } else {
            partners.get(join).read(layer, cells, count, values);
        }
    }

    private void fillByTime(Expression uniform, int[] cells, int count, double[] values) {
        long[] times = ((PointPatch) patch).positions().times();
        for (int i = 0; i < count; i++) {
            visit.moveToTimeOf(patch, step, cells[i]);
            values[i] = i > 0 && times[cells[i]] == times[cells[i - 1]] ? values[i - 1] : visit.valueOf(uniform);
        }
    }

    private void read(Expression.Value value, int[] cells, int count, double[] values) {
        ExpressionProgram program = value.isSelectedPerVisit() ? coordinates.get(value.selection()) : null;
        if (program == null) {
            read(value.join(), visit.layerOf(value), cells, count, values);
            return;
        }
        evaluate(program, cells, count);
        LayerSelection selection = selections.get(value.selection());
        Arrays.fill(layerOfPlace, 0, count, selection.firstLayer());
        for (int dimension = 0; dimension < selection.picks().size(); dimension++) {
            LayerSelection.Pick pick = selection.picks().get(dimension);
            double[] wanted = program.output(dimension);
            for (int place = 0; place < count; place++) {
                layerOfPlace[place] = pick.advance(layerOfPlace[place], wanted[place]);
            }
        }
        for (int place = 0; place < count; place++) {
            if (layerOfPlace[place] != DONE) {
                readLayerOf(place, value.join(), cells, count, values);
            }
        }
    }

    /** Reads the values of all cells that have selected the same layer as one. */
    private void readLayerOf(int first, int join, int[] cells, int count, double[] values) {
        int layer = layerOfPlace[first];
        int found = 0;
        for (int place = first; place < count; place++) {
            if (layerOfPlace[place] == layer) {
                layerOfPlace[place] = DONE;
                somePlaces[found] = place;
                someCells[found++] = cells[place];
            }
        }
        read(join, layer, someCells, found, someValues);
        for (int i = 0; i < found; i++) {
            values[somePlaces[i]] = someValues[i];
        }
    }

    private void read(int join, int layer, int[] cells, int count, double[] values) {
        if (layer == LayerSelection.NO_LAYER) {
            Arrays.fill(values, 0, count, Double.NaN);
        } else if (join == Expression.Value.DRIVER && weights != null) {
            layers.readAny(layer, step, cells, count, values);
        } else if (join == Expression.Value.DRIVER) {
            layers.read(layer, step, cells, count, values);
        } else {
            partners.get(join).read(layer, cells, count, values);
        }
    }
}
