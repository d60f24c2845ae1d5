package org.trixel.compute.state;

import java.util.Arrays;
import java.util.BitSet;
import org.trixel.compute.wire.WireReader;
import org.trixel.compute.wire.WireWriter;
import org.trixel.job.Job;

/**
 * The counters that a job reports beside its result: how many driving cells were in a chunk's time and region, and how
 * many of those had no partner in each join.
 */
public final class CellCounts {
    private final long[] unmatched;
    private final boolean hasRegions;
    private final BitSet occupiedRegions = new BitSet();
    private long cellsScanned;

    public CellCounts(Job job) {
        unmatched = new long[job.joins().size()];
        hasRegions = job.notesOccupiedRegions();
    }

    /** Notes the groups in space that hold a patch's centres, if they are regions. Negative ones stand for none. */
    public void addOccupied(long[] groups) {
        for (int i = 0; hasRegions && i < groups.length; i++) {
            if (groups[i] >= 0) {
                occupiedRegions.set((int) groups[i]);
            }
        }
    }

    public BitSet occupiedRegions() {
        return (BitSet) occupiedRegions.clone();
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
        if (hasRegions) {
            out.writeUnsigned(occupiedRegions.cardinality());
            for (int previous = 0, region = occupiedRegions.nextSetBit(0);
                    region >= 0;
                    previous = region, region = occupiedRegions.nextSetBit(region + 1)) {
                out.writeUnsigned((long) region - previous);
            }
        }
        occupiedRegions.clear();
        cellsScanned = 0;
        Arrays.fill(unmatched, 0);
    }

    public void merge(WireReader in) {
        cellsScanned += in.readUnsigned();
        for (int join = 0; join < unmatched.length; join++) {
            unmatched[join] += in.readUnsigned();
        }
        for (long left = hasRegions ? in.readUnsigned() : 0, region = 0; left > 0; left--) {
            region += in.readUnsigned();
            occupiedRegions.set(Math.toIntExact(region));
        }
    }
}
