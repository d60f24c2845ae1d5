package org.trixel.node.query.scan;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.model.federation.Federation;
import org.trixel.model.dataset.Dataset;
import org.trixel.job.expression.Expression;
import org.trixel.model.tile.Tile;

/**
 * Scan resistance: says which jobs read past the page cache. One that would fill more than a quarter of it gains little
 * from it, pays much to fill it, and drives out what others use. It still takes whatever is cached already.
 */
final class CacheBypass {
    private static final long MAX_CACHED_BYTES = (machineBytes() - Runtime.getRuntime().maxMemory()) / 4;

    private CacheBypass() {}

    /** Takes the job to be spread over all nodes, and its driver to be stored everywhere as it is in one tile's period. */
    static boolean suits(JobPlan plan, long jobCells, Tile tile, Federation federation) {
        Dataset driver = plan.job().driver();
        double layersRead = plan.fixedLayers(Expression.Value.DRIVER).length;
        double values = jobCells * layersRead / plan.job().formulas().loops().visits() / federation.members().size();
        if (values * Double.BYTES <= MAX_CACHED_BYTES) {
            return false;
        }
        List<StoredBatch> batches = plan.batches(driver, tile.period().intersection(plan.job().time()));
        double bytes = batches.stream().mapToDouble(StoredBatch::bytes).sum();
        double cells = batches.stream().mapToDouble(StoredBatch::cells).sum();
        return values * bytes > MAX_CACHED_BYTES * cells * driver.schema().layerCount();
    }

    private static long machineBytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    }
}
