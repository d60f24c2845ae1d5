package org.trixel.job.group;

import com.google.common.math.IntMath;
import org.trixel.job.expression.Aggregate;
import org.trixel.job.expression.JobFormulas;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.RectilinearGrid;

/**
 * Sizes the chunks of a large map that has a row of groups for each row of its driver, so that their edges fall on those of the stored
 * patches. A patch is read once for each chunk that it reaches: four times in bands of 10 rows, and once in bands of 32.
 */
public final class PatchBands {
    private static final int PATCH_ROWS = 32;
    /** With fewer, a chunk may hold several periods, and {@link ChunkList} weighs those against its rows. */
    private static final int MIN_BANDS = 8;
    /** A merger then has histograms of half as many buckets. That may cost a pass in five, and each pass reads far less. */
    private static final double GROWTH_FOR_QUANTILES = 3.1;

    private PatchBands() {}

    public static Grouping align(Grouping grouping, Dataset driver, JobFormulas formulas) {
        int groups = grouping.groupsPerChunk();
        if (!(grouping.space() instanceof GroupLattice map)
                || !(driver.schema().geometry() instanceof RectilinearGrid grid)
                || map.rows() != grid.rows()
                || map.columns() > groups
                || map.count() <= (long) MIN_BANDS * groups) {
            return grouping;
        }
        boolean hasQuantiles = formulas.aggregates().stream()
                .anyMatch(each -> each instanceof Aggregate.Quantile || each instanceof Aggregate.InterpolatedQuantile);
        int most = hasQuantiles
                ? (int) Math.min(
                        GROWTH_FOR_QUANTILES * groups,
                        GroupReader.groupsThatCost(formulas.entries().size()))
                : groups;
        int fitting = most / map.columns();
        int rows = fitting < PATCH_ROWS ? Integer.highestOneBit(fitting) : fitting - fitting % PATCH_ROWS;
        return timesRead(rows) < timesRead(groups / map.columns())
                ? grouping.withGroupsPerChunk(rows * map.columns())
                : grouping;
    }

    private static double timesRead(int rows) {
        return 1 + (double) (PATCH_ROWS - IntMath.gcd(rows, PATCH_ROWS)) / rows;
    }
}
