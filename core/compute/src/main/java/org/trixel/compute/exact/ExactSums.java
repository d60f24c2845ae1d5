package org.trixel.compute.exact;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.wire.WireReader;
import org.trixel.compute.wire.WireWriter;

/**
 * An array of exact sums of finite float64 values. They never round or overflow, so no order of adding or merging
 * changes a result; this is why a job's answer does not depend on how its data is placed.
 *
 * <p>Each sum is a double-double: two doubles, which hold about 106 bits, enough for almost all real data. A term that
 * they cannot take exactly goes to a {@link WideSum}, which is made only then. Not thread-safe.
 */
public final class ExactSums {
    /** Above this, the rounding error of a product is itself a float64. */
    public static final double MIN_SAFE_PRODUCT = 0x1p-900;

    private static final int HAS_LOW = 1;
    private static final int HAS_WIDE = 2;

    /** The high part of sum {@code i} at {@code 2 * i}, and its low part next to it. */
    private double[] parts;

    /** Volatile, so that sums which are final may be read while one thread adds to others. */
    private volatile @Nullable WideSum[] wide = {};

    private long wideBytes;
    private final LongConsumer onWidening;

    public ExactSums(int capacity) {
        this(capacity, _ -> {});
    }

    /** @param onWidening is told of each further amount of bytes that wide sums have taken */
    public ExactSums(int capacity, LongConsumer onWidening) {
        this.onWidening = onWidening;
        parts = new double[2 * capacity];
    }

    /** New sums are zero. */
    public void grow(int capacity) {
        parts = Arrays.copyOf(parts, 2 * capacity);
    }

    public void add(int index, double value) {
        double high = parts[2 * index];
        double low = parts[2 * index + 1];
        double newHigh = high + value;
        double error = errorOfSum(high, value, newHigh);
        double newLow = low + error;
        // An overflow on the way gives NaN, and fails this test too.
        if (errorOfSum(low, error, newLow) == 0) {
            parts[2 * index] = newHigh;
            parts[2 * index + 1] = newLow;
        } else {
            addWide(index, value, 1);
        }
    }

    /** Adds a double-double. */
    public void add(int index, double high, double low) {
        if (parts[2 * index] == 0 && parts[2 * index + 1] == 0) {
            parts[2 * index] = high;
            parts[2 * index + 1] = low;
        } else {
            add(index, high);
            add(index, low);
        }
    }

    /**
     * Adds each value to the sum at the same place in {@code indexes}, and counts it. Skips NaN and negative indexes.
     */
    public void addEach(int[] indexes, double[] values, int count, long[] counts) {
        if (count > 0 && values[0] == (float) values[0] && values[count / 2] == (float) values[count / 2]) {
            addEachShort(indexes, values, count, counts);
            return;
        }
        for (int i = 0; i < count; i++) {
            addCounted(indexes[i], values[i], counts);
        }
    }

    /** As {@link #addEach}, for finite values that are not counted. */
    public void addTotals(int[] indexes, double[] values, int count) {
        for (int i = 0; i < count; i++) {
            if (indexes[i] >= 0) {
                addShort(indexes[i], values[i]);
            }
        }
    }

    /** Adds each value in a range, times 1 or -1, to the sum of its own index. */
    public void addRange(int from, int to, double[] values, double sign) {
        for (int index = from; index < to; index++) {
            addShort(index, sign * values[index]);
        }
    }

    /** As {@link #add}, but quicker for a value with a short mantissa, and slower for others. */
    public void addShort(int index, double value) {
        if (!addsToHigh(parts, index, value)) {
            add(index, value);
        }
    }

    /** For values with short mantissas, which the high part can nearly always take alone. */
    private void addEachShort(int[] indexes, double[] values, int count, long[] counts) {
        double[] parts = this.parts;
        for (int i = 0; i < count; i++) {
            int index = indexes[i];
            if (index >= 0 && addsToHigh(parts, index, values[i])) {
                counts[index]++;
            } else {
                addCounted(index, values[i], counts);
            }
        }
    }

    /** Adds a value to a high part, unless that would round. */
    private static boolean addsToHigh(double[] parts, int index, double value) {
        double high = parts[2 * index];
        double sum = high + value;
        // Taking away the larger term never rounds, so one of these tests sees any error.
        if (sum - high == value && sum - value == high) {
            parts[2 * index] = sum;
            return true;
        }
        return false;
    }

