package org.trixel.compute.series;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.eval.ExpressionProgram;
import org.trixel.compute.state.PairMoments;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;

/** As {@link SlotTotals}, for the pairs behind {@code cov}, {@code slope} and {@code corr}. */
final class SlotPairs {
    static final int BYTES_PER_SLOT = Double.BYTES + 5 * SlotSums.BYTES_PER_SLOT;

    /** Scratch space, which all the pairs of a scan share. */
    static final class Scratch {
        private final double[] firsts = new double[ExpressionProgram.LENGTH];
        private final double[] seconds = new double[ExpressionProgram.LENGTH];
        private final double[] products = new double[ExpressionProgram.LENGTH];
        private final double[] errors = new double[ExpressionProgram.LENGTH];

        Scratch() {
            MemoryAccount.current().add(MemoryUse.FORMULAS, 4L * Double.BYTES * ExpressionProgram.LENGTH);
        }
    }

    private final PairMoments state;
    private final int[] groupIndexes;
    private final double[] counts;
    private final SlotSums firstSums;
    private final SlotSums secondSums;
    private final SlotSums products;
    private final @Nullable SlotSums firstSquares;
    private final @Nullable SlotSums secondSquares;

    /** @param groupIndexes by slot. They must not change while it holds any values. */
    SlotPairs(PairMoments state, int[] groupIndexes) {
        this.state = state;
        this.groupIndexes = groupIndexes;
        counts = new double[groupIndexes.length];
        PairMoments.Sums sums = state.sums();
        firstSums = new SlotSums(sums.firsts(), groupIndexes);
        secondSums = new SlotSums(sums.seconds(), groupIndexes);
        products = new SlotSums(sums.products(), groupIndexes);
        firstSquares = sums.firstSquares() == null ? null : new SlotSums(sums.firstSquares(), groupIndexes);
        secondSquares = sums.secondSquares() == null ? null : new SlotSums(sums.secondSquares(), groupIndexes);
    }

    /** Takes a pair for each entry. */
    void add(double[] firsts, double[] seconds, Slices slices, Scratch scratch) {
        keepWherePresent(firsts, seconds, slices.entryCount(), scratch.firsts);
        keepWherePresent(seconds, firsts, slices.entryCount(), scratch.seconds);
        for (Slices.Slice slice : slices.each()) {
            SliceLoops.best().count(scratch.firsts, slice, 0, counts);
        }
        firstSums.add(scratch.firsts, slices);
        secondSums.add(scratch.seconds, slices);
        products.addProducts(firsts, seconds, slices, scratch.products, scratch.errors);
        if (firstSquares != null) {
            firstSquares.addProducts(scratch.firsts, scratch.firsts, slices, scratch.products, scratch.errors);
        }
        if (secondSquares != null) {
            secondSquares.addProducts(scratch.seconds, scratch.seconds, slices, scratch.products, scratch.errors);
        }
    }

    private static void keepWherePresent(double[] values, double[] others, int count, double[] kept) {
        for (int i = 0; i < count; i++) {
            kept[i] = values[i] + 0 * others[i];
        }
    }

    /** Adds the totals to their groups, and starts again. */
    void flush() {
        for (int slot = 0; slot < groupIndexes.length; slot++) {
            state.addCount(groupIndexes[slot], (long) counts[slot]);
        }
        Arrays.fill(counts, 0);
        for (SlotSums sums : Arrays.asList(firstSums, secondSums, products, firstSquares, secondSquares)) {
            if (sums != null) {
                sums.flush();
            }
        }
    }
}
