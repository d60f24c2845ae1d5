package org.trixel.compute.reuse;

/** Which summaries are left. No choice changes an answer. The numbers are from journal/decisions/reuse.md. */
public enum ReusePolicy {
    /** Those that are far smaller than the cells that they stand for, and so cost little to make and to keep. */
    WORTHWHILE(1 << 16, 64, 512),
    /** All, which only tests want: their datasets are too small to gain by any. */
    ALWAYS(0, 0, 0);

    final long minCells;
    final long minCellsPerBox;

    /** Higher than for a box, since a summary in a job's own groups serves fewer jobs. */
    final long minCellsPerGroup;

    ReusePolicy(long minCells, long minCellsPerBox, long minCellsPerGroup) {
        this.minCells = minCells;
        this.minCellsPerBox = minCellsPerBox;
        this.minCellsPerGroup = minCellsPerGroup;
    }
}