    private void addCounted(int index, double value, long[] counts) {
        if (index >= 0 && !Double.isNaN(value)) {
            add(index, value);
            counts[index]++;
        }
    }

    /** Adds the product as if it were never rounded, even if it is too large or too small for a float64. */
    public void addProduct(int index, double left, double right) {
        double product = left * right;
        if (Math.abs(product) >= MIN_SAFE_PRODUCT && Double.isFinite(product)) {
            add(index, product);
            double error = Math.fma(left, right, -product);
            if (error != 0) {
                add(index, error);
            }
        } else if (left != 0 && right != 0) {
            addWide(index, left, right);
        }
    }

    /** Adds {@code units[i] * 2^exponent} to the sum at each index. */
    public void addFixed(int[] indexes, long[] units, int count, int exponent) {
        if (exponent < Double.MIN_EXPONENT || exponent > Double.MAX_EXPONENT - Long.SIZE) {
            for (int i = 0; i < count; i++) {
                long mantissa = units[i];
                changeWide(indexes[i], sum -> sum.add(mantissa, exponent));
            }
            return;
        }
        double quantum = Double.longBitsToDouble((long) (exponent + Double.MAX_EXPONENT) << 52);
        for (int i = 0; i < count; i++) {
            if (units[i] + (1L << 53) >>> 54 == 0) {
                add(indexes[i], units[i] * quantum);
            } else {
                add(indexes[i], (units[i] & -1L << 11) * quantum);
                add(indexes[i], (units[i] & (1L << 11) - 1) * quantum);
            }
        }
    }

    /** Knuth's two-sum: what {@code sum = a + b} lost by rounding. */
    public static double errorOfSum(double a, double b, double sum) {
        double fromB = sum - a;
        return (a - (sum - fromB)) + (b - fromB);
    }

    private void addWide(int index, double left, double right) {
        WideSum sum = wideAt(index);
        long before = sum.bytesHeld();
        if (right == 1) {
            sum.add(left);
        } else {
            sum.addProduct(left, right);
        }
        widened(sum.bytesHeld() - before);
    }

    private void changeWide(int index, Consumer<WideSum> change) {
        WideSum sum = wideAt(index);
        long before = sum.bytesHeld();
        change.accept(sum);
        widened(sum.bytesHeld() - before);
    }

    private void widened(long bytes) {
        if (bytes > 0) {
            wideBytes += bytes;
            onWidening.accept(bytes);
        }
    }

    private WideSum wideAt(int index) {
        if (index >= wide.length) {
            wide = Arrays.copyOf(wide, parts.length / 2);
        }
        if (wide[index] == null) {
            wide[index] = new WideSum();
            widened(wide[index].bytesHeld());
        }
        return wide[index];
    }

    boolean isWide(int index) {
        return index < wide.length && wide[index] != null;
    }

    /** Adds one of other sums, which must not be the very same sum. */
    public void merge(int index, ExactSums others, int otherIndex) {
        add(index, others.parts[2 * otherIndex]);
        add(index, others.parts[2 * otherIndex + 1]);
        if (others.isWide(otherIndex)) {
            changeWide(index, sum -> sum.add(others.wide[otherIndex]));
        }
    }

    void clear(int index) {
        parts[2 * index] = 0;
        parts[2 * index + 1] = 0;
        if (isWide(index)) {
            wideBytes -= wide[index].bytesHeld();
            wide[index] = null;
        }
    }

    /** Clears the sums below an index. The others must be zero already. */
    public void clearBelow(int end) {
        Arrays.fill(parts, 0, 2 * end, 0);
        wide = new WideSum[0];
        wideBytes = 0;
    }

    /** The nearest float64, ties to even; infinite if the sum is too large. Zero is +0. */
    public double round(int index) {
        return (isWide(index) ? value(index).round() : parts[2 * index] + parts[2 * index + 1]) + 0.0;
    }

    /** As {@link #round} for some indexes from a place on, but NaN for a sum that is too large. */
    public void roundEach(int[] indexes, int from, int count, double[] sums) {
        double[] parts = this.parts;
        boolean hasWide = wide.length > 0;
        for (int i = 0; i < count; i++) {
            int index = indexes[from + i];
            double sum = hasWide ? round(index) : parts[2 * index] + parts[2 * index + 1];
            sums[i] = finiteOrNaN(sum);
        }
    }

    /** Likewise, for a range of indexes, each to its own place. */
    public void roundRange(int from, int to, double[] sums) {
        double[] parts = this.parts;
        boolean hasWide = wide.length > 0;
        for (int index = from; index < to; index++) {
            sums[index] = finiteOrNaN(hasWide ? round(index) : parts[2 * index] + parts[2 * index + 1]);
        }
    }

