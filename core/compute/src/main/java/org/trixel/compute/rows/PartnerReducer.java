package org.trixel.compute.rows;

import static org.trixel.compute.rows.loops.WordLoops.STRIPS;
import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.rows.Sheet.LANES;

import org.jspecify.annotations.Nullable;
import org.trixel.compute.exact.ExactSums;
import org.trixel.compute.rows.loops.Fold;
import org.trixel.compute.rows.loops.LimbLoops;
import org.trixel.compute.rows.loops.RegisterLoops;
import org.trixel.compute.rows.loops.SweepLoops;
import org.trixel.job.join.Match;
import org.trixel.job.join.Reduce;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.rows.Slots;

/**
 * Gives a join's values for one driving row: it runs a {@link Sweep} over the {@link RowRing} at each level, and then
 * folds each step's levels. Sums are exact: they are in {@link LimbPlanes}, or else are made one by one.
 */
final class PartnerReducer {
    private static final int STRIDE = LimbLoops.STRIDE;
    private static final int SIZE = Slots.MAX * STRIDE;
    private static final int[] ZEROS = new int[SIZE];

    private final RowRing ring;
    private final @Nullable Reduce reduce;
    private final int[] levels = new int[STRIPS];
    private final int[] offsets = new int[Slots.MAX];
    private final int[][] own = {{}, {}, {}, {}, {}};
    private final int[][] totals = new int[own.length][];
    private int[] intsByLevel = {};
    private int[] intRow = {};
    private double[] results = {};
    private double[] byLevel = {};
    private double[] doubleRow = {};

    @SuppressWarnings("NullAway.Init") // Set by enter().
    private Sweep sweep;

    @SuppressWarnings("NullAway.Init") // Set by enter().
    private StepMap map;

    PartnerReducer(RowRing ring, Match match) {
        this.ring = ring;
        reduce = match instanceof Match.Reducing reducing ? reducing.reduce() : null;
    }

    void enter(Sweep nextSweep, StepMap nextMap, int layer) {
        sweep = nextSweep;
        map = nextMap;
        ring.enter(sweep, map, layer, reduce);
        if (ring.hasLimbs) {
            intRow = Scratch.withRoom(intRow, ring.rowSize());
            intsByLevel = Scratch.withRoom(intsByLevel, map.isOneToOne ? 0 : SIZE);
        } else {
            results = Scratch.withRoom(results, SIZE);
            doubleRow = Scratch.withRoom(doubleRow, reduce == null ? 0 : ring.rowSize());
            byLevel = Scratch.withRoom(byLevel, map.isOneToOne || reduce == null ? 0 : SIZE);
        }
    }

    /** Whether partners that are all +0 give +0. */
    boolean keepsZeros() {
        return reduce != Reduce.COUNT;
    }

    /**
     * Writes a row's values into a register, as {@link Operand#write} does.
     *
     * @param steps those that each strip wants
     * @param first the slot of the row's step 0
     */
    void write(int row, int[] steps, boolean hasGaps, int[] words, int first, int[] entries, double[] register) {
        for (int strip = 0; strip < STRIPS; strip++) {
            levels[strip] = map.isOneToOne ? steps[strip] : 0;
            for (int left = map.isOneToOne ? 0 : steps[strip]; left != 0; left &= left - 1) {
                levels[strip] |= map.levelsOfStep[Integer.numberOfTrailingZeros(left)];
            }
        }
        if (reduce != null && ring.hasLimbs) {
            sum(row, steps, hasGaps);
            finish(reduce, row, steps, words, first, entries, register);
        } else {
            findValues(row, steps);
            copy(row, steps, words, first, entries, register);
        }
    }

    private void sum(int row, int[] steps, boolean hasGaps) {
        for (int plane = 0; plane < own.length; plane++) {
            totals[plane] = ZEROS;
            if (ring.limbs.has(plane) && (hasGaps || plane != LimbPlanes.MISSING)) {
                int[] out = totals[plane] = own[plane] = Scratch.withRoom(own[plane], SIZE);
                sweep.sum(ring, ring.limbs.planes[plane], row, levels, intRow, map.isOneToOne ? out : intsByLevel);
                forEachStep(
                        steps,
                        (x, at, count) -> LimbLoops.best().add(intsByLevel, x, 0, offsets, count, 1, out, at, 0));
            }
        }
    }

    private interface StepAction {
        void accept(int x, int at, int count);
    }

