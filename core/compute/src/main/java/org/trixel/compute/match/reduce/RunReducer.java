package org.trixel.compute.match.reduce;

import org.jspecify.annotations.Nullable;
import org.trixel.compute.match.search.Runs;

/**
 * Reduces any run of a sequence in logarithmic time, from the totals of blocks, of blocks of blocks, and so on. Those
 * are computed only once a long run is asked for.
 */
public final class RunReducer implements Items {
    private static final int BLOCK = 8;

    private final Items items;
    private final int size;
    private @Nullable RunReducer blocks;

    public RunReducer(Items items, int size) {
        this.items = items;
        this.size = size;
    }

    /** @param values for each layer, the values of {@code size} cells */
    public static RunReducer of(double[][] values, int size) {
        return new RunReducer((totals, target, from, to) -> totals.add(target, values, from, to), size);
    }

    public void addTo(Totals totals, Runs runs) {
        for (int run = 0; run < runs.count(); run++) {
            addTo(totals, runs.target(run), runs.from(run), runs.to(run));
        }
    }

    @Override
    public void addTo(Totals totals, int target, int from, int to) {
        if (to - from < 3 * BLOCK) {
            items.addTo(totals, target, from, to);
            return;
        }
        int firstBlock = Math.ceilDiv(from, BLOCK);
        int endBlock = to / BLOCK;
        blocks(totals).addTo(totals, target, firstBlock, endBlock);
        if (from < firstBlock * BLOCK) {
            items.addTo(totals, target, from, firstBlock * BLOCK);
        }
        if (endBlock * BLOCK < to) {
            items.addTo(totals, target, endBlock * BLOCK, to);
        }
    }

    private RunReducer blocks(Totals kind) {
        if (blocks == null) {
            Totals totals = kind.alike(size / BLOCK);
            for (int block = 0; block < size / BLOCK; block++) {
                items.addTo(totals, block, block * BLOCK, (block + 1) * BLOCK);
            }
            blocks = new RunReducer(totals, size / BLOCK);
        }
        return blocks;
    }
}
