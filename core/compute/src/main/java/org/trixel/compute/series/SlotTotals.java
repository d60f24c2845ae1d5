package org.trixel.compute.series;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.trixel.compute.eval.ExpressionProgram;
import org.trixel.compute.state.Moments;

/**
 * The totals of one state for each slot of a {@link GroupMatrix}, which have not been added to their groups yet. Nothing
 * rounds: values that a double-double cannot take go straight to the state.
 */
final class SlotTotals {
    static final Set<Moments.Part> SUPPORTED_PARTS = EnumSet.of(Moments.Part.SUM, Moments.Part.MIN, Moments.Part.MAX);

    /** Scratch space, which all totals of a scan share. */
    static final class Scratch {
        static final int BYTES = 3 * Double.BYTES * ExpressionProgram.LENGTH;

        private final double[] padded = new double[ExpressionProgram.LENGTH];
        private final double[] sums = new double[2 * ExpressionProgram.LENGTH];
    }

    private final Moments state;
    private final List<Slices> slices;
    private final int[] groupIndexes;
    private final double[] counts;

    /** For each of the slices, as {@link SliceLoops#add} takes them. */
    private final double[][] sums;

    private final double[] negatedMinima;
    private final double[] maxima;

    /** @param groupIndexes by slot. They must not change while it holds any values. */
    SlotTotals(Moments state, GroupMatrix matrix, int[] groupIndexes) {
        this.state = state;
        this.groupIndexes = groupIndexes;
        slices = matrix.slices();
        counts = new double[slices.getLast().endSlot()];
        sums = new double[state.needsSums() ? slices.size() : 0][];
        Arrays.setAll(
                sums,
                part -> new double
                        [2 * (slices.get(part).endSlot() - slices.get(part).firstSlot())]);
        maxima = new double[state.needs(Moments.Part.MAX) ? counts.length : 0];
        negatedMinima = new double[state.needs(Moments.Part.MIN) ? counts.length : 0];
        clearExtremes();
    }

    static int bytesPerSlot(Moments state) {
        return Double.BYTES * (1 + (state.needsSums() ? 2 : 0) + (state.needsExtremes() ? 2 : 0));
    }

    /** Takes the values of the entries of one of the matrix's {@link GroupMatrix#slices}. */
    void add(int part, double[] values, Scratch scratch) {
        Slices some = slices.get(part);
        SliceLoops loops = SliceLoops.best();
        loops.count(values, some, counts, scratch.padded);
        if (maxima.length > 0) {
            loops.raise(scratch.padded, 1, some, maxima);
        }
        if (negatedMinima.length > 0) {
            loops.raise(scratch.padded, -1, some, negatedMinima);
        }
        if (!state.needsSums()) {
            return;
        }
        if (loops.add(scratch.padded, some, sums[part], scratch.sums)) {
            System.arraycopy(scratch.sums, 0, sums[part], 0, sums[part].length);
        } else {
            addEach(some, scratch.padded);
        }
    }

    private void addEach(Slices some, double[] padded) {
        for (int slot = some.firstSlot(), at = 0; slot < some.endSlot(); slot += Slices.WIDTH) {
            for (int end = at + Slices.WIDTH * (int) some.lengths()[slot]; at < end; at++) {
                if (!Double.isNaN(padded[at])) {
                    state.addSum(groupIndexes[slot + at % Slices.WIDTH], padded[at], 0);
                }
            }
        }
    }

    /** Adds the totals to their groups, and starts again. */
    void flush() {
        for (int slot = 0; slot < groupIndexes.length; slot++) {
            state.addCount(groupIndexes[slot], (long) counts[slot]);
        }
        Arrays.fill(counts, 0);
        for (int part = 0; part < sums.length; part++) {
            flushSums(slices.get(part).firstSlot(), sums[part]);
        }
        for (int slot = 0; maxima.length > 0 && slot < groupIndexes.length; slot++) {
            state.addExtremes(groupIndexes[slot], Double.NaN, maxima[slot]);
        }
        for (int slot = 0; negatedMinima.length > 0 && slot < groupIndexes.length; slot++) {
            state.addExtremes(groupIndexes[slot], -negatedMinima[slot], Double.NaN);
        }
        clearExtremes();
    }

    private void clearExtremes() {
        Arrays.fill(maxima, Double.NEGATIVE_INFINITY);
        Arrays.fill(negatedMinima, Double.NEGATIVE_INFINITY);
    }

    private void flushSums(int firstSlot, double[] parts) {
        for (int slot = 0, end = Math.min(parts.length / 2, groupIndexes.length - firstSlot); slot < end; slot++) {
            int high = slot + (slot & -Slices.WIDTH);
            state.addSum(groupIndexes[firstSlot + slot], parts[high], parts[high + Slices.WIDTH]);
        }
        Arrays.fill(parts, 0);
    }
}
