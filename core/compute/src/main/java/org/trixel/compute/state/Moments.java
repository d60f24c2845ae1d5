package org.trixel.compute.state;

import java.util.Arrays;
import java.util.Set;
import org.trixel.compute.exact.ExactSums;
import org.trixel.compute.wire.WireReader;
import org.trixel.compute.wire.WireWriter;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;

/** The count of an expression's values in each group, and whichever of their sums and extremes the job needs. */
public final class Moments implements GroupState {
    enum Part {
        SUM,
        SQUARES,
        MIN,
        MAX
    }

    private final boolean hasSum;
    private final boolean hasSquares;
    private final boolean hasMin;
    private final boolean hasMax;

    private long[] counts = {};
    private final ExactSums sums = new ExactSums(0, Moments::chargeWide);
    private final ExactSums squares = new ExactSums(0, Moments::chargeWide);
    private double[] minima = {};
    private double[] maxima = {};

    Moments(Set<Part> parts) {
        hasSum = parts.contains(Part.SUM);
        hasSquares = parts.contains(Part.SQUARES);
        hasMin = parts.contains(Part.MIN);
        hasMax = parts.contains(Part.MAX);
    }

    /** Without wide sums, which are charged as they are made. */
    static int bytesPerGroup(Set<Part> parts) {
        return Long.BYTES
                + parts.stream()
                        .mapToInt(part -> switch (part) {
                            case SUM, SQUARES -> 2 * Double.BYTES + Integer.BYTES;
                            case MIN, MAX -> Double.BYTES;
                        })
                        .sum();
    }

    private static void chargeWide(long bytes) {
        MemoryAccount.current().add(MemoryUse.WIDE_SUMS, bytes);
    }

    @Override
    public void clear(int used) {
        Arrays.fill(counts, 0, used, 0);
        sums.clearBelow(hasSum ? used : 0);
        squares.clearBelow(hasSquares ? used : 0);
        Arrays.fill(minima, 0, hasMin ? used : 0, Double.POSITIVE_INFINITY);
        Arrays.fill(maxima, 0, hasMax ? used : 0, Double.NEGATIVE_INFINITY);
    }

    @Override
    public void grow(int capacity) {
        counts = Arrays.copyOf(counts, capacity);
        sums.grow(hasSum ? capacity : 0);
        squares.grow(hasSquares ? capacity : 0);
        minima = padded(minima, hasMin ? capacity : 0, Double.POSITIVE_INFINITY);
        maxima = padded(maxima, hasMax ? capacity : 0, Double.NEGATIVE_INFINITY);
    }

    private static double[] padded(double[] values, int length, double padding) {
        double[] longer = Arrays.copyOf(values, length);
        Arrays.fill(longer, values.length, length, padding);
        return longer;
    }

    @Override
    public void add(int[] slots, double[] values, int count) {
        if (hasSum) {
            sums.addEach(slots, values, count, counts);
        } else {
            countEach(slots, values, count);
        }
        for (int i = 0; hasSquares && i < count; i++) {
            if (slots[i] != NO_SLOT && !Double.isNaN(values[i])) {
                squares.addProduct(slots[i], values[i], values[i]);
            }
        }
        for (int i = 0; (hasMin || hasMax) && i < count; i++) {
            if (slots[i] != NO_SLOT) {
                addExtremes(slots[i], values[i], values[i]);
            }
        }
    }

    public boolean needsExtremes() {
        return hasMin || hasMax;
    }

    public boolean needsSums() {
        return hasSum;
    }

    public boolean needsSquares() {
        return hasSquares;
    }

    public void addCounts(int[] slots, long[] more, int count) {
        for (int i = 0; i < count; i++) {
            if (slots[i] != NO_SLOT) {
                counts[slots[i]] += more[i];
            }
        }
    }

    public void addSums(int[] slots, double[] more, int count) {
        sums.addTotals(slots, more, count);
    }

    public void addSquares(int[] slots, double[] more, int count) {
        squares.addTotals(slots, more, count);
    }

    private void countEach(int[] slots, double[] values, int count) {
        for (int i = 0; i < count; i++) {
            if (slots[i] != NO_SLOT && !Double.isNaN(values[i])) {
                counts[slots[i]]++;
            }
        }
    }

    @Override
    public void addRepeated(int slot, double value, long times) {
        counts[slot] += times;
        addExtremes(slot, value, value);
        if (hasSum && value != 0) {
            sums.addProduct(slot, value, (double) times);
        }
        if (hasSquares && value != 0) {
            addSquareRepeated(slot, value, times);
        }
    }

    private void addSquareRepeated(int slot, double value, long times) {
        if (value == (float) value) {
            // The square of a float32 is a float64.
            squares.addProduct(slot, value * value, (double) times);
            return;
        }
        for (long i = 0; i < times; i++) {
            squares.addProduct(slot, value, value);
        }
    }

    /** NaN changes neither. */
    public void addExtremes(int slot, double least, double greatest) {
        if (hasMin && least < minima[slot]) {
            minima[slot] = least;
        }
        if (hasMax && greatest > maxima[slot]) {
            maxima[slot] = greatest;
        }
    }

    private boolean isEmpty(int slot) {
        return counts[slot] == 0;
    }

    @Override
    public void markFilled(boolean[] flags) {
        for (int slot = 0; slot < flags.length; slot++) {
            flags[slot] |= !isEmpty(slot);
        }
    }

    @Override
    public int write(int[] slots, WireWriter out) {
        long[] column = out.column(slots.length);
        for (int i = 0; i < slots.length; i++) {
            column[i] = counts[slots[i]];
        }
        out.writeColumn(slots.length);
        if (hasSum) {
            sums.write(slots, out);
        }
        if (hasSquares) {
            squares.write(slots, out);
        }
        if (hasMin) {
            out.writeColumn(minima, 0, 1, slots);
        }
        if (hasMax) {
            out.writeColumn(maxima, 0, 1, slots);
        }
        return 0;
    }

    /** Adds the states of as many groups as were written together. */
    public void merge(int[] slots, WireReader in) {
        addCounts(slots, in.readColumn(slots.length), slots.length);
        if (hasSum) {
            sums.merge(slots, in);
        }
        if (hasSquares) {
            squares.merge(slots, in);
        }
        if (hasMin) {
            long[] least = in.readColumn(slots.length);
            for (int i = 0; i < slots.length; i++) {
                addExtremes(slots[i], Double.longBitsToDouble(least[i]), Double.NaN);
            }
        }
        if (hasMax) {
            long[] greatest = in.readColumn(slots.length);
            for (int i = 0; i < slots.length; i++) {
                addExtremes(slots[i], Double.NaN, Double.longBitsToDouble(greatest[i]));
            }
        }
    }

    @Override
    public long bytesHeld() {
        return 8L * (counts.length + minima.length + maxima.length) + sums.bytesHeld() + squares.bytesHeld();
    }

    double count(int slot) {
        return (double) counts[slot];
    }

    double sum(int slot) {
        return isEmpty(slot) ? Double.NaN : finite(sums.round(slot));
    }

    double variance(int slot) {
        return isEmpty(slot) ? Double.NaN : finite(ExactSums.variance(sums, squares, slot, counts[slot]));
    }

    double min(int slot) {
        return finite(minima[slot]);
    }

    double max(int slot) {
        return finite(maxima[slot]);
    }

    static double finite(double value) {
        return Double.isFinite(value) ? value : Double.NaN;
    }
}
