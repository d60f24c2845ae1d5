package org.trixel.compute.state;

import static com.google.common.base.Preconditions.checkState;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import org.trixel.compute.exact.CentralMoments;
import org.trixel.compute.exact.ExactSums;
import org.trixel.compute.wire.WireReader;
import org.trixel.compute.wire.WireWriter;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;

/**
 * The mergeable state behind most aggregates of one value: for each group, the count of an expression's values, and
 * whichever {@link Part}s the job needs. Sums are exact, so states may be merged in any order.
 *
 * <p>The general path calls {@link #add} and {@link #addRepeated}, which compute every part. A fast path computes
 * totals of its own and adds them part by part, so it must first check {@link #needsOnly}.
 */
public final class Moments implements ValueState, MergedState {
    /** What may be kept besides the count. A new part is computed here alone, until a fast path lists it. */
    public enum Part {
        SUM,
        SQUARES,
        MIN,
        MAX
    }

    public static final Set<Part> SUBTRACTABLE_PARTS = Set.of(Part.SUM, Part.SQUARES);

    private final EnumSet<Part> parts = EnumSet.noneOf(Part.class);
    private final boolean hasSum;
    private final boolean hasSquares;
    private final boolean hasMin;
    private final boolean hasMax;

    private long[] counts = {};
    private final ExactSums sums = new ExactSums(0, Moments::chargeWide);
    private final ExactSums squares = new ExactSums(0, Moments::chargeWide);
    private final CentralMoments spread = new CentralMoments(sums, sums, squares);
    private double[] minima = {};
    private double[] maxima = {};

    public Moments(Set<Part> parts) {
        this.parts.addAll(parts);
        hasSum = parts.contains(Part.SUM);
        hasSquares = parts.contains(Part.SQUARES);
        hasMin = parts.contains(Part.MIN);
        hasMax = parts.contains(Part.MAX);
    }

    /** The bytes that each group takes, without wide sums, which are charged as they are made. */
    static int bytesPerGroup(Set<Part> parts) {
        return Long.BYTES
                + parts.stream()
                        .mapToInt(part -> switch (part) {
                            case SUM, SQUARES -> 2 * Double.BYTES + Integer.BYTES;
                            case MIN, MAX -> Double.BYTES;
                        })
                        .sum();
    }

