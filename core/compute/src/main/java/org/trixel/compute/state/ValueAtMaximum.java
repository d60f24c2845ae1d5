package org.trixel.compute.state;

import java.util.Arrays;
import org.trixel.compute.wire.WireReader;
import org.trixel.compute.wire.WireWriter;

/**
 * The state behind {@code at_max} and {@code at_min}: for each group, the greatest key, and the least of the values
 * that came with it. That rule for ties makes the order of the cells irrelevant.
 */
final class ValueAtMaximum implements PairState {
    static final int BYTES_PER_GROUP = 2 * Double.BYTES;

    private static final double NO_KEY = Double.NEGATIVE_INFINITY;

    private double[] keys = {};
    private double[] values = {};

    @Override
    public void grow(int capacity) {
        keys = Moments.padded(keys, capacity, NO_KEY);
        values = Arrays.copyOf(values, capacity);
    }

    @Override
    public void add(int[] groupIndexes, double[] firsts, double[] seconds, int count) {
        for (int i = 0; i < count; i++) {
            if (groupIndexes[i] != NO_GROUP && !Double.isNaN(firsts[i])) {
                offer(groupIndexes[i], firsts[i], seconds[i]);
            }
        }
    }

    private void offer(int groupIndex, double value, double key) {
        if (key > keys[groupIndex] || (key == keys[groupIndex] && value < values[groupIndex])) {
            keys[groupIndex] = key;
            values[groupIndex] = value;
        }
    }

    @Override
    public void markFilled(long[] bits, int used) {
        Bitmaps.addEach(bits, used, groupIndex -> keys[groupIndex] != NO_KEY);
    }

    @Override
    public int write(int[] groupIndexes, WireWriter out) {
        out.writeColumn(keys, 0, 1, groupIndexes);
        out.writeColumn(values, 0, 1, groupIndexes);
        return 0;
    }

    @Override
    public void merge(int[] groupIndexes, WireReader in) {
        long[] keyBits = in.readColumn(groupIndexes.length).clone();
        long[] valueBits = in.readColumn(groupIndexes.length);
        for (int i = 0; i < groupIndexes.length; i++) {
            offer(groupIndexes[i], Double.longBitsToDouble(valueBits[i]), Double.longBitsToDouble(keyBits[i]));
        }
    }

    @Override
    public void clear(int used) {
        Arrays.fill(keys, 0, used, NO_KEY);
        Arrays.fill(values, 0, used, 0);
    }

    @Override
    public long bytesHeld() {
        return (long) BYTES_PER_GROUP * keys.length;
    }

    double value(int groupIndex) {
        return keys[groupIndex] == NO_KEY ? Double.NaN : values[groupIndex];
    }
}
