package org.trixel.compute.point;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.compute.scan.GroupRouter;
import org.trixel.compute.scan.LocalGroups;
import org.trixel.compute.state.GroupState;
import org.trixel.compute.state.Moments;
import org.trixel.piece.Layer;
import org.trixel.piece.Patch;
import org.trixel.piece.codec.bitmap.BitStreams;

/**
 * A fast path of {@link PointScanner} for counts and sums: pre-aggregates a patch's values by local group (see
 * {@link LocalGroups}), in fixed point, with one addition of longs for each value. A group's state is then visited once
 * for each patch.
 *
 * <p>It never rounds: a value is taken only if it is a whole number of <i>units</i> below 2^40, and then 2,048 of them
 * leave room for their count in the highest bits. Other values, and states that need more than a sum, go through the
 * {@link GroupRouter} one by one.
 */
final class LocalGroupTotals {
    private static final Set<Moments.Part> SUPPORTED_PARTS = EnumSet.of(Moments.Part.SUM);

    private static final int VALUE_BITS = 40;
    private static final int COUNT_SHIFT = 52;

    /** How many times 2 a value may be larger than those that were sampled. */
    private static final int HEADROOM_BITS = 5;

    private static final int SAMPLES = 4;

    private final GroupRouter router;
    private final long[] totals = new long[Patch.MAX_CELLS];
    private final long[] counts = new long[Patch.MAX_CELLS];
    private final double[] sums = new double[Patch.MAX_CELLS];
    private final int[] filledLocalGroups = new int[Patch.MAX_CELLS];
    private final List<int[]> eachItself =
            List.of(IntStream.range(0, Patch.MAX_CELLS).toArray());
    private final int[] otherCells = new int[Patch.MAX_CELLS + Long.SIZE];
    private final double[] otherValues = new double[Patch.MAX_CELLS];
    private final float[] floats = new float[Patch.MAX_CELLS + Long.SIZE];
    private final int[] units = new int[Patch.MAX_CELLS + Long.SIZE];
    private final long[] chosen = CellBitmaps.empty();
    private final long[] chosenRanks = new long[Layer.WORDS + 1];
    private final double[] bounds = new double[2];

    LocalGroupTotals(GroupRouter router) {
        this.router = router;
    }

    /** Adds the feed's values, whose element {@code i} is of {@code cells[i]}. */
    void add(GroupRouter.Feed feed, LocalGroups placed, int period, int[] cells, int count) {
        double unit = unitFor(feed.values(), count);
        if (unit == 0 || !takes(feed.state(), placed, count)) {
            router.enter(placed, period);
            router.add(cells, count, List.of(feed));
            return;
        }
        int others = addUp(placed.sheets().getFirst(), cells, feed.values(), count, unit);
        if (others > 0) {
            router.enter(placed, period);
            router.add(otherCells, others, List.of(new GroupRouter.Feed(feed.state(), otherValues)));
        }
        flush((Moments) feed.state(), placed, period, unit);
    }

    /**
     * Adds some cells of a stored layer straight from its floats, if those are whole numbers of one unit in 31 bits, as
     * an instrument's mostly are. Otherwise it returns false, and adds nothing.
     */
    boolean addStored(
            GroupState state, LocalGroups placed, int period, Layer layer, int step, long[] cells, int count) {
        if (!takes(state, placed, count)) {
            return false;
        }
        double unit = layer.floatQuantum(step);
        layer.bound(step, bounds);
        long[] nonZero = layer.nonZero(step);
        int nonZeros = RowBitmaps.intersect(cells, nonZero, chosen);
        if (!(unit >= 0x1p-100 && unit <= 0x1p100 && Math.max(-bounds[0], bounds[1]) < 0x1p31 * unit)) {
            return false;
        }
        int[] sheet = placed.sheets().getFirst();
        // It is read by whole words of cells.
        sheet = sheet.length < Patch.MAX_CELLS ? Arrays.copyOf(sheet, Patch.MAX_CELLS) : sheet;
        PointLoops loops = PointLoops.best();
        layer.floats(step, floats, 0);
        Arrays.fill(chosenRanks, 0);
        BitStreams.extract(chosen, nonZero, chosenRanks);
        loops.pickUnits(floats, chosenRanks, (float) (1 / unit), units);
        loops.pick(sheet, chosen, otherCells);
        addUnits(otherCells, units, nonZeros);
        if (nonZeros < count) {
            countZeros(sheet, cells, layer.missing(step), loops);
        }
        flush((Moments) state, placed, period, unit);
        return true;
    }

