package org.trixel.piece;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Predicate;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;

/** Narrows the patches of a rectilinear grid's pieces to some of their steps. It reads nothing. */
public final class StepSelection {
    private StepSelection() {}

    /** Leaves out the patches that have no wanted step. */
    public static List<Patch> of(List<Patch> patches, Schema schema, Predicate<IngestUnit.Step> wanted) {
        IdentityHashMap<VisibleSteps, VisibleSteps> narrowed = new IdentityHashMap<>();
        List<Patch> selected = new ArrayList<>();
        for (Patch patch : patches) {
            StoredGridPatch stored = (StoredGridPatch) patch;
            VisibleSteps steps = narrowed.computeIfAbsent(stored.steps, all -> narrow(all, schema, wanted));
            if (steps.frames().length == patch.stepCount()) {
                selected.add(patch);
            } else if (steps.frames().length > 0) {
                selected.add(new StoredGridPatch(
                        stored.bytes, stored.entry, steps, (RectilinearGrid) schema.geometry(), null));
            }
        }
        return selected;
    }

    private static VisibleSteps narrow(VisibleSteps all, Schema schema, Predicate<IngestUnit.Step> wanted) {
        VisibleSteps some = VisibleSteps.of(
                new PatchSteps(all.entries()), schema, step -> wanted.test((IngestUnit.Step) step.unit()));
        int[] frames = some.frames();
        Arrays.setAll(frames, step -> all.frames()[frames[step]]);
        return new VisibleSteps(some.entries(), frames, all.frameCount(), some.times(), some.stepTimes());
    }
}
