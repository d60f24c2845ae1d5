package org.trixel.compute.series;

import java.util.Arrays;
import org.trixel.compute.exact.ExactSums;

/** A double-double for each slot of a {@link GroupMatrix}. Nothing rounds: a term that one cannot take goes straight to its group. */
final class SlotSums {
    static final int BYTES_PER_SLOT = 2 * Double.BYTES;

    private final ExactSums ofGroups;
    private final int[] groupIndexes;
    private final double[] highs;
    private final double[] lows;

    /** @param groupIndexes by slot. They must not change while it holds any terms. */
    SlotSums(ExactSums ofGroups, int[] groupIndexes) {
        this.ofGroups = ofGroups;
        this.groupIndexes = groupIndexes;
        highs = new double[groupIndexes.length];
        lows = new double[groupIndexes.length];
    }

    /** Takes a term for each entry, and skips those that are NaN. */
    void add(double[] terms, Slices slices) {
        SliceLoops loops = SliceLoops.best();
        for (Slices.Slice slice : slices.each()) {
            for (int i = 0; (i = loops.add(terms, slice, i, highs, lows)) < slice.length(); i++) {
                ofGroups.add(groupIndexes[slice.firstSlot() + i], terms[slice.firstEntry() + i]);
            }
        }
    }

    /** Adds the sums to their groups, and starts again. */
    void flush() {
        for (int slot = 0; slot < groupIndexes.length; slot++) {
            ofGroups.add(groupIndexes[slot], highs[slot], lows[slot]);
        }
        Arrays.fill(highs, 0);
        Arrays.fill(lows, 0);
    }
}
