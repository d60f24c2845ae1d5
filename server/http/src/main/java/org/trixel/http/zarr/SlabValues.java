package org.trixel.http.zarr;

import static com.google.common.base.Preconditions.checkState;

import java.util.Arrays;
import java.util.BitSet;
import org.trixel.model.result.ResultBlock;
import org.trixel.protocol.ResultWire;
import org.trixel.protocol.v1.BlockProto;

/** Picks one entry's values within one slab out of a result's blocks, which may come in any order, and more than once. */
final class SlabValues {
    private final SlabGrid.Slab slab;
    private final int entry;
    private final long[] trixels;
    private final double[] values;
    private final BitSet known = new BitSet();

    /** @param trixels as for {@link ZarrGroup}. Blocks by trixel leave out the groups that are empty. */
    SlabValues(SlabGrid.Slab slab, int entry, long[] trixels, double whenEmpty) {
        this.slab = slab;
        this.entry = entry;
        this.trixels = trixels;
        values = new double[slab.count()];
        if (trixels.length > 0) {
            Arrays.fill(values, whenEmpty);
            known.set(0, values.length);
        }
    }

    void add(BlockProto block) {
        if (isElsewhere(block)) {
            return;
        }
        switch (ResultWire.decodeEntries(block, entry)) {
            case ResultBlock.Dense dense -> add(dense);
            case ResultBlock.Sparse sparse -> add(sparse);
        }
    }

    private void add(ResultBlock.Dense block) {
        long first = Math.max(block.firstGroup(), slab.first());
        long count = Math.min(block.firstGroup() + block.values()[0].length, slab.end()) - first;
        if (count > 0) {
            int to = (int) (first - slab.first());
            System.arraycopy(block.values()[0], (int) (first - block.firstGroup()), values, to, (int) count);
            known.set(to, to + (int) count);
        }
    }

    private void add(ResultBlock.Sparse block) {
        for (int i = 0; i < block.trixels().length; i++) {
            int place = Arrays.binarySearch(trixels, block.trixels()[i]);
            checkState(place >= 0, "Trixel %s is not on the result's axis", block.trixels()[i]);
            long group = (long) block.periods()[i] * trixels.length + place;
            if (group >= slab.first() && group < slab.end()) {
                values[(int) (group - slab.first())] = block.values()[0][i];
            }
        }
    }

    /** Spares the unpacking of a block that cannot matter. */
    private boolean isElsewhere(BlockProto block) {
        return trixels.length == 0
                && block.getPackedGroups() > 0
                && (block.getFirstGroup() >= slab.end()
                        || block.getFirstGroup() + block.getPackedGroups() <= slab.first());
    }

    double[] whole() {
        checkState(known.cardinality() == values.length, "Some groups of %s did not come", slab);
        return values;
    }
}