    private void addUnits(int[] localGroupOfValue, int[] values, int count) {
        for (int i = 0; i < count; i++) {
            totals[localGroupOfValue[i]] += values[i] + (1L << COUNT_SHIFT);
        }
    }

    private void countZeros(int[] sheet, long[] cells, long[] missing, PointLoops loops) {
        Arrays.setAll(chosen, word -> cells[word] & ~chosen[word] & ~missing[word]);
        loops.pick(sheet, chosen, otherCells);
        int zeros = RowBitmaps.count(chosen);
        Arrays.fill(units, 0, zeros, 0);
        addUnits(otherCells, units, zeros);
    }

    private static boolean takes(GroupState state, LocalGroups placed, int count) {
        return state instanceof Moments moments
                && moments.needsOnly(SUPPORTED_PARTS)
                && placed.sheets().size() == 1
                && placed.groups().length <= count;
    }

    private void flush(Moments state, LocalGroups placed, int period, double unit) {
        int found = collect(placed.groups().length, unit);
        router.enter(new LocalGroups(eachItself, placed.groups()), period);
        router.withGroupIndexes(filledLocalGroups, found, groupIndexes -> {
            state.addCounts(groupIndexes, counts, found);
            if (state.needsSums()) {
                state.addSums(groupIndexes, sums, found);
            }
        });
    }

    /** A guess, which affects only speed: 0 if the values seem to have more digits than a float32. */
    private static double unitFor(double[] values, int count) {
        double largest = 0;
        for (int sample = 0; sample < SAMPLES; sample++) {
            double value = Math.abs(values[sample * count / SAMPLES]);
            if (value > 0 && value != (float) value) {
                return 0;
            }
            largest = value > largest ? value : largest;
        }
        return Math.scalb(1.0, (largest == 0 ? 0 : Math.getExponent(largest)) + 1 + HEADROOM_BITS - VALUE_BITS);
    }

    /** Returns how many values it could not take. */
    private int addUp(int[] sheet, int[] cells, double[] values, int count, double unit) {
        // Added to this, a value is rounded to units, which then stand in the lowest bits.
        double shifter = 0x1.8p52 * unit;
        long zero = Double.doubleToRawLongBits(shifter);
        int others = 0;
        for (int i = 0; i < count; i++) {
            double shifted = values[i] + shifter;
            long units = Double.doubleToRawLongBits(shifted) - zero;
            if (shifted - shifter == values[i] && units + (1L << VALUE_BITS) >>> VALUE_BITS + 1 == 0) {
                totals[sheet[cells[i]]] += units + (1L << COUNT_SHIFT);
            } else if (!Double.isNaN(values[i])) {
                otherCells[others] = cells[i];
                otherValues[others++] = values[i];
            }
        }
        return others;
    }

    /** Lists the local groups that have values, and clears the totals. */
    private int collect(int localGroupCount, double unit) {
        int found = 0;
        for (int localGroup = 0; localGroup < localGroupCount; localGroup++) {
            long count = totals[localGroup] + (1L << COUNT_SHIFT - 1) >>> COUNT_SHIFT;
            filledLocalGroups[found] = localGroup;
            counts[found] = count;
            sums[found] = (double) (totals[localGroup] - (count << COUNT_SHIFT)) * unit;
            found += (int) (-count >>> 63);
            totals[localGroup] = 0;
        }
        return found;
    }
}
