package org.trixel.compute.state;

import org.trixel.compute.exact.RunAdder;
import org.trixel.compute.exact.SlotRuns;
import org.trixel.storage.piece.Patch;

/** The scratch arrays that all {@link Moments} of one scan share. */
final class Workspace {
    final RunAdder adder = new RunAdder(Patch.MAX_CELLS);
    final SlotRuns presentRuns = new SlotRuns(Patch.MAX_CELLS);
    final double[] presentValues = new double[Patch.MAX_CELLS];

    /** Copies the values that are not missing to {@link #presentValues} and {@link #presentRuns}. */
    void dropMissing(SlotRuns runs, double[] values) {
        presentRuns.clear();
        int length = 0;
        for (int run = 0, i = 0; run < runs.count(); run++) {
            int start = length;
            for (int end = runs.end(run); i < end; i++) {
                presentValues[length] = values[i];
                length += Double.isNaN(values[i]) ? 0 : 1;
            }
            if (length > start) {
                presentRuns.add(runs.slot(run), length);
            }
        }
    }
}
