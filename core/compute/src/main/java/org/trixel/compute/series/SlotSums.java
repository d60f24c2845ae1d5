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

    /** Adds each product as if it were never rounded. The last two arrays are scratch space. */
    void addProducts(double[] lefts, double[] rights, Slices slices, double[] products, double[] errors) {
        switch (SliceLoops.best().multiply(lefts, rights, slices.entryCount(), products, errors)) {
            case EXACT -> add(products, slices);
            case ROUNDED -> {
                add(products, slices);
                add(errors, slices);
            }
            case OUT_OF_RANGE -> slices.each().forEach(slice -> addEachProduct(lefts, rights, slice));
        }
    }

    private void addEachProduct(double[] lefts, double[] rights, Slices.Slice slice) {
        for (int i = 0, entry = slice.firstEntry(); i < slice.length(); i++, entry++) {
            if (!Double.isNaN(lefts[entry]) && !Double.isNaN(rights[entry])) {
                ofGroups.addProduct(groupIndexes[slice.firstSlot() + i], lefts[entry], rights[entry]);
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
