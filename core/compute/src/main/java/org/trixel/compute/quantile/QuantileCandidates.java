package org.trixel.compute.quantile;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.state.GroupState;
import org.trixel.compute.wire.WireWriter;

/** A scan's side of one quantile in one pass: for each group, a histogram of its values in the group's window. */
public final class QuantileCandidates implements GroupState {
    private final IntFunction<@Nullable KeyRange> windowOfSlot;
    private final int bucketLimit;
    private final boolean mayShareValues;
    private @Nullable KeyHistogram[] histograms = {};

    /** A slot without a window needs nothing more. */
    public QuantileCandidates(IntFunction<@Nullable KeyRange> windowOfSlot, int bucketLimit, boolean mayShareValues) {
        this.windowOfSlot = windowOfSlot;
        this.bucketLimit = bucketLimit;
        this.mayShareValues = mayShareValues;
    }

    @Override
    public void grow(int capacity) {
        histograms = Arrays.copyOf(histograms, capacity);
    }

    @Override
    public void add(int[] slots, double[] values, int count) {
        for (int i = 0; i < count; i++) {
            if (slots[i] != NO_SLOT) {
                addRepeated(slots[i], values[i], 1);
            }
        }
    }

    @Override
    public void addRepeated(int slot, double value, long times) {
        KeyRange keyRange = windowOfSlot.apply(slot);
        if (keyRange != null) {
            add(slot, keyRange, value, times);
        }
    }

    private void add(int slot, KeyRange keyRange, double value, long times) {
        long key = KeyRange.keyOf(value);
        if (keyRange.holds(key) && !Double.isNaN(value)) {
            if (histograms[slot] == null) {
                histograms[slot] = new KeyHistogram(bucketLimit, mayShareValues ? 0 : keyRange.finestCountingShift());
            }
            histograms[slot].add(key, times);
        }
    }

    @Override
    public void markFilled(boolean[] flags) {
        for (int slot = 0; slot < flags.length; slot++) {
            flags[slot] |= histograms[slot] != null;
        }
    }

    @Override
    public int write(int[] slots, WireWriter out) {
        return Arrays.stream(slots).map(slot -> write(slot, out)).sum();
    }

    private int write(int slot, WireWriter out) {
        if (histograms[slot] == null) {
            out.writeUnsigned(0);
            return 0;
        }
        int start = out.size();
        histograms[slot].write(out);
        return histograms[slot].shift() < windowOfSlot.apply(slot).finestCountingShift() ? out.size() - start : 0;
    }

    @Override
    public void clear(int used) {
        Arrays.fill(histograms, 0, used, null);
    }

    @Override
    public long bytesHeld() {
        return 4L * histograms.length
                + Arrays.stream(histograms)
                        .filter(Objects::nonNull)
                        .mapToLong(KeyHistogram::bytesHeld)
                        .sum();
    }
}
