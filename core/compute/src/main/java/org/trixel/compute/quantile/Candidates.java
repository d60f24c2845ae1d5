package org.trixel.compute.quantile;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.state.GroupState;
import org.trixel.compute.wire.WireWriter;

/** A scan's side of one quantile in one pass: for each group, a histogram of its values in the group's window. */
public final class Candidates implements GroupState {
    private final IntFunction<@Nullable Window> windowOfSlot;
    private final int bucketLimit;
    private final boolean mayShareValues;
    private @Nullable Histogram[] histograms = {};

    /** A slot without a window needs nothing more. */
    public Candidates(IntFunction<@Nullable Window> windowOfSlot, int bucketLimit, boolean mayShareValues) {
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
        Window window = windowOfSlot.apply(slot);
        if (window != null) {
            add(slot, window, value, times);
        }
    }

    private void add(int slot, Window window, double value, long times) {
        long key = Window.keyOf(value);
        if (window.holds(key) && !Double.isNaN(value)) {
            if (histograms[slot] == null) {
                histograms[slot] = new Histogram(bucketLimit, mayShareValues ? 0 : window.finestCountingShift());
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
                        .mapToLong(Histogram::bytesHeld)
                        .sum();
    }
}
