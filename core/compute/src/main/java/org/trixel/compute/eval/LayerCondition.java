package org.trixel.compute.eval;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trixel.job.expression.BinaryOperator;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.UnaryOperator;
import org.trixel.piece.Layer;
import org.trixel.piece.Patch;
import org.trixel.piece.codec.BlockBounds;
import org.trixel.piece.codec.bitmap.BitStreams;
import org.trixel.piece.codec.bitmap.PlainPlanes;
import org.trixel.piece.codec.value.StoredFrames;

/**
 * Predicate pushdown: a condition that reads one stored layer and nothing else, tested on the layer's encoded form. It
 * is evaluated once for all zeros, and once for all missing cells. The other values are decoded only if neither their
 * bounds nor their palette settles the outcome. Both fast scanners use it, for drivers and partners alike. Not
 * thread-safe.
 */
public final class LayerCondition {
    private static final long INFINITY_BITS = Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);

    private final Expression condition;
    private final Expression.Value value;
    private final int layer;
    private final ExpressionProgram program;
    private final double[] values;
    private final @Nullable ThresholdCondition threshold;
    private final long whenZero;
    private final long whenMissing;
    private final long whenOne;
    private final int passingClasses;
    /** Whether the condition asks only if the value is zero or missing, so that no value need be decoded. */
    private final boolean ignoresSize;

    private final long[] tested = new long[Layer.WORDS];
    private final long[] asked = new long[Layer.WORDS];
    private final long[] passed = new long[Layer.WORDS];
    private final long[] stream = new long[Layer.WORDS];
    private final int[] places = new int[ExpressionProgram.LENGTH];
    private final double[] bounds = new double[2];
    private final double[] palette = new double[Layer.MAX_PALETTE];
    /** The palette that was last tested, which the next frame mostly has too, and the places in it that passed. */
    private final double[] knownPalette = new double[Layer.MAX_PALETTE];

    private int knownPassing;
    private @Nullable PlainPlanes plainPlanes;

    public LayerCondition(Expression condition, Expression.Value value) {
        this.condition = condition;
        this.value = value;
        layer = value.layer();
        program = ExpressionProgram.of(List.of(condition));
        values = program.inputs().getFirst().values();
        threshold = ThresholdCondition.of(condition).orElse(null);
        whenZero = wordFor(condition, 0);
        whenMissing = wordFor(condition, Double.NaN);
        whenOne = wordFor(condition, 1);
        passingClasses = IntStream.range(0, Layer.MAX_PALETTE)
                .map(number -> (int) wordFor(condition, number) & 1 << number)
                .sum();
        ignoresSize = ignoresSize(condition);
        knownPassing = (int) whenZero;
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
    private static long truthOf(double value) {
        long magnitude = Double.doubleToRawLongBits(value) & Long.MAX_VALUE;
        return (-magnitude & magnitude - INFINITY_BITS) >>> 63;
    }

    public int layer() {
        return layer;
    }

    /** Whether a patch's bounds show that none of its cells passes, so that its block need not be read. */
    public boolean rulesOut(Patch patch) {
        BlockBounds known = patch.bounds(layer);
        return !(known.mayHaveZero() && whenZero != 0)
                && !ValueRange.of(condition, _ -> ValueRange.of(known)).mayBeTrue();
    }

    /** Whether a block's bounds show that all of its cells pass. */
    public boolean holdsThroughout(BlockBounds known) {
        return !(known.mayHaveMissing() && whenMissing == 0)
                && !(known.mayHaveZero() && whenZero == 0)
                && ValueRange.of(condition, _ -> ValueRange.of(known)).isAlwaysTrue();
    }

    public Expression.Value value() {
        return value;
    }

    public boolean holdsFor(double number) {
        return wordFor(condition, number) != 0;
    }

    public boolean holdsForMissing() {
        return whenMissing != 0;
    }

    /** Clears the cells of a bitmap for which the condition is not true. It is laid out as the step's own two are. */
    public void narrow(Layer stored, int step, long[] cells) {
        if (stored.retainClasses(step, passingClasses, whenMissing, cells)) {
            return;
        }
        long[] missing = stored.missing(step);
        long[] nonZero = stored.nonZero(step);
        if (!stored.hasNonZeros(step) || ignoresSize && (whenZero == whenOne || !stored.mayHideZeros(step))) {
            keep(missing, nonZero, whenOne, cells);
            return;
        }
        if (threshold != null) {
            stored.bound(step, bounds);
            if (threshold.decides(bounds[0], bounds[1])) {
                keep(missing, nonZero, threshold.holds(bounds[0]) ? -1 : 0, cells);
                return;
            }
        }
        keep(missing, nonZero, -1, cells);
        int size = stored.palette(step, palette);
        if (size > 0) {
            narrowByPalette(stored, step, size, nonZero, cells);
        } else if (threshold != null && stored.floatQuantum(step) > 0) {
            stored.retainFloats(step, threshold.limit(), threshold.holdsBelow(), cells);
        } else {
            narrowByValue(stored, step, nonZero, cells);
        }
    }

    /**
     * At each of some steps, sets those of a layer's cells for which the condition is true.
     *
     * @param steps a bit for each
     * @param passing a bitmap for each step, where step 0 has, or would have, index {@code at}. The cells must be clear.
     */
    public void addPassing(Layer stored, int steps, long[] cells, long[] passing, int at) {
        StoredFrames frames = stored.frames();
        if (frames != null) {
            plainPlanes = plainPlanes == null ? new PlainPlanes() : plainPlanes;
            steps = frames.addClasses(steps, passingClasses, whenMissing, plainPlanes, passing, at);
        }
        for (; steps != 0; steps &= steps - 1) {
            int step = Integer.numberOfTrailingZeros(steps);
            System.arraycopy(cells, 0, tested, 0, tested.length);
            narrow(stored, step, tested);
            RowLoops.best().addAll(tested, passing, at + step * Layer.WORDS);
        }
    }

    /** For values that lie by place: writes those of some cells for which the condition is true, from {@code passing[at]} on. */
    public void findPassing(double[] byPlace, long[] cells, long[] passing, int at) {
        if (threshold != null) {
            RowLoops.best().selectByThreshold(cells, byPlace, threshold, passing, at);
            return;
        }
        System.arraycopy(byPlace, 0, values, 0, values.length);
        program.run(values.length);
        RowLoops.best().selectTrue(cells, program.output(0), passing, at);
    }

    private void keep(long[] missing, long[] nonZero, long whenNonZero, long[] cells) {
        RowLoops.best().keep(missing, nonZero, whenMissing, whenZero, whenNonZero, cells);
    }

    private void narrowByPalette(Layer stored, int step, int size, long[] nonZero, long[] cells) {
        if (!Arrays.equals(palette, 0, size, knownPalette, 0, size)) {
            System.arraycopy(palette, 0, knownPalette, 0, size);
            for (int i = 0; i < knownPalette.length; i++) {
                values[i] = Double.isFinite(knownPalette[i]) ? knownPalette[i] : Double.NaN;
            }
            program.run(knownPalette.length);
            knownPassing = (int) truths(program.output(0), 0, knownPalette.length);
        }
        int all = (1 << size) - 1;
        int passing = knownPassing & all;
        if (passing == 0) {
            for (int word = 0; word < Layer.WORDS; word++) {
                cells[word] &= ~nonZero[word];
            }
        } else if (passing != all) {
            stored.match(step, passing, stream);
            retain(nonZero, cells);
        }
    }

    private void narrowByValue(Layer stored, int step, long[] nonZero, long[] cells) {
        int count = RowBitmaps.intersect(cells, nonZero, asked);
        if (count == 0) {
            return;
        }
        // Decoding in order costs about a third as much a value as picking does.
        boolean takesAll = 3 * count > RowBitmaps.count(nonZero);
        if (takesAll) {
            count = stored.nonZeros(step, values);
        } else {
            stored.pick(step, asked, places, values, 0);
        }
        if (!allPass(count)) {
            retain(takesAll ? nonZero : asked, cells);
        }
    }

    /** Tests the first of the values, and leaves a bit for each in the stream. */
    private boolean allPass(int count) {
        if (threshold == null) {
            program.run(count);
        }
        int passed = 0;
        for (int from = 0; from < count; from += Long.SIZE) {
            int to = Math.min(count, from + Long.SIZE);
            stream[from >> 6] =
                    threshold == null ? truths(program.output(0), from, to) : threshold.test(values, from, to);
            passed += Long.bitCount(stream[from >> 6]);
        }
        return passed == count;
    }

    /** A bit for each of up to 64 outcomes of a condition. */
    public static long truths(double[] outcomes, int from, int to) {
        long bits = 0;
        for (int i = to - 1; i >= from; i--) {
            bits = bits << 1 | truthOf(outcomes[i]);
        }
        return bits;
    }

    /** Clears those of the tested cells whose bit in the stream is clear. */
    private void retain(long[] tested, long[] cells) {
        BitStreams.deposit(stream, tested, passed);
        for (int word = 0; word < Layer.WORDS; word++) {
            cells[word] &= passed[word] | ~tested[word];
        }
    }
}
