package org.trixel.compute.match.reduce;

import org.jspecify.annotations.Nullable;
import org.trixel.compute.match.search.PartnerRuns;

/**
 * Answers range queries over a {@link PartnerSequence} in logarithmic time, like a segment tree: it keeps the totals of
 * blocks of eight, of blocks of those blocks, and so on. A level is computed only once a long run is asked for.
 */
public final class RunReducer implements PartnerSequence {
    private static final int BLOCK = 8;

    private final PartnerSequence partnerSequence;
    private final int size;
    private @Nullable RunReducer blocks;

    public RunReducer(PartnerSequence partnerSequence, int size) {
        this.partnerSequence = partnerSequence;
        this.size = size;
    }

    /** @param values for each layer, the values of {@code size} cells */
    public static RunReducer of(double[][] values, int size) {
        return new RunReducer((totals, target, from, to) -> totals.add(target, values, from, to), size);
    }

    public void addTo(PartnerTotals totals, PartnerRuns runs) {
        for (int run = 0; run < runs.count(); run++) {
            addTo(totals, runs.target(run), runs.from(run), runs.to(run));
        }
    }

    @Override
    public void addTo(PartnerTotals totals, int target, int from, int to) {
        if (to - from < 3 * BLOCK) {
            partnerSequence.addTo(totals, target, from, to);
            return;
        }
        int firstBlock = Math.ceilDiv(from, BLOCK);
        int endBlock = to / BLOCK;
        blocks(totals).addTo(totals, target, firstBlock, endBlock);
        if (from < firstBlock * BLOCK) {
            partnerSequence.addTo(totals, target, from, firstBlock * BLOCK);
        }
        if (endBlock * BLOCK < to) {
            partnerSequence.addTo(totals, target, endBlock * BLOCK, to);
        }
    }

    private RunReducer blocks(PartnerTotals kind) {
        if (blocks == null) {
            PartnerTotals totals = kind.alike(size / BLOCK);
            for (int block = 0; block < size / BLOCK; block++) {
                partnerSequence.addTo(totals, block, block * BLOCK, (block + 1) * BLOCK);
            }
            blocks = new RunReducer(totals, size / BLOCK);
        }
        return blocks;
    }
}
