package org.trixel.node.query.scan;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Optional;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.compute.ChunkScan;
import org.trixel.job.expression.Expression;
import org.trixel.job.join.Match;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.tile.Tile;
import org.trixel.node.query.plan.JobPlan;

/**
 * What all of a job's scans at this node have in common. A call may have only two tiles, so it is worked out once.
 *
 * @param needsNoNeighbours whether every join's partners lie in the tile's own pieces, as a rule
 * @param loadsAlone whether a tile's input is all on this node, as a rule
 * @param bypassesCache whether it reads past the page cache whatever is not there already
 */
record ScanTraits(
        boolean hasFewChunks,
        boolean needsNoNeighbours,
        boolean loadsAlone,
        boolean isByTrixel,
        boolean bypassesCache) {
    /**
     * A quarter of the page cache, which gets half of the memory. A job that reads more gains little from it, pays much to
     * fill it, and drives out what others use.
     */
    private static final long MAX_CACHED_BYTES =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() / 8;

    /**
     * @param cellsOfANode the job's driving cells, divided among all nodes
     * @param sample one of its tiles
     */
    static ScanTraits of(JobPlan plan, double cellsOfANode, Optional<Tile> sample) {
        boolean needsNoNeighbours = plan.job().joins().stream()
                .allMatch(join -> !(join.match() instanceof Match.InTrixel)
                        && join.dataset().halo().covers(plan.reach(join)));
        boolean loadsAlone = plan.inputs().isEmpty() && needsNoNeighbours;
        return new ScanTraits(
                plan.hasFewChunks(),
                needsNoNeighbours,
                loadsAlone,
                ChunkScan.reusesLayouts(plan.job()),
                loadsAlone && sample.isPresent() && exceedsCache(plan, cellsOfANode, sample.get()));
    }

    /** Takes the driver's values to be stored everywhere as tightly as in one tile's period. */
    private static boolean exceedsCache(JobPlan plan, double cells, Tile sample) {
        Dataset driver = plan.job().driver();
        double values = cells
                * plan.fixedLayers(Expression.Value.DRIVER).length
                / plan.job().formulas().loops().visits();
        if (values * Double.BYTES <= MAX_CACHED_BYTES) {
            return false;
        }
        List<StoredBatch> batches = plan.batches(driver, sample.period());
        double storedBytes = batches.stream().mapToDouble(StoredBatch::bytes).sum();
        double storedCells = batches.stream().mapToDouble(StoredBatch::cells).sum();
        return values * storedBytes
                > MAX_CACHED_BYTES * storedCells * driver.schema().layerCount();
    }
}
