package org.trixel.compute.stencil;

import java.util.Arrays;
import org.trixel.compute.cell.PartnerGrid;
import org.trixel.compute.exact.ExactSums;
import org.trixel.job.join.Match;
import org.trixel.job.join.Reduce;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.GridPatch;

/**
 * Gives a join's value for all the cells of a driving rectangle at once: it loads the partners of a {@link Stencil} into a
 * {@link Canvas}, and reduces them by {@link StencilSweeps}.
 *
 * <p>Sums are exact, and rounded once. Plain doubles do if the canvas's bounds prove that none rounds. Otherwise each value is split
 * into a high and a low part, and if those could round too, each partner goes to {@link ExactSums}. Not thread-safe.
 */
public final class StencilReducer {
    /** It reduces each eligible step anew for each driving step, so with more than these the general path is quicker. */
    public static final int MAX_STEPS = 64;

    private static final double MAX_QUANTA = 0x1p52;
    /** Adding this many quanta rounds a value to a whole number of them. */
    private static final double SPLITTER = 0x1.8p52;
    /** Keeps splitters and sums well within the range of doubles. */
    private static final double MAX_REACH = 0x1p900;

    private final Canvas canvas = new Canvas();
    private final StencilSweeps sweeps = new StencilSweeps();
    private final ExactSums sums = new ExactSums(GridPatch.MAX_CELLS);
    private final double[] result = new double[GridPatch.MAX_CELLS];
    private final double[] more = new double[GridPatch.MAX_CELLS];
    private final double[] present = new double[GridPatch.MAX_CELLS];
    private int first;
    private int end;

    public StencilReducer() {
        MemoryAccount.current().add(MemoryUse.FORMULAS, 8L * Double.BYTES * GridPatch.MAX_CELLS);
    }

    /**
     * Returns the values by place, with NaN for missing. Only those of the stencil's cells are defined, until the next call.
     *
     * @param steps the partner's that count: all that are eligible if the match reduces, and otherwise at most one
     */
    public double[] valuesOf(Stencil stencil, PartnerGrid partner, int[] steps, int layer) {
        YieldPoint.offer();
        first = stencil.firstPlace;
        end = stencil.endPlace;
        if (!(stencil.match instanceof Match.Reducing match)) {
            return pick(stencil, partner, steps, layer);
        }
        return switch (match.reduce()) {
            case COUNT, SUM, MEAN -> total(stencil, partner, steps, layer, match.reduce());
            case MIN -> extreme(stencil, partner, steps, layer, -1);
            case MAX -> extreme(stencil, partner, steps, layer, 1);
        };
    }

    private double[] pick(Stencil stencil, PartnerGrid partner, int[] steps, int layer) {
        Arrays.fill(result, first, end, Double.NaN);
        for (int step : steps) {
            canvas.load(stencil, partner, step, layer);
            double[] values = canvas.values;
            canvas.markMissing(values, Double.NaN);
            for (StencilLine line : stencil.lines) {
                int[] from = line.from();
                for (int column = 0, at = line.row() * GridPatch.COLUMNS; column < GridPatch.COLUMNS; column++) {
                    if (line.length(column) > 0) {
                        result[at + column] = values[from[column]];
                    }
                }
            }
        }
        return result;
    }

    /** The least value is the greatest of the negated ones, negated. */
    private double[] extreme(Stencil stencil, PartnerGrid partner, int[] steps, int layer, double sign) {
        if (steps.length == 0) {
            Arrays.fill(result, first, end, Double.NaN);
        }
        for (int i = 0; i < steps.length; i++) {
            canvas.load(stencil, partner, steps[i], layer);
            double[] values = canvas.values;
            for (int index = 0, size = sign < 0 ? (int) stencil.layout.size() : 0; index < size; index++) {
                values[index] = -values[index];
            }
            canvas.markMissing(values, Double.NEGATIVE_INFINITY);
            sweeps.greatest(stencil, values, i == 0 ? result : more);
            for (int place = i == 0 ? end : first; place < end; place++) {
                result[place] = Math.max(result[place], more[place]);
            }
        }
        // What is added is +0, which mends a minus zero; or NaN, if there was no value.
        for (int place = first; place < end; place++) {
            result[place] = sign * result[place] + 0 * Math.abs(result[place]);
        }
        return result;
    }

