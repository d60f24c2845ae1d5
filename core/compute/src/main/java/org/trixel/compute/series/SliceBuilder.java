package org.trixel.compute.series;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.trixel.compute.eval.ExpressionProgram;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;

/** Sorts the entries of a {@link GroupMatrix}, which come by cell, into slots, and those into {@link Slices}. */
final class SliceBuilder {
    /** A larger group takes several slots, which fill the lanes of a vector. */
    private static final int MAX_LENGTH = 16;

    /** While it is built, and as it is kept, if each entry has a slot of its own. */
    private static final long BYTES_PER_ENTRY = 64;

    private final boolean hasWeights;

    /** By a hash of the group. A collision only opens one more slot. */
    private final int[] latestSlots;

    private int[] cells = {};
    private double[] weights = {};
    private int[] slotOfEntry = {};
    private long[] groupOfSlot = {};
    private int[] lengthOfSlot = {};
    private int entries;
    private int slots;

    /** @param groups by slot */
    record Built(long[] groups, List<Slices> slices) {}

    SliceBuilder(int cellCount, boolean hasWeights) {
        this.hasWeights = hasWeights;
        latestSlots = new int[4 * Integer.highestOneBit(cellCount + 16)];
        grow(cellCount + 1);
    }

    private void grow(int capacity) {
        MemoryAccount.current().raiseTo(MemoryUse.OVERLAPS, BYTES_PER_ENTRY * capacity);
        cells = Arrays.copyOf(cells, capacity);
        weights = Arrays.copyOf(weights, hasWeights ? capacity : 0);
        slotOfEntry = Arrays.copyOf(slotOfEntry, capacity);
        groupOfSlot = Arrays.copyOf(groupOfSlot, capacity);
        lengthOfSlot = Arrays.copyOf(lengthOfSlot, capacity);
    }

    void add(int cell, long group, double weight) {
        if (entries == cells.length) {
            grow(entries + Math.ceilDiv(entries, 2));
        }
        int hash = (int) (group * 0x9E3779B97F4A7C15L >>> 40) & latestSlots.length - 1;
        int slot = latestSlots[hash];
        if (slots == 0 || groupOfSlot[slot] != group || lengthOfSlot[slot] == MAX_LENGTH) {
            slot = latestSlots[hash] = slots++;
            groupOfSlot[slot] = group;
        }
        lengthOfSlot[slot]++;
        if (hasWeights) {
            weights[entries] = weight;
        }
        cells[entries] = cell;
        slotOfEntry[entries++] = slot;
    }

    int entryCount() {
        return entries;
    }

    Built build() {
        int[] longerThan = new int[MAX_LENGTH + 1];
        for (int slot = 0; slot < slots; slot++) {
            longerThan[lengthOfSlot[slot] - 1]++;
        }
        for (int length = MAX_LENGTH - 1; length > 0; length--) {
            longerThan[length - 1] += longerThan[length];
        }
        int[] startOfDepth = new int[MAX_LENGTH + 1];
        for (int depth = 0; depth < MAX_LENGTH; depth++) {
            startOfDepth[depth + 1] = startOfDepth[depth] + longerThan[depth];
        }
        // A counting sort, which keeps the order of slots of one length.
        long[] groups = new long[slots];
        int[] placeOfSlot = new int[slots];
        for (int slot = 0; slot < slots; slot++) {
            placeOfSlot[slot] = longerThan[lengthOfSlot[slot]]++;
            groups[placeOfSlot[slot]] = groupOfSlot[slot];
        }
        int[] depthOfSlot = new int[slots];
        int[] placedCells = new int[entries];
        double[] placedWeights = new double[hasWeights ? entries : 0];
        for (int entry = 0; entry < entries; entry++) {
            int place = startOfDepth[depthOfSlot[slotOfEntry[entry]]++] + placeOfSlot[slotOfEntry[entry]];
            placedCells[place] = cells[entry];
            if (hasWeights) {
                placedWeights[place] = weights[entry];
            }
        }
        return new Built(groups, cut(startOfDepth, placedCells, placedWeights));
    }

    private List<Slices> cut(int[] startOfDepth, int[] placedCells, double[] placedWeights) {
        List<Slices> parts = new ArrayList<>();
        for (int start = 0, end; start < entries; start = end) {
            end = Math.min(entries, start + ExpressionProgram.LENGTH);
            List<Slices.Slice> slices = new ArrayList<>();
            for (int depth = 0; depth < MAX_LENGTH; depth++) {
                int first = Math.max(start, startOfDepth[depth]);
                int length = Math.min(end, startOfDepth[depth + 1]) - first;
                if (length > 0) {
                    slices.add(new Slices.Slice(first - start, first - startOfDepth[depth], length));
                }
            }
            parts.add(new Slices(
                    slices,
                    Arrays.copyOfRange(placedCells, start, end),
                    hasWeights ? Arrays.copyOfRange(placedWeights, start, end) : placedWeights,
                    // Without weights, no cell comes twice.
                    !hasWeights && slots == entries && cells[entries - 1] == entries - 1));
        }
        return parts;
    }
}
