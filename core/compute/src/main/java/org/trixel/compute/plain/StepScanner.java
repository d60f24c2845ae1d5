package org.trixel.compute.plain;

import org.trixel.piece.Patch;

/** A scanner of the general path, as {@link RunningScanner} drives it: one step of one patch at a time. */
interface StepScanner {
    CellInputs inputs();

    /** Moves to a patch, and returns its cells that lie in the chunk, ascending. */
    int[] enter(Patch patch);

    /** Finds their partners at a step, and counts them as scanned. */
    void moveTo(int step);

    /** Adds their visits that pass the filter to their groups in a period. */
    void collect(int period);
}
