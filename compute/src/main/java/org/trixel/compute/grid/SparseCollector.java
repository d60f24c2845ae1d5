package org.trixel.compute.grid;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.eval.Dependencies;
import org.trixel.compute.eval.Program;
import org.trixel.compute.scan.DriverLayers;
import org.trixel.compute.scan.Router;
import org.trixel.compute.scan.ScanState;
import org.trixel.job.expression.BinaryOperator;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.UnaryOperator;
import org.trixel.storage.piece.GridPatch;
import org.trixel.storage.piece.Layer;
import org.trixel.storage.piece.Patch;

/**
 * Collects expressions of one driver layer and the position, visiting only the cells that are not zero. Zeros are
 * merely counted, by {@link Runs}; when the period ends, the expressions are evaluated for one zero of each class, and
 * added that many times. So are missing cells, if any expression has a value for them.
 */
final class SparseCollector implements Collector {
    private final Expression.Value value;
    private final Router router;
    private final Program program;
    private final double[] values;
    private final List<Router.Feed> feeds;
    private final Runs.Grain grain;
    private final Repeats zeros = new Repeats(0);
    private final @Nullable Repeats missings;

    private final long[] missing = new long[Layer.WORDS];
    private final long[] nonZero = new long[Layer.WORDS];
    private final long[] chosen = new long[Layer.WORDS];
    private final int[] cells = new int[Patch.MAX_CELLS];
    private final int[] ranks = new int[Patch.MAX_CELLS];
    private final long[] times = new long[Patch.MAX_CELLS];

    SparseCollector(Expression.Value value, List<ScanState.Target> targets, Router router) {
        List<Expression> arguments =
                targets.stream().map(ScanState.Target::argument).toList();
        this.value = value;
        this.router = router;
        program = Program.withPositionalInputs(arguments);
        values = program.inputs().stream()
                .filter(input -> input.expression().equals(value))
                .findFirst()
                .orElseThrow()
                .values();
        feeds = Router.Feed.of(targets, program);
        grain = Runs.Grain.of(Dependencies.of(arguments));
        missings = arguments.stream().allMatch(this::isMissingWithValue) ? null : new Repeats(Double.NaN);
    }

    /** True only if the expression is missing wherever the value is. */
    private boolean isMissingWithValue(Expression expression) {
        return switch (expression) {
            case Expression.Unary(var operator, var _) when operator == UnaryOperator.MISSING -> false;
            case Expression.Binary(var operator, var _, var _)
            when operator == BinaryOperator.AND || operator == BinaryOperator.OR -> false;
            case Expression.If(var condition, var _, var _) -> isMissingWithValue(condition);
            default ->
                expression.equals(value) || expression.operands().stream().anyMatch(this::isMissingWithValue);
        };
    }

    @Override
    public void add(GridStep at, long[] kept) {
        Layer layer = at.driverLayer(value.layer());
        layer.bitmaps(at.step(), missing, nonZero);
        addNonZeros(at, layer, kept);
        for (int row = 0; row < GridPatch.ROWS; row++) {
            chosen[row] = kept[row] & ~(missing[row] | nonZero[row]);
        }
        zeros.add(at.layout(), chosen);
        if (missings != null) {
            for (int row = 0; row < GridPatch.ROWS; row++) {
                chosen[row] = kept[row] & missing[row];
            }
            missings.add(at.layout(), chosen);
        }
    }

    private void addNonZeros(GridStep at, Layer layer, long[] kept) {
        GridLayout layout = at.layout();
        if (Arrays.equals(kept, layout.rows()) && Arrays.equals(nonZero, kept)) {
            int[] all = layout.placement().cells();
            evaluate(layout, all, layer.nonZeros(at.step(), values));
            router.add(all, all.length, feeds);
            return;
        }
        int count = 0;
        for (int row = 0, firstRank = 0; row < GridPatch.ROWS; firstRank += Long.bitCount(nonZero[row++])) {
            for (long bits = kept[row] & nonZero[row]; bits != 0; bits &= bits - 1, count++) {
                cells[count] = layout.cellAt(row, bits);
                ranks[count] = firstRank + Long.bitCount(nonZero[row] & ~bits & bits - 1);
            }
        }
        if (count > 0) {
            layer.nonZeros(at.step(), ranks, count, values);
            evaluate(layout, cells, count);
            router.add(cells, count, feeds);
        }
    }

    /** The layer's values must be in place. */
    private void evaluate(GridLayout layout, int[] listed, int count) {
        for (Program.Input input : program.inputs()) {
            if (input.values() != values) {
                DriverLayers.pick(layout.valuesOf(input.expression()), listed, count, input.values());
            }
        }
        program.run(count);
    }

    @Override
    public void flush(GridLayout layout) {
        zeros.flush(layout);
        if (missings != null) {
            missings.flush(layout);
        }
    }

    /** The kept cells that had one particular value since the last flush. */
    private final class Repeats {
        private final double repeated;
        private final long[] countOfRun = new long[Patch.MAX_CELLS];
        private boolean hasAny;

        Repeats(double repeated) {
            this.repeated = repeated;
        }

        void add(GridLayout layout, long[] bitmap) {
            if (!Filter.isEmpty(bitmap)) {
                layout.runs(grain).count(bitmap, countOfRun);
                hasAny = true;
            }
        }

        void flush(GridLayout layout) {
            if (hasAny) {
                int count = layout.runs(grain).drain(countOfRun, cells, times);
                Arrays.fill(values, 0, count, repeated);
                evaluate(layout, cells, count);
                router.addRepeated(cells, times, count, feeds);
                hasAny = false;
            }
        }
    }
}
