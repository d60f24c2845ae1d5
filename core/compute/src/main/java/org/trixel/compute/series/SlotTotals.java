package org.trixel.compute.series;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.state.Moments;

/** The totals of one state for each slot of a {@link GroupMatrix}, which have not been added to their groups yet. */
final class SlotTotals {
    static final Set<Moments.Part> SUPPORTED_PARTS = EnumSet.of(Moments.Part.SUM, Moments.Part.MIN, Moments.Part.MAX);

    private final Moments state;
    private final int[] groupIndexes;
    private final double[] counts;
    private final @Nullable SlotSums sums;
    private final double[] negatedMinima;
    private final double[] maxima;

    /** @param groupIndexes by slot. They must not change while it holds any values. */
    SlotTotals(Moments state, int[] groupIndexes) {
        this.state = state;
        this.groupIndexes = groupIndexes;
        counts = new double[groupIndexes.length];
        sums = state.needsSums() ? new SlotSums(state.sums(), groupIndexes) : null;
        maxima = new double[state.needs(Moments.Part.MAX) ? counts.length : 0];
        negatedMinima = new double[state.needs(Moments.Part.MIN) ? counts.length : 0];
        clearExtremes();
    }

    static int bytesPerSlot(Moments state) {
        return Double.BYTES * (state.needsExtremes() ? 3 : 1) + (state.needsSums() ? SlotSums.BYTES_PER_SLOT : 0);
    }

    /** Takes a value for each entry. */
    void add(double[] values, Slices slices) {
        SliceLoops loops = SliceLoops.best();
        for (Slices.Slice slice : slices.each()) {
            loops.count(values, slice, 0, counts);
            if (maxima.length > 0) {
                loops.raise(values, 1, slice, 0, maxima);
            }
            if (negatedMinima.length > 0) {
                loops.raise(values, -1, slice, 0, negatedMinima);
            }
        }
        if (sums != null) {
            sums.add(values, slices);
        }
    }

    /** Adds the totals to their groups, and starts again. */
    void flush() {
        for (int slot = 0; slot < groupIndexes.length; slot++) {
            state.addCount(groupIndexes[slot], (long) counts[slot]);
        }
        Arrays.fill(counts, 0);
        if (sums != null) {
            sums.flush();
        }
        for (int slot = 0; slot < maxima.length; slot++) {
            state.addExtremes(groupIndexes[slot], Double.NaN, maxima[slot]);
        }
        for (int slot = 0; slot < negatedMinima.length; slot++) {
            state.addExtremes(groupIndexes[slot], -negatedMinima[slot], Double.NaN);
        }
        clearExtremes();
    }

    private void clearExtremes() {
        Arrays.fill(maxima, Double.NEGATIVE_INFINITY);
        Arrays.fill(negatedMinima, Double.NEGATIVE_INFINITY);
    }
}
