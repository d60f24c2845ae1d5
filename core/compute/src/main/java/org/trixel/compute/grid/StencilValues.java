package org.trixel.compute.grid;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.cell.PartnerGrid;
import org.trixel.compute.eval.LayerCondition;
import org.trixel.compute.stencil.BoxReducer;
import org.trixel.compute.stencil.ClassFilter;
import org.trixel.compute.stencil.PlacedValues;
import org.trixel.compute.stencil.Stencil;
import org.trixel.compute.stencil.StencilReducer;
import org.trixel.compute.stencil.StripSource;

/** Memoises what a {@link StencilReducer} gives for a {@link GridStep}, since several operators may ask for a value at one step. */
final class StencilValues {
    /** Each keeps the rims of its layer. */
    private static final int MAX_BOXES = 4;

    private record Box(int join, int layer, BoxReducer reducer) {}

    private static final class Entry {
        final PlacedValues values = new PlacedValues();
        int join;
        int layer;
    }

    private final List<Entry> entries = new ArrayList<>();
    private final Map<LayerCondition, Optional<ClassFilter>> classFilters = new HashMap<>();
    private final List<Box> boxes = new ArrayList<>();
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

        Entry entry = entries.get(known++);
        entry.join = join;
        entry.layer = layer;
        StripSource source = strips(step, join, layer, stencil, partner, matches);
        if (source != null) {
            entry.values.fill(source);
        } else {
            if (reducer == null) {
                reducer = new StencilReducer();
            }
            reducer.reduce(stencil, partner, matches.stepsOf(join, step), layer, entry.values);
        }
        return entry.values;
    }

    /** Null unless a {@link BoxReducer} takes the step. */
    @Nullable
    StripSource strips(int step, int join, int layer, Stencil stencil, PartnerGrid partner, StepMatches matches) {
        int[] steps = matches.stepsOf(join, step);
        BoxReducer box = steps.length == 1 && BoxReducer.suits(stencil, partner.match()) ? boxOf(join, layer) : null;
        return box != null && box.tryToMoveTo(stencil, partner, steps[0]) ? box : null;
    }

    private @Nullable BoxReducer boxOf(int join, int layer) {
        for (int i = 0; i < MAX_BOXES; i++) {
            if (i == boxes.size()) {
                boxes.add(new Box(join, layer, new BoxReducer(layer)));
            }
            if (boxes.get(i).join == join && boxes.get(i).layer == layer) {
                return boxes.get(i).reducer;
            }
        }
        return null;
    }

    /** As {@link GridStep#findPassing}. Returns false if that takes the join's values. */
    boolean findPassing(
            LayerCondition test,
            Stencil stencil,
            PartnerGrid partner,
            int join,
            StepMatches matches,
            long[] asked,
            long[] bitmaps) {
        Optional<ClassFilter> filter = matches.hasSingleSteps(join)
                ? classFilters.computeIfAbsent(test, _ -> ClassFilter.of(test, partner.match()))
                : Optional.empty();
        return filter.isPresent()
                && filter.get()
                        .findPassing(
                                stencil,
                                partner,
                                matches.partnerSteps()[join],
                                matches.first(),
                                matches.end(),
                                asked,
                                bitmaps);
    }

    void leaveTile() {
        entries.forEach(entry -> entry.values.leaveTile());
        boxes.forEach(box -> box.reducer.leaveTile());
        if (reducer != null) {
            reducer.leaveTile();
        }
    }
}
