package org.trixel.compute.rows;

import static java.util.Objects.requireNonNull;
import static org.trixel.compute.rows.loops.WordLoops.STRIPS;
import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.GridPatch.ROWS;
import static org.trixel.piece.rows.Sheet.LANES;

import java.util.Arrays;
import java.util.function.Supplier;
import org.trixel.compute.rows.loops.RegisterLoops;
import org.trixel.compute.scan.CellCentres;
import org.trixel.compute.scan.PositionalValues;
import org.trixel.job.expression.Expression;
import org.trixel.piece.rows.Slots;

/** The leaves of formulas over the cells of a {@link Walk}. */
final class DrivingLeaves implements Formula.Leaves {
    private final Walk walk;
    private final Operands operands;
    private final Uniforms uniforms;
    private final PositionalValues.Programs programs = new PositionalValues.Programs();
    private final int[] offsets = new int[Slots.MAX];
    private final double[] spread = new double[Slots.MAX * LANES];

    DrivingLeaves(Walk walk, Operands operands, Uniforms uniforms) {
        this.walk = walk;
        this.operands = operands;
        this.uniforms = uniforms;
    }

    @Override
    public Supplier<Operand> operandOf(Expression.Value value) {
        return operands.of(value);
    }

    @Override
    public double latitudeOf(int row) {
        return walk.layout.latitudes[row] / 1e6;
    }

    @Override
    public Formula.Loader loaderOf(Expression input) {
        if (input.isUniform()) {
            uniforms.addInput(input);
            return (entries, register) -> loadUniform(requireNonNull(walk.pass.uniforms.get(input)), entries, register);
        }
        boolean readsLongitude = input.contains(Expression.Longitude.class::isInstance);
        Placed placed = new Placed(input, readsLongitude ? COLUMNS : LANES);
        return placed::load;
    }

    private void loadUniform(double[] bySteps, int[] entries, double[] register) {
        for (int slot = 0, step = 0; slot < Slots.MAX; slot++, step = step + 1 == bySteps.length ? 0 : step + 1) {
            offsets[slot] = step * LANES;
        }
        for (int step = 0; step < bySteps.length; step++) {
            Arrays.fill(spread, step * LANES, (step + 1) * LANES, bySteps[step]);
        }
        load(spread, 0, 0, entries, register);
    }

    private void load(double[] values, int from, int across, int[] entries, double[] register) {
        RegisterLoops loops = RegisterLoops.best();
        for (int strip = 0, to = 0; strip < STRIPS; to += LANES * Integer.bitCount(entries[strip++])) {
            int slots = entries[strip];
            loops.copy(
                    values,
                    from + strip * across,
                    offsets,
                    walk.line.keep,
                    strip * LANES,
                    slots,
                    slots,
                    register,
                    to,
                    LANES);
        }
    }

    /** An expression of the position, for the patch in hand. One strip of a row serves if it does not read the longitude. */
    private final class Placed {
        private final Expression expression;
        private final int width;
        private double[] values = {};
        private int firstRow = -1;
        private int firstColumn;

        Placed(Expression expression, int width) {
            this.expression = expression;
            this.width = width;
        }

        void load(int[] entries, double[] register) {
            int column = width == COLUMNS ? walk.patch.firstColumn() : 0;
            if (firstRow != walk.patch.firstRow() || firstColumn != column) {
                firstRow = walk.patch.firstRow();
                firstColumn = column;
                evaluate();
            }
            Line line = walk.line;
            for (int row = 0, steps = line.slots.steps(); row < line.fold; row++) {
                Arrays.fill(offsets, row * steps, (row + 1) * steps, row * width);
            }
            DrivingLeaves.this.load(values, line.firstRow() * width, width == COLUMNS ? LANES : 0, entries, register);
        }

        private void evaluate() {
            int across = width == COLUMNS ? COLUMNS : 1;
            CellCentres centres = new CellCentres(new int[ROWS * across], new int[ROWS * across]);
            Arrays.setAll(centres.latitudes(), place -> walk.layout.latitudes[place / across]);
            Arrays.setAll(centres.longitudes(), place -> walk.layout.longitudes[place % across]);
            double[] found = new PositionalValues(programs, () -> centres).of(expression);
            values = new double[ROWS * width];
            Arrays.setAll(values, place -> found[place * across / width]);
        }
    }
}
