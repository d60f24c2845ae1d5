package org.trixel.compute.grid;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.trixel.compute.eval.ExpressionInputs;
import org.trixel.compute.eval.ExpressionProgram;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.compute.scan.DriverLayers;
import org.trixel.job.expression.Expression;

/**
 * Batches cells for an {@link ExpressionProgram}: gathers the inputs of cells of one {@link GridLayout}, from any
 * number of steps, and then evaluates them together. A sparse step alone has too few cells to pay for starting each
 * loop.
 */
final class CellBatch {
    private final ExpressionProgram program;
    private final ExpressionProgram.Input[] stored;
    private final ExpressionProgram.Input[] positional;
    private final ExpressionProgram.Input[] uniform;
    private final int[] places = new int[RowBitmaps.LIST_LENGTH];
    private int size;

    CellBatch(List<Expression> expressions) {
        program = ExpressionProgram.withPositionalInputs(expressions);
        stored = inputs(input -> input.expression() instanceof Expression.Value);
        positional = inputs(input -> ExpressionInputs.of(input.expression()).isPositional());
        uniform = inputs(ExpressionProgram.Input::isUniform);
        checkArgument(
                stored.length + positional.length + uniform.length
                        == program.inputs().size(),
                "An input is of an unknown kind");
    }

    private ExpressionProgram.Input[] inputs(Predicate<ExpressionProgram.Input> kind) {
        return program.inputs().stream().filter(kind).toArray(ExpressionProgram.Input[]::new);
    }

    ExpressionProgram program() {
        return program;
    }

    /** The places of its cells. */
    int[] places() {
        return places;
    }

    boolean hasRoomFor(int count) {
        return size + count <= ExpressionProgram.LENGTH;
    }

    /** Takes the {@code count} cells of a row bitmap, and reads their values. */
    void add(GridStep at, long[] cells, int count) {
        boolean hasPlaces = false;
        for (ExpressionProgram.Input input : stored) {
            Expression.Value value = (Expression.Value) input.expression();
            if (value.join() == Expression.Value.DRIVER) {
                at.driver(value).read(cells, count, places, input.values(), size);
                hasPlaces = true;
            } else {
                at.gather(value, cells, input.values(), size);
            }
        }
        for (ExpressionProgram.Input input : uniform) {
            Arrays.fill(input.values(), size, size + count, at.valueOf(input.expression()));
        }
        if (!hasPlaces) {
            RowBitmaps.listPlaces(cells, places, size);
        }
        size += count;
    }

    /** As {@link #add}, if the frame's is the only stored value, and is non-zero in all of the cells. */
    void addNonZeros(DriverFrame frame, long[] cells, int count) {
        frame.layer().pick(frame.step(), cells, places, stored[0].values(), size);
        size += count;
    }

    /** Takes {@code count} cells whose stored values are all the same. It must be empty, but for their places. */
    void addAlike(int count, double value) {
        for (ExpressionProgram.Input input : stored) {
            Arrays.fill(input.values(), 0, count, value);
        }
        size = count;
    }

    /** Runs the program, returns for how many cells, and starts again. */
    int evaluate(GridLayout layout) {
        int count = size;
        size = 0;
        if (count > 0) {
            for (ExpressionProgram.Input input : positional) {
                DriverLayers.pick(layout.valuesOf(input.expression()), places, count, input.values());
            }
            program.run(count);
        }
        return count;
    }
}