    static void chargeWide(long bytes) {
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

    static double[] padded(double[] values, int length, double padding) {
        double[] longer = Arrays.copyOf(values, length);
        Arrays.fill(longer, values.length, length, padding);
        return longer;
    }

    @Override
    public void add(int[] groupIndexes, double[] values, int count) {
        if (hasSum) {
            sums.addEach(groupIndexes, values, count, counts);
        } else {
            countEach(groupIndexes, values, count);
        }
        for (int i = 0; hasSquares && i < count; i++) {
            if (groupIndexes[i] != NO_GROUP && !Double.isNaN(values[i])) {
                squares.addProduct(groupIndexes[i], values[i], values[i]);
            }
        }
        for (int i = 0; (hasMin || hasMax) && i < count; i++) {
            if (groupIndexes[i] != NO_GROUP) {
                addExtremes(groupIndexes[i], values[i], values[i]);
            }
        }
    }

    /**
     * Whether a fast path that computes these parts and the count may serve this state. Every caller of {@link
     * #addCounts} and its like must ask first, since it would leave any other part out.
     */
    public boolean needsOnly(Set<Part> supported) {
        return supported.containsAll(parts);
    }

    public boolean needs(Part part) {
        return parts.contains(part);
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

    public void addCount(int groupIndex, long more) {
        counts[groupIndex] += more;
    }

    /** For a fast path to add to, if it {@link #needsSums}. */
    public ExactSums sums() {
        return sums;
    }

    /** Adds {@code units[i] * 2^exponent} to each group's sum, or to its sum of squares. */
    public void addFixed(Part part, int[] groupIndexes, long[] units, int count, int exponent) {
        (part == Part.SUM ? sums : squares).addFixed(groupIndexes, units, count, exponent);
    }

    /** Counts nothing. */
    public void addToSum(int groupIndex, double value, long times) {
        sums.addProduct(groupIndex, value, (double) times);
    }

    public void addCounts(int[] groupIndexes, long[] more, int count) {
        for (int i = 0; i < count; i++) {
            if (groupIndexes[i] != NO_GROUP) {
                counts[groupIndexes[i]] += more[i];
            }
        }
    }

    public void addSums(int[] groupIndexes, double[] more, int count) {
        sums.addTotals(groupIndexes, more, count);
    }

    public void addSquares(int[] groupIndexes, double[] more, int count) {
        squares.addTotals(groupIndexes, more, count);
    }

    private void countEach(int[] groupIndexes, double[] values, int count) {
        for (int i = 0; i < count; i++) {
            if (groupIndexes[i] != NO_GROUP && !Double.isNaN(values[i])) {
                counts[groupIndexes[i]]++;
            }
        }
    }

    @Override
    public void addRepeated(int groupIndex, double value, long times) {
        counts[groupIndex] += times;
        addExtremes(groupIndex, value, value);
        if (hasSum && value != 0) {
            sums.addProduct(groupIndex, value, (double) times);
        }
        if (hasSquares && value != 0) {
            addSquareRepeated(groupIndex, value, times);
        }
    }

    private void addSquareRepeated(int groupIndex, double value, long times) {
        if (value == (float) value) {
            // The square of a float32 is a float64.
            squares.addProduct(groupIndex, value * value, (double) times);
            return;
        }
        for (long i = 0; i < times; i++) {
            squares.addProduct(groupIndex, value, value);
        }
    }

    /** Updates a group's minimum and maximum. NaN changes neither. */
    public void addExtremes(int groupIndex, double least, double greatest) {
        if (hasMin && least < minima[groupIndex]) {
            minima[groupIndex] = least;
        }
        if (hasMax && greatest > maxima[groupIndex]) {
            maxima[groupIndex] = greatest;
        }
    }

    private boolean isEmpty(int groupIndex) {
        return counts[groupIndex] == 0;
    }

    @Override
    public void markFilled(long[] bits, int used) {
        Bitmaps.addCounted(bits, counts, used);
    }

    @Override
    public int write(int[] groupIndexes, WireWriter out) {
        long[] column = out.column(groupIndexes.length);
        for (int i = 0; i < groupIndexes.length; i++) {
            column[i] = counts[groupIndexes[i]];
        }
        out.writeColumn(groupIndexes.length);
        if (hasSum) {
            sums.write(groupIndexes, out);
        }
        if (hasSquares) {
            squares.write(groupIndexes, out);
        }
        if (hasMin) {
            out.writeColumn(minima, 0, 1, groupIndexes);
        }
        if (hasMax) {
            out.writeColumn(maxima, 0, 1, groupIndexes);
        }
        return 0;
    }

    @Override
    public void merge(int[] groupIndexes, WireReader in) {
        mergeTotals(groupIndexes, in, 1);
        if (hasMin) {
            long[] least = in.readColumn(groupIndexes.length);
            for (int i = 0; i < groupIndexes.length; i++) {
                if (groupIndexes[i] != NO_GROUP) {
                    addExtremes(groupIndexes[i], Double.longBitsToDouble(least[i]), Double.NaN);
                }
            }
        }
        if (hasMax) {
            long[] greatest = in.readColumn(groupIndexes.length);
            for (int i = 0; i < groupIndexes.length; i++) {
                if (groupIndexes[i] != NO_GROUP) {
                    addExtremes(groupIndexes[i], Double.NaN, Double.longBitsToDouble(greatest[i]));
                }
            }
        }
    }

    /** The inverse of {@link #merge}, for values that were added before. */
    public void subtract(int[] groupIndexes, WireReader in) {
        checkState(needsOnly(SUBTRACTABLE_PARTS), "Values cannot be taken out of %s", parts);
        mergeTotals(groupIndexes, in, -1);
    }

    /** Likewise, for one finite value. */
    public void subtract(int groupIndex, double value) {
        checkState(!needsExtremes(), "A value cannot be taken out of a minimum or a maximum");
        counts[groupIndex]--;
        if (hasSum) {
            sums.addShort(groupIndex, -value);
        }
        if (hasSquares) {
            squares.addProduct(groupIndex, -value, value);
        }
    }

    private void mergeTotals(int[] groupIndexes, WireReader in, int sign) {
        long[] more = in.readColumn(groupIndexes.length);
        for (int i = 0; sign < 0 && i < more.length; i++) {
            more[i] = -more[i];
        }
        addCounts(groupIndexes, more, groupIndexes.length);
        if (hasSum) {
            sums.merge(groupIndexes, in, sign);
        }
        if (hasSquares) {
            squares.merge(groupIndexes, in, sign);
        }
    }

    @Override
    public long bytesHeld() {
        return 8L * (counts.length + minima.length + maxima.length) + sums.bytesHeld() + squares.bytesHeld();
    }

    double count(int groupIndex) {
        return (double) counts[groupIndex];
    }

    // These three are finishers. They have no branch, since empty groups come in no order; 0 / 0 makes those missing.

    void counts(int[] groupIndexes, int from, int count, double[] values) {
        for (int i = 0; i < count; i++) {
            values[i] = count(groupIndexes[from + i]);
        }
    }

    void sums(int[] groupIndexes, int from, int count, double[] values) {
        sums.roundEach(groupIndexes, from, count, values);
        for (int i = 0; i < count; i++) {
            values[i] += 0 / count(groupIndexes[from + i]);
        }
    }

    void means(int[] groupIndexes, int from, int count, double[] values) {
        sums.roundEach(groupIndexes, from, count, values);
        for (int i = 0; i < count; i++) {
            values[i] = values[i] / count(groupIndexes[from + i]) + 0.0;
        }
    }

    double variance(int groupIndex) {
        return isEmpty(groupIndex) ? Double.NaN : finite(spread.covariance(groupIndex, counts[groupIndex]));
    }

    double standardDeviation(int groupIndex) {
        return Math.sqrt(variance(groupIndex));
    }

    double min(int groupIndex) {
        return finite(minima[groupIndex]);
    }

    double max(int groupIndex) {
        return finite(maxima[groupIndex]);
    }

    static double finite(double value) {
        return Double.isFinite(value) ? value : Double.NaN;
    }
}