    /** Unless levels are steps: for each strip and step, with the offsets of so many levels. */
    private void forEachStep(int[] steps, StepAction action) {
        for (int any = map.isOneToOne ? 0 : steps[0] | steps[1] | steps[2] | steps[3]; any != 0; any &= any - 1) {
            int step = Integer.numberOfTrailingZeros(any);
            int count = 0;
            for (int left = map.levelsOfStep[step]; left != 0; left &= left - 1) {
                offsets[count++] = STRIDE * Integer.numberOfTrailingZeros(left);
            }
            for (int x = 0; x < COLUMNS; x += LANES) {
                if ((steps[x / LANES] >>> step & 1) != 0) {
                    action.accept(x, step * STRIDE + x, count);
                }
            }
        }
    }

    private void finish(Reduce how, int row, int[] steps, int[] words, int first, int[] entries, double[] register) {
        LimbLoops loops = LimbLoops.best();
        double[] counts = sweep.counts(row);
        for (int strip = 0, to = 0; strip < STRIPS; to += LANES * Integer.bitCount(entries[strip++])) {
            for (int left = steps[strip], some; left != 0; left &= ~some) {
                some = map.isOneToOne ? left : left & -left;
                int times = Integer.bitCount(map.levelsOfStep[Integer.numberOfTrailingZeros(left)]);
                loops.finish(
                        how,
                        totals,
                        ring.limbs.units,
                        counts,
                        times,
                        words,
                        strip * LANES,
                        first,
                        some,
                        entries[strip],
                        register,
                        to);
            }
        }
    }

    /** Leaves them in the results by step; or by level, if they are single partners' own. */
    private void findValues(int row, int[] steps) {
        if (reduce == null) {
            if (!sweep.isShifted()) {
                sweep.fold(Fold.REPLACE, ring, row, levels, doubleRow, results);
            }
        } else if (reduce == Reduce.MIN || reduce == Reduce.MAX) {
            Fold fold = reduce == Reduce.MIN ? Fold.LEAST : Fold.GREATEST;
            SweepLoops loops = SweepLoops.best();
            sweep.fold(fold, ring, row, levels, doubleRow, map.isOneToOne ? results : byLevel);
            forEachStep(steps, (x, at, count) -> loops.fold(fold, byLevel, x, 0, offsets, count, 1, results, at, 0));
            for (int strip = 0; strip < STRIPS; strip++) {
                loops.settle(steps[strip], results, strip * LANES, STRIDE);
            }
        } else {
            sumOneByOne(row, steps);
        }
    }

    private void copy(int row, int[] steps, int[] words, int first, int[] entries, double[] register) {
        boolean isInRing = reduce == null && sweep.isShifted() && sweep.partnerRows(row).length > 0;
        int stride = isInRing ? ring.stride : STRIDE;
        int start = isInRing ? ring.row(sweep.partnerRows(row)[0]).start + sweep.shift() : 0;
        int absent = reduce != null ? 0 : sweep.isShifted() && !isInRing ? -1 : map.unmatched;
        for (int any = (steps[0] | steps[1] | steps[2] | steps[3]) & ~absent; any != 0; any &= any - 1) {
            int step = Integer.numberOfTrailingZeros(any);
            offsets[first + step] =
                    stride * (reduce == null ? Integer.numberOfTrailingZeros(map.levelsOfStep[step]) : step);
        }
        RegisterLoops loops = RegisterLoops.best();
        for (int strip = 0, to = 0; strip < STRIPS; to += LANES * Integer.bitCount(entries[strip++])) {
            int x = strip * LANES;
            if (steps[strip] != 0) {
                int slots = (steps[strip] & ~absent) << first;
                loops.copy(
                        isInRing ? ring.values : results,
                        start + x,
                        offsets,
                        words,
                        x,
                        slots,
                        entries[strip],
                        register,
                        to,
                        LANES);
            }
            if ((steps[strip] & absent) != 0) {
                DecodedLine.widenZeros(ZEROS, x, (steps[strip] & absent) << first, entries[strip], register, to, LANES);
            }
        }
    }

    private void sumOneByOne(int row, int[] steps) {
        ExactSums sum = new ExactSums(1);
        int[] count = {0};
        for (int x = 0; x < COLUMNS; x++) {
            YieldPoint.offer();
            for (int left = steps[x / LANES]; left != 0; left &= left - 1) {
                int step = Integer.numberOfTrailingZeros(left);
                sum.clearBelow(1);
                count[0] = 0;
                sweep.forEachPartner(row, x, (other, column) -> {
                    for (int each = map.levelsOfStep[step]; each != 0; each &= each - 1) {
                        int level = Integer.numberOfTrailingZeros(each);
                        double value = ring.values[ring.row(other).start + level * ring.stride + column];
                        if (Double.isFinite(value)) {
                            sum.add(0, value);
                            count[0]++;
                        }
                    }
                });
                double total = count[0] > 0 && Double.isFinite(sum.round(0)) ? sum.round(0) : Double.NaN;
                results[step * STRIDE + x] = reduce == Reduce.MEAN ? total / count[0] : total;
            }
        }
    }
}
