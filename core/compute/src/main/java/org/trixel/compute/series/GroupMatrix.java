package org.trixel.compute.series;

import java.util.Arrays;
import java.util.List;
import org.trixel.compute.cell.PatchFootprint;
import org.trixel.job.group.Chunk;
import org.trixel.job.group.GroupLattice;
import org.trixel.job.group.Regridding;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.GridPatch;

/**
 * Which cells of a patch belong to which of a chunk's groups, as a sparse matrix in jagged diagonal form. An <i>entry</i>
 * is a cell in one of its groups, and a <i>slot</i> is some entries of one group. Each lane of a vector adds up one slot,
 * so one loop serves a group for each cell, a group for each row, and regridding. Immutable.
 */
final class GroupMatrix {
    private static final int OUTSIDE = -1;

    private final long[] inChunk = new long[GridPatch.ROWS];
    private final SliceBuilder.Built built;
    private final long[] counted;

    GroupMatrix(Chunk chunk, RectilinearGrid grid, PatchFootprint patch) {
        SliceBuilder builder;
        if (chunk.grouping().space() instanceof Regridding regridding) {
            builder = new SliceBuilder(patch.cellCount(), /* hasWeights= */ true);
            counted = addShares(chunk, regridding, patch, builder);
        } else {
            builder = new SliceBuilder(patch.cellCount(), /* hasWeights= */ false);
            addCells(chunk, grid, patch, builder);
            counted = inChunk;
        }
        built = builder.build();
    }

    private long[] addShares(Chunk chunk, Regridding regridding, PatchFootprint patch, SliceBuilder builder) {
        long[] owned = new long[GridPatch.ROWS];
        for (int row = 0, next = 0; row < GridPatch.ROWS; row++) {
            YieldPoint.offer();
            for (long bits = patch.rows()[row]; bits != 0; bits &= bits - 1) {
                int cell = next++;
                int column = patch.firstColumn() + Long.numberOfTrailingZeros(bits);
                long first = regridding.firstGroupOf(patch.firstRow() + row, column);
                int before = builder.entryCount();
                if (first >= 0) {
                    regridding.forEachGroupOf(
                            patch.firstRow() + row,
                            column,
                            chunk.firstSpace(),
                            chunk.endSpace(),
                            (group, weight) -> builder.add(cell, group, weight));
                }
                owned[row] |= chunk.holdsSpace(first) ? Long.lowestOneBit(bits) : 0;
                inChunk[row] |= builder.entryCount() > before ? Long.lowestOneBit(bits) : 0;
            }
        }
        return owned;
    }

    private void addCells(Chunk chunk, RectilinearGrid grid, PatchFootprint patch, SliceBuilder builder) {
        int[] latitudes = patch.latitudesIn(grid);
        int[] columns = patch.longitudesIn(grid);
        Arrays.setAll(columns, column -> groupColumnOf(chunk, columns[column]));
        for (int row = 0, cell = 0; row < GridPatch.ROWS; row++) {
            long firstGroup = firstGroupAt(chunk, latitudes[row]);
            for (long bits = patch.rows()[row]; bits != 0; bits &= bits - 1, cell++) {
                int column = columns[Long.numberOfTrailingZeros(bits)];
                if ((firstGroup | column) >= 0 && chunk.holdsSpace(firstGroup + column)) {
                    inChunk[row] |= Long.lowestOneBit(bits);
                    builder.add(cell, firstGroup + column, 1);
                }
            }
        }
    }

    /** Negative if there is none. */
    private static long firstGroupAt(Chunk chunk, int latitude) {
        if (chunk.grouping().space() instanceof GroupLattice lattice) {
            return (long) lattice.rowOf(latitude) * lattice.columns();
        }
        return chunk.grouping().region().containsLatitude(latitude) ? 0 : OUTSIDE;
    }

    private static int groupColumnOf(Chunk chunk, int longitude) {
        if (chunk.grouping().space() instanceof GroupLattice lattice) {
            return lattice.columnOf(longitude);
        }
        return chunk.grouping().region().containsLongitude(longitude) ? 0 : OUTSIDE;
    }

    /** The row bitmap of the cells that belong to any group of the chunk. */
    long[] inChunk() {
        return inChunk;
    }

    /** Those of them that this chunk, and no other, counts as scanned. */
    long[] counted() {
        return counted;
    }

    /** By slot. */
    long[] groups() {
        return built.groups();
    }

    List<Slices> slices() {
        return built.slices();
    }

    int bytesHeld() {
        int bytes = 1024 + Long.BYTES * groups().length;
        for (Slices each : slices()) {
            bytes += Integer.BYTES * each.cells().length + Double.BYTES * each.weights().length;
        }
        return bytes;
    }
}
