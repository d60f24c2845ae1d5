package org.trixel.compute.series;

import org.jspecify.annotations.Nullable;
import org.trixel.compute.rows.PatchValues;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.GridPatch;

/** A cursor on one of the driver's values. It decodes many steps at once, since a patch is stored by row. */
final class DecodedLayer {
    private final PatchValues decoder;
    private final int maxValues;
    private double[] values = {};
    private @Nullable GridPatch patch;
    private int layer;
    private int first;
    private int end;

    /** @param maxValues how many it may hold, unless one step has more */
    DecodedLayer(PatchValues decoder, int maxValues) {
        this.decoder = decoder;
        this.maxValues = maxValues;
    }

    /** Returns where a step's cells begin in {@link #values}. The steps after it are likely to follow, up to an end. */
    @SuppressWarnings("ReferenceEquality") // The values belong to this very patch.
    int moveTo(GridPatch nextPatch, long[] wanted, int nextLayer, int step, int likelyEnd) {
        int cells = nextPatch.cellCount();
        if (nextPatch != patch || nextLayer != layer || step < first || step >= end) {
            // A layer that is selected by the time may change again at the next step.
            int steps = nextPatch == patch && nextLayer != layer && step > first ? 1 : Math.max(1, maxValues / cells);
            patch = nextPatch;
            layer = nextLayer;
            first = step;
            end = Math.min(likelyEnd, step + steps);
            if (values.length < cells * (end - first)) {
                MemoryAccount.current()
                        .add(MemoryUse.FORMULAS, (long) Double.BYTES * (cells * (end - first) - values.length));
                values = new double[cells * (end - first)];
            }
            decoder.decode(nextPatch, wanted, layer, first, end, values);
        }
        return cells * (step - first);
    }

    double[] values() {
        return values;
    }
}