    /** Without a branch. Zero is +0. */
    public static double finiteOrNaN(double value) {
        return value * 0 + (value + 0.0);
    }

    /** With {@link #low}, all of a sum that is not wide. */
    double high(int index) {
        return parts[2 * index];
    }

    double low(int index) {
        return parts[2 * index + 1];
    }

    DyadicRational value(int index) {
        DyadicRational narrow = DyadicRational.of(parts[2 * index]).plus(DyadicRational.of(parts[2 * index + 1]));
        return isWide(index) ? narrow.plus(wide[index].value()) : narrow;
    }

    public void write(int index, WireWriter out) {
        boolean hasLow = parts[2 * index + 1] != 0;
        out.writeUnsigned((hasLow ? HAS_LOW : 0) | (isWide(index) ? HAS_WIDE : 0));
        out.writeDouble(parts[2 * index]);
        if (hasLow) {
            out.writeDouble(parts[2 * index + 1]);
        }
        if (isWide(index)) {
            changeWide(index, sum -> sum.write(out));
        }
    }

    /** Adds a sum that was written. */
    public void merge(int index, WireReader in) {
        long flags = in.readUnsigned();
        for (int part = (flags & HAS_LOW) == 0 ? 1 : 2; part > 0; part--) {
            double value = in.readDouble();
            in.require(Double.isFinite(value));
            add(index, value);
        }
        if ((flags & HAS_WIDE) != 0) {
            changeWide(index, sum -> sum.merge(in, 1));
        }
    }

    /** Writes many sums as columns. */
    public void write(int[] indexes, WireWriter out) {
        out.writeColumn(parts, 0, 2, indexes);
        out.writeColumn(parts, 1, 2, indexes);
        int[] places = wide.length == 0
                ? new int[0]
                : IntStream.range(0, indexes.length)
                        .filter(place -> isWide(indexes[place]))
                        .toArray();
        out.writeUnsigned(places.length);
        for (int place : places) {
            out.writeUnsigned(place);
            changeWide(indexes[place], sum -> sum.write(out));
        }
    }

    /** Adds as many sums as were written together. */
    public void merge(int[] indexes, WireReader in) {
        merge(indexes, in, 1);
    }

    /** Likewise, but takes them away if the sign is -1. Skips negative indexes. */
    public void merge(int[] indexes, WireReader in, int sign) {
        mergeColumn(indexes, in, sign);
        mergeLows(indexes, in, sign);
        for (int left = in.readLength(); left > 0; left--) {
            long place = in.readUnsigned();
            in.require(place >= 0 && place < indexes.length);
            if (indexes[(int) place] < 0) {
                new WideSum().merge(in, sign);
            } else {
                changeWide(indexes[(int) place], sum -> sum.merge(in, sign));
            }
        }
    }

    /** The high part could hardly ever take them, and most sums of a large result come in one partial alone. */
    private void mergeLows(int[] indexes, WireReader in, double sign) {
        long[] bits = in.readColumn(indexes.length);
        for (int i = areAllZero(bits) ? bits.length : 0; i < bits.length; i++) {
            double value = sign * Double.longBitsToDouble(bits[i]);
            in.require(Double.isFinite(value));
            if (indexes[i] >= 0 && parts[2 * indexes[i] + 1] == 0) {
                parts[2 * indexes[i] + 1] = value + 0.0;
            } else if (indexes[i] >= 0) {
                add(indexes[i], value);
            }
        }
    }

    private static boolean areAllZero(long[] bits) {
        long used = 0;
        for (long each : bits) {
            used |= each;
        }
        return used == 0;
    }

    private void mergeColumn(int[] indexes, WireReader in, double sign) {
        long[] bits = in.readColumn(indexes.length);
        // Zeros are added too, since a sparse field's sums are zero in no order that a branch could foresee.
        for (int i = areAllZero(bits) ? bits.length : 0; i < bits.length; i++) {
            double value = sign * Double.longBitsToDouble(bits[i]);
            if (indexes[i] >= 0 && !addsToHigh(parts, indexes[i], value)) {
                in.require(Double.isFinite(value));
                add(indexes[i], value);
            }
        }
    }

    public long bytesHeld() {
        return (long) Double.BYTES * parts.length + (long) Integer.BYTES * wide.length + wideBytes;
    }
}
