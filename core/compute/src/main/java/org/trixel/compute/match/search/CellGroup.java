package org.trixel.compute.match.search;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;
import java.util.List;
import org.trixel.compute.scan.CoordinateLayers;
import org.trixel.job.expression.CellCoordinate;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.Patch;

/**
 * The cells of several partner patches, numbered in one sequence. A spatial index is built over one such group: a shard
 * of a swath, or the positions of a grid's patch.
 */
public final class CellGroup {
    static final int NUMBER_BITS = 20;
    private static final int INDEX_BYTES_PER_CELL = 100;

    private final List<Patch> patches;
    private final int[] starts;
    private final boolean hasTimes;

    private CellGroup(List<Patch> patches, boolean hasTimes) {
        this.patches = List.copyOf(patches);
        this.hasTimes = hasTimes;
        starts = new int[patches.size() + 1];
        for (int i = 0; i < patches.size(); i++) {
            starts[i + 1] = starts[i] + patches.get(i).cellCount();
        }
        checkArgument(size() <= 1 << NUMBER_BITS, "Too many cells for one index: %s", size());
    }

    public static CellGroup ofSwath(List<Patch> patches) {
        return new CellGroup(patches, true);
    }

    /** The positions of a grid's patch, which stand for all its steps. Their time is 0. */
    public static CellGroup ofPositions(Patch patch) {
        return new CellGroup(List.of(patch), false);
    }

    interface Visitor {
        void visit(int number, int latitude, int longitude, long time);
    }

    int size() {
        return starts[patches.size()];
    }

    /** For building an index of its cells, with so many layers' values. Once built, an index is held softly. */
    public void chargeIndex(int layers) {
        MemoryAccount.current().raiseTo(MemoryUse.SEARCH, (INDEX_BYTES_PER_CELL + 12L * layers) * size());
    }

    public List<Patch> patches() {
        return patches;
    }

    void forEach(Visitor visitor) {
        for (int i = 0; i < patches.size(); i++) {
            Patch patch = patches.get(i);
            int start = starts[i];
            for (int cell = 0; cell < starts[i + 1] - start; cell++) {
                visitor.visit(start + cell, patch.latitude(cell), patch.longitude(cell), timeOf(patch, cell));
            }
        }
    }

    /** Slow: for settling what an index leaves in doubt. */
    NearestCandidate candidate(int number) {
        int index = patchOf(number);
        Patch patch = patches.get(index);
        int cell = number - starts[index];
        return NearestCandidate.of(patch, cell, timeOf(patch, cell));
    }

    /** The index of the patch that has a cell. */
    public int patchOf(int number) {
        int found = Arrays.binarySearch(starts, number);
        return found >= 0 ? found : -found - 2;
    }

    /** The number of a patch's first cell. */
    public int startOf(int patch) {
        return starts[patch];
    }

    /** One layer of a swath's cells, by their numbers. */
    public double[] values(int layer) {
        double[] values = new double[size()];
        double[] decoded = new double[Patch.MAX_CELLS];
        for (int i = 0; i < patches.size(); i++) {
            if (CellCoordinate.isLayer(layer)) {
                CoordinateLayers.decode(patches.get(i), layer, 0, decoded);
            } else {
                patches.get(i).layer(layer).decode(0, decoded);
            }
            System.arraycopy(decoded, 0, values, starts[i], starts[i + 1] - starts[i]);
        }
        return values;
    }

    private long timeOf(Patch patch, int cell) {
        return hasTimes ? patch.time(0, cell) : 0;
    }
}
