package org.trixel.compute.grid;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.cell.PartnerGrid;
import org.trixel.compute.stencil.PlacedValues;
import org.trixel.compute.stencil.Stencil;
import org.trixel.compute.stencil.StencilReducer;

/** Memoises what a {@link StencilReducer} gives for a {@link GridStep}, since several operators may ask for a value at one step. */
final class StencilValues {
    private static final class Entry {
        final PlacedValues values = new PlacedValues();
        int join;
        int layer;
    }

    private final List<Entry> entries = new ArrayList<>();
    private @Nullable StencilReducer reducer;
    /** So many of the entries are of this patch and step. */
    private int known;

    private long patchNumber;
    private int step;

    /** Valid until another step is asked for. */
    PlacedValues of(
            long patchNumber,
            int step,
            int join,
            int layer,
            Stencil stencil,
            PartnerGrid partner,
            StepMatches matches) {
        if (patchNumber != this.patchNumber || step != this.step) {
            this.patchNumber = patchNumber;
            this.step = step;
            known = 0;
        }
        for (int i = 0; i < known; i++) {
            if (entries.get(i).join == join && entries.get(i).layer == layer) {
                return entries.get(i).values;
            }
        }
        if (known == entries.size()) {
            entries.add(new Entry());
        }
        if (reducer == null) {
            reducer = new StencilReducer();
        }
        Entry entry = entries.get(known++);
        entry.join = join;
        entry.layer = layer;
        reducer.reduce(stencil, partner, matches.stepsOf(join, step), layer, entry.values);
        return entry.values;
    }

    void leaveTile() {
        if (reducer != null) {
            reducer.leaveTile();
        }
    }
}
