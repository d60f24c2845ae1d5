package org.trixel.compute.state;

/** Says which group's slot each of some values belongs to, as runs of neighbouring values. Reused from batch to batch. */
public final class SlotRuns {
    /** The values of a run with this slot belong nowhere. */
    public static final int NO_SLOT = -1;

    private final int[] slots;
    private final int[] ends;
    private int count;

    public SlotRuns(int capacity) {
        slots = new int[capacity];
        ends = new int[capacity];
    }

    public void clear() {
        count = 0;
    }

    /** Adds a run, which must not be empty, of the values from the last run's end up to {@code end}. */
    public void add(int slot, int end) {
        slots[count] = slot;
        ends[count++] = end;
    }

    public int count() {
        return count;
    }

    public int slot(int run) {
        return slots[run];
    }

    public int start(int run) {
        return run == 0 ? 0 : ends[run - 1];
    }

    public int end(int run) {
        return ends[run];
    }
}