    private double[] total(Stencil stencil, PartnerGrid partner, int[] steps, int layer, Reduce reduce) {
        double[] counts = stencil.counts;
        if (steps.length != 1) {
            for (int place = first; place < end; place++) {
                present[place] = counts[place] * steps.length;
            }
            counts = present;
        }
        boolean isRounded = false;
        for (int step : steps) {
            canvas.load(stencil, partner, step, layer);
            if (canvas.hasMissing()) {
                counts = withoutMissing(stencil, counts);
            }
            isRounded = reduce != Reduce.COUNT && add(stencil, steps.length == 1);
        }
        if (reduce == Reduce.COUNT) {
            return counts;
        }
        if (!isRounded) {
            roundSums();
        }
        return reduce == Reduce.MEAN ? means(counts) : sumsOrMissing(counts);
    }

    private double[] withoutMissing(Stencil stencil, double[] counts) {
        Arrays.fill(canvas.spare, 0, (int) stencil.layout.size(), 0);
        canvas.markMissing(canvas.spare, 1);
        sweeps.sum(stencil, canvas.spare, canvas.prefixSums, more);
        for (int place = first; place < end; place++) {
            present[place] = counts[place] - more[place];
        }
        return present;
    }

    /** Adds up the canvas. Returns true if that has given the result, and false if it has gone to the exact sums. */
    private boolean add(Stencil stencil, boolean isOnlyStep) {
        double reach = canvas.largest * stencil.maxTerms;
        if (reach < MAX_REACH && reach <= canvas.quantum * MAX_QUANTA) {
            sweeps.sum(stencil, canvas.values, canvas.prefixSums, result);
            if (!isOnlyStep) {
                addExactly(result);
            }
            return isOnlyStep;
        }
        double highQuantum = 4 * Math.ulp(reach);
        if (reach >= MAX_REACH || highQuantum * stencil.maxTerms > canvas.quantum * MAX_QUANTA) {
            stencil.lines.forEach(this::addEachPartner);
            return false;
        }
        split(canvas.values, canvas.spare, (int) stencil.layout.size(), SPLITTER * highQuantum);
        sweeps.sum(stencil, canvas.values, canvas.prefixSums, result);
        sweeps.sum(stencil, canvas.spare, canvas.prefixSums, more);
        if (isOnlyStep) {
            for (int place = first; place < end; place++) {
                result[place] += more[place];
            }
        } else {
            addExactly(result);
            addExactly(more);
        }
        return isOnlyStep;
    }

    private static void split(double[] values, double[] lows, int size, double splitter) {
        for (int index = 0; index < size; index++) {
            double high = values[index] + splitter - splitter;
            lows[index] = values[index] - high;
            values[index] = high;
        }
    }

    private void addExactly(double[] totals) {
        for (int place = first; place < end; place++) {
            sums.addShort(place, totals[place]);
        }
    }

    private void addEachPartner(StencilLine line) {
        YieldPoint.offer();
        for (int column = 0; column < GridPatch.COLUMNS; column++) {
            for (int index = line.from()[column]; index < line.to()[column]; index++) {
                sums.add(line.row() * GridPatch.COLUMNS + column, canvas.values[index]);
            }
        }
    }

    private void roundSums() {
        for (int place = first; place < end; place++) {
            double sum = sums.round(place);
            result[place] = Double.isFinite(sum) ? sum : Double.NaN;
        }
        sums.clearBelow(end);
    }

    /** Without values, this is zero over zero. Adding zero mends a minus zero. */
    private double[] means(double[] counts) {
        for (int place = first; place < end; place++) {
            result[place] = result[place] / counts[place] + 0.0;
        }
        return result;
    }

    /** Likewise. */
    private double[] sumsOrMissing(double[] counts) {
        for (int place = first; place < end; place++) {
            result[place] += 0 / counts[place];
        }
        return result;
    }
}
