package org.trixel.compute.rows;

import static org.trixel.compute.rows.loops.WordLoops.STRIPS;
import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.rows.Sheet.LANES;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.exact.ExactSums;
import org.trixel.compute.rows.loops.Fold;
import org.trixel.compute.rows.loops.Limbs;
import org.trixel.compute.rows.loops.StencilLoops;
import org.trixel.job.join.Match;
import org.trixel.job.join.Reduce;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.rows.Slots;

/**
 * Gives a join's values for one driving row: it sweeps a {@link Stencil} over the {@link Canvas} at each level, and then
 * folds each step's levels. Sums are exact: the canvas's bounds prove that plain additions of one or two limbs cannot
 * round, and the rare values for which they do not are added one by one.
 */
final class PartnerReducer {
    private static final int STRIDE = Stencil.STRIDE;
    private static final int SIZE = Slots.MAX * STRIDE;
    private static final double[] ZEROS = new double[SIZE];

    /** Keeps the magic numbers, and all sums, normal and finite. */
    private static final int MAX_EXPONENT = 900;

    private final Canvas canvas;
    private final @Nullable Reduce reduce;
    private final SumPlane high = new SumPlane(StencilLoops.Part.HIGH);
    private final SumPlane low = new SumPlane(StencilLoops.Part.LOW);
    private final SumPlane missing = new SumPlane(StencilLoops.Part.MISSING);
    private final double[][] results = {{}, {}, {}};
    private final int[] levels = new int[STRIPS];
    private final int[] offsets = new int[Slots.MAX];
    private double[] byLevel = {};
    private double[] scratch = {};

    @SuppressWarnings("NullAway.Init") // Set by enter().
    private Stencil stencil;

    @SuppressWarnings("NullAway.Init") // Set by enter().
    private StepMap map;

    PartnerReducer(Canvas canvas, Match match) {
        this.canvas = canvas;
        reduce = match instanceof Match.Reducing reducing ? reducing.reduce() : null;
    }

    void enter(Stencil nextStencil, StepMap nextMap) {
        stencil = nextStencil;
        map = nextMap;
        high.forget();
        low.forget();
        missing.forget();
        scratch = Canvas.withRoom(scratch, stencil.needsPrefixes() ? 0 : canvas.rowSize());
        byLevel = Canvas.withRoom(byLevel, map.isOneToOne ? 0 : SIZE);
    }

    /** Whether partners that are all +0 give +0. */
    boolean keepsZeros() {
        return reduce != Reduce.COUNT;
    }

    /** Writes the values at some steps of each strip, {@link Stencil#STRIDE} apart. */
    void reduce(int row, int[] steps, boolean hasGaps, double[] out, int to) {
        if (reduce == null) {
            sweep(Fold.REPLACE, canvas.values, row, steps, out, to);
            return;
        }
        double[] highs = ZEROS;
        double[] lows = ZEROS;
        double[] absent = ZEROS;
        switch (reduce) {
            case MIN, MAX -> {
                highs = results[0] = Canvas.withRoom(results[0], SIZE);
                sweep(reduce == Reduce.MIN ? Fold.LEAST : Fold.GREATEST, canvas.values, row, steps, highs, 0);
            }
            case COUNT -> absent = hasGaps ? sum(missing, 0, row, steps) : ZEROS;
            case SUM, MEAN -> {
                absent = hasGaps ? sum(missing, 0, row, steps) : ZEROS;
                int terms = stencil.maxTerms() * (map.isOneToOne ? 1 : Slots.MAX);
                int room = 53 - (Integer.SIZE - Integer.numberOfLeadingZeros(terms)) - 1;
                ValueSpan span = canvas.span;
                boolean isModest = span.top() < MAX_EXPONENT;
                if (isModest && span.bits() <= room) {
                    highs = sum(high, 0, row, steps);
                } else if (isModest && span.top() > -MAX_EXPONENT && span.bits() <= 2 * room) {
                    double magic = Limbs.magic(span.top() - room);
                    highs = sum(high, magic, row, steps);
                    lows = sum(low, magic, row, steps);
                } else {
                    highs = sumOneByOne(row, steps);
                }
            }
        }
        StencilLoops loops = StencilLoops.best();
        double[] counts = stencil.counts(row);
        for (int strip = 0; strip < STRIPS; strip++) {
            for (int left = steps[strip], some; left != 0; left &= ~some) {
                some = map.isOneToOne ? left : left & -left;
                int times = Integer.bitCount(map.levelsOfStep[Integer.numberOfTrailingZeros(left)]);
                loops.finish(reduce, highs, lows, absent, counts, times, strip * LANES, some, STRIDE, out, to);
            }
        }
    }

    private double[] sum(SumPlane plane, double magic, int row, int[] steps) {
        int part = plane.part.ordinal();
        results[part] = Canvas.withRoom(results[part], SIZE);
        plane.prepare(canvas, stencil, stencil.partnerRows(row), magic);
        sweep(Fold.ADD, plane.values, row, steps, results[part], 0);
        return results[part];
    }

    private void sweep(Fold fold, double[] plane, int row, int[] steps, double[] out, int to) {
        if (map.isOneToOne) {
            stencil.sweep(fold, canvas, plane, row, steps, scratch, out, to);
            return;
        }
        int any = steps[0] | steps[1] | steps[2] | steps[3];
        for (int strip = 0; strip < STRIPS; strip++) {
            levels[strip] = 0;
            for (int left = steps[strip]; left != 0; left &= left - 1) {
                levels[strip] |= map.levelsOfStep[Integer.numberOfTrailingZeros(left)];
            }
        }
        stencil.sweep(fold, canvas, plane, row, levels, scratch, byLevel, 0);
        StencilLoops loops = StencilLoops.best();
        for (; any != 0; any &= any - 1) {
            int step = Integer.numberOfTrailingZeros(any);
            int count = 0;
            for (int left = map.levelsOfStep[step]; left != 0; left &= left - 1) {
                offsets[count++] = STRIDE * Integer.numberOfTrailingZeros(left);
            }
            int at = to + step * STRIDE;
            if (fold == Fold.REPLACE && count > 0) {
                System.arraycopy(byLevel, offsets[0], out, at, COLUMNS);
            } else if (fold == Fold.REPLACE) {
                Arrays.fill(out, at, at + COLUMNS, Double.NaN);
            }
            for (int x = 0; fold != Fold.REPLACE && x < COLUMNS; x += LANES) {
                if ((steps[x / LANES] >>> step & 1) != 0) {
                    loops.fold(fold, byLevel, x, 0, offsets, count, 1, out, at + x, 0);
                }
            }
        }
    }

    private double[] sumOneByOne(int row, int[] steps) {
        double[] sums = results[0] = Canvas.withRoom(results[0], SIZE);
        ExactSums sum = new ExactSums(1);
        for (int x = 0; x < COLUMNS; x++) {
            YieldPoint.offer();
            for (int left = steps[x / LANES]; left != 0; left &= left - 1) {
                int step = Integer.numberOfTrailingZeros(left);
                sum.clearBelow(1);
                stencil.forEachPartner(row, x, (other, column) -> {
                    for (int each = map.levelsOfStep[step]; each != 0; each &= each - 1) {
                        int level = Integer.numberOfTrailingZeros(each);
                        double value = canvas.values[canvas.row(other).start + level * canvas.stride + column];
                        sum.add(0, Double.isNaN(value) ? 0 : value);
                    }
                });
                sums[step * STRIDE + x] = Double.isFinite(sum.round(0)) ? sum.round(0) : Double.NaN;
            }
        }
        return sums;
    }
}
