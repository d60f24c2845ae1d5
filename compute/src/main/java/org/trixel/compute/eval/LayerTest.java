package org.trixel.compute.eval;

import java.util.List;
import org.trixel.job.expression.BinaryOperator;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.UnaryOperator;
import org.trixel.storage.piece.Layer;

/**
 * A condition on one stored layer and nothing else, tested on the layer's sparse form: once for all zeros, once for all
 * missing cells, and one by one only for the rest. Not thread-safe.
 */
public final class LayerTest {
    private static final long INFINITY_BITS = Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);

    private final int layer;
    private final Program program;
    private final long whenZero;
    private final long whenMissing;
    private final long whenOne;
    /** Whether the condition asks only if the value is zero or missing, so that no value need be decoded. */
    private final boolean ignoresSize;

    private final long[] missing = new long[Layer.WORDS];
    private final long[] nonZero = new long[Layer.WORDS];

    public LayerTest(Expression condition, Expression.Value value) {
        layer = value.layer();
        program = Program.of(List.of(condition));
        whenZero = wordFor(condition, 0);
        whenMissing = wordFor(condition, Double.NaN);
        whenOne = wordFor(condition, 1);
        ignoresSize = ignoresSize(condition);
    }

    private static long wordFor(Expression condition, double value) {
        return -truthOf(condition.evaluate(_ -> value));
    }

    private static boolean ignoresSize(Expression condition) {
        return switch (condition) {
            case Expression.Value _, Expression.Constant _ -> true;
            case Expression.Unary(UnaryOperator operator, Expression x) ->
                (operator == UnaryOperator.NOT || operator == UnaryOperator.MISSING) && ignoresSize(x);
            case Expression.Binary(BinaryOperator operator, Expression x, Expression y) ->
                switch (operator) {
                    case AND, OR -> ignoresSize(x) && ignoresSize(y);
                    case EQUAL, NOT_EQUAL -> ignoresSize(x) && y.equals(new Expression.Constant(0));
                    default -> false;
                };
            default -> false;
        };
    }

    /** 1 if a value is neither zero nor missing, and otherwise 0. It has no branch to mispredict. */
    public static long truthOf(double value) {
        long magnitude = Double.doubleToRawLongBits(value) & Long.MAX_VALUE;
        return (-magnitude & magnitude - INFINITY_BITS) >>> 63;
    }

    public int layer() {
        return layer;
    }

    public boolean holdsForMissing() {
        return whenMissing != 0;
    }

    /** Clears the cells of a bitmap, laid out as the layer's are, for which the condition is not true. */
    public void narrow(Layer values, int step, long[] cells) {
        values.bitmaps(step, missing, nonZero);
        boolean needsValues = !ignoresSize || values.mayHideZeros(step);
        long whenNonZero = needsValues ? -1 : whenOne;
        for (int word = 0; word < Layer.WORDS; word++) {
            long zero = ~(missing[word] | nonZero[word]);
            cells[word] &= zero & whenZero | missing[word] & whenMissing | nonZero[word] & whenNonZero;
        }
        if (needsValues) {
            program.run(values.nonZeros(step, program.inputs().getFirst().values()));
            keepTrue(program.output(0), nonZero, cells);
        }
    }

    /** Takes a truth for each cell of {@code tested}, in order, and clears from {@code cells} those that are not true. */
    public static void keepTrue(double[] truths, long[] tested, long[] cells) {
        int first = 0;
        for (int word = 0; word < Layer.WORDS; word++) {
            long places = tested[word];
            int end = first + Long.bitCount(places);
            long packed = 0;
            for (int i = end - 1; i >= first; i--) {
                packed = packed << 1 | truthOf(truths[i]);
            }
            cells[word] &= Long.expand(packed, places) | ~places;
            first = end;
        }
    }
}
