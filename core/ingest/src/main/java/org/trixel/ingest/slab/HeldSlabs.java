package org.trixel.ingest.slab;

import java.util.ArrayList;
import java.util.List;
import org.trixel.model.cells.LayerValues;

/**
 * A band of a rectilinear grid, left in the slabs in which it came. The cutter then has a few rows decoded at a time,
 * which are still in the processor's cache as it encodes them. Not thread-safe.
 */
final class HeldSlabs {
    /** The objects of shorter slabs would take more memory than their cells. */
    private static final int MIN_MEAN_CELLS = 4096;

    private static final int SPARE_SLABS = 4;

    /** So many cells of a slab, from its cell {@code first} on. */
    private record Run(DecodedSlab slab, int first, int cells) {}

    private final List<Run> runs = new ArrayList<>();
    private int cells;

    int cells() {
        return cells;
    }

    boolean isWorthKeeping() {
        return runs.size() <= SPARE_SLABS + cells / MIN_MEAN_CELLS;
    }

    /** Takes the slab's next cells. */
    void add(DecodedSlab slab, int count) {
        runs.add(new Run(slab, slab.skip(count), count));
        cells += count;
    }

    /** Decodes so many cells of a layer, from the band's cell {@code from} on, into the front of the values. */
    void copy(int layer, int from, int count, LayerValues into) {
        int start = 0;
        for (Run run : runs) {
            int first = Math.max(from, start);
            int end = Math.min(from + count, start + run.cells());
            if (first < end) {
                run.slab().copy(layer, run.first() + first - start, into, first - from, end - first);
            }
            start += run.cells();
        }
    }
}
