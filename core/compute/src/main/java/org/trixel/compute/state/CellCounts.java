package org.trixel.compute.state;

import java.util.Arrays;
import org.trixel.compute.wire.WireReader;
import org.trixel.compute.wire.WireWriter;

/**
 * The counters that a job reports beside its result: how many driving cells were in a chunk's time and region, and how
 * many of those had no partner in each join.
 */
public final class CellCounts {
    private final long[] unmatched;
    private long cellsScanned;

    public CellCounts(int joins) {
        unmatched = new long[joins];
    }

    public void addScanned(long cells) {
        cellsScanned += cells;
    }

    public void addUnmatched(int join, long cells) {
        unmatched[join] += cells;
    }

    public long cellsScanned() {
        return cellsScanned;
    }

    public long unmatched(int join) {
        return unmatched[join];
    }

    /** Writes the counts, and starts again from zero. */
    public void drain(WireWriter out) {
        out.writeUnsigned(cellsScanned);
        for (long cells : unmatched) {
            out.writeUnsigned(cells);
        }
        cellsScanned = 0;
        Arrays.fill(unmatched, 0);
    }

    public void merge(WireReader in) {
        cellsScanned += in.readUnsigned();
        for (int join = 0; join < unmatched.length; join++) {
            unmatched[join] += in.readUnsigned();
        }
    }
}
