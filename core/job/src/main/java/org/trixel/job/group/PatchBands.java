package org.trixel.job.group;

import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.RectilinearGrid;

/**
 * Sizes the chunks of a large map that has a row of groups for each row of its driver, so that their edges fall on those of the stored
 * patches. A patch is read once for each chunk that it reaches: four times in bands of 10 rows, and twice in bands of 16.
 */
public final class PatchBands {
    private static final int PATCH_ROWS = 32;
    /** With fewer, a chunk may hold several periods, and {@link ChunkList} weighs those against its rows. */
    private static final int MIN_BANDS = 8;
    /** A merger has that much memory to spare. */
    private static final double MAX_GROWTH = 1.6;

    private PatchBands() {}

    public static Grouping align(Grouping grouping, Dataset driver) {
        int groups = grouping.groupsPerChunk();
        if (!(grouping.space() instanceof GroupLattice map)
                || !(driver.schema().geometry() instanceof RectilinearGrid grid)
                || map.rows() != grid.rows()
                || map.columns() > groups
                || map.count() <= (long) MIN_BANDS * groups) {
            return grouping;
        }
        int rows = (int) Math.min(MAX_GROWTH * groups, GroupReader.MAX_GROUPS_PER_CHUNK) / map.columns();
        return grouping.withGroupsPerChunk(
                map.columns() * (rows < PATCH_ROWS ? Integer.highestOneBit(rows) : rows - rows % PATCH_ROWS));
    }
}
