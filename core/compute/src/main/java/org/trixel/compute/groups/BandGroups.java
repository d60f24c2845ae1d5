package org.trixel.compute.groups;

import org.trixel.piece.GridPatch;

/**
 * Which cells of a <i>band</i>, some patches side by side, lie in the chunk, and in which groups. Rows and columns count
 * from the band's first. It knows nothing of which cells a tile has. Immutable.
 */
public final class BandGroups {
    private final GroupRuns[] runs;
    private final long[][] inChunk;

    /** Neighbouring rows with the same runs must have the very same object. */
    BandGroups(GroupRuns[] runs, long[][] inChunk) {
        this.runs = runs;
        this.inChunk = inChunk;
    }

    public GroupRuns runsOf(int row) {
        return runs[row];
    }

    /** Whether the next row has other runs, or is another band's, so that totals by column must be handed over now. */
    @SuppressWarnings("ReferenceEquality") // See the constructor.
    public boolean endsAt(int row) {
        return row == GridPatch.ROWS - 1 || runs[row] != runs[row + 1];
    }

    /**
     * A bit for each column of a patch that this pass must scan, and count as scanned. A cell in no region is among
     * them, though it is in no run.
     */
    public long inChunk(int row, int patch) {
        return inChunk[row][patch];
    }

    long bytesHeld() {
        long bytes = (long) GridPatch.ROWS * Long.BYTES * inChunk[0].length;
        for (int row = 0; row < GridPatch.ROWS; row++) {
            bytes += endsAt(row) ? 96 + 16L * runs[row].count() : 0;
        }
        return bytes;
    }
}
