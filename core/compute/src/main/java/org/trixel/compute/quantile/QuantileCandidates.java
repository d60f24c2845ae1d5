package org.trixel.compute.quantile;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.state.ValueState;
import org.trixel.compute.wire.WireWriter;

/**
 * The scan's side of one quantile in one pass: for each group, a {@link KeyHistogram} of the values that lie in the
 * group's {@link KeyRange}. If the merger is at another site the buckets are kept coarse, so that only counts cross,
 * and never cell values.
 */
public final class QuantileCandidates implements ValueState {
    private final @Nullable KeyRange @Nullable [] keyRanges;
    private final int bucketLimit;
    private final boolean mayShareValues;
    private @Nullable KeyHistogram[] histograms = {};
    private HistogramPool pool;

    /** @param keyRanges by group index, after the first pass. A group without one needs nothing more. */
    public QuantileCandidates(@Nullable KeyRange @Nullable [] keyRanges, int bucketLimit, boolean mayShareValues) {
        this.keyRanges = keyRanges;
        // A dense histogram has two buckets for each slot, which is more than should cross between sites.
        this.bucketLimit = mayShareValues ? bucketLimit : bucketLimit / 2;
        this.mayShareValues = mayShareValues;
        pool = new HistogramPool(this.bucketLimit);
    }

    private @Nullable KeyRange keyRangeOf(int groupIndex) {
        return keyRanges == null ? KeyRange.ALL : keyRanges[groupIndex];
    }

    @Override
    public void grow(int capacity) {
        histograms = Arrays.copyOf(histograms, capacity);
    }

    @Override
    public void add(int[] groupIndexes, double[] values, int count) {
        for (int i = 0; i < count; i++) {
            if (groupIndexes[i] != NO_GROUP) {
                addRepeated(groupIndexes[i], values[i], 1);
            }
        }
    }

    @Override
    public void addRepeated(int groupIndex, double value, long times) {
        KeyRange keyRange = keyRangeOf(groupIndex);
        if (keyRange != null) {
            add(groupIndex, keyRange, value, times);
        }
    }

    private void add(int groupIndex, KeyRange keyRange, double value, long times) {
        long key = KeyRange.keyOf(value);
        if (keyRange.holds(key) && !Double.isNaN(value)) {
            if (histograms[groupIndex] == null) {
                histograms[groupIndex] = new KeyHistogram(pool, mayShareValues ? 0 : keyRange.finestCountingShift());
            }
            histograms[groupIndex].add(key, times);
        }
    }

    @Override
    public void markFilled(boolean[] flags) {
        for (int groupIndex = 0; groupIndex < flags.length; groupIndex++) {
            flags[groupIndex] |= histograms[groupIndex] != null;
        }
    }

    @Override
    public int write(int[] groupIndexes, WireWriter out) {
        return Arrays.stream(groupIndexes)
                .map(groupIndex -> write(groupIndex, out))
                .sum();
    }

    private int write(int groupIndex, WireWriter out) {
        if (histograms[groupIndex] == null) {
            out.writeUnsigned(0);
            return 0;
        }
        int start = out.size();
        histograms[groupIndex].write(out);
        return histograms[groupIndex].shift()
                        < requireNonNull(keyRangeOf(groupIndex)).finestCountingShift()
                ? out.size() - start
                : 0;
    }

    @Override
    public void clear(int used) {
        Arrays.fill(histograms, 0, used, null);
        pool = new HistogramPool(bucketLimit);
    }

    @Override
    public long bytesHeld() {
        return 4L * histograms.length + pool.bytesHeld();
    }
}
