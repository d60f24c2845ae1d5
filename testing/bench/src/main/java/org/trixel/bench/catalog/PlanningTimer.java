package org.trixel.bench.catalog;

import static com.google.common.base.Preconditions.checkState;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.trixel.bench.run.Percentiles;
import org.trixel.catalog.Catalog;
import org.trixel.job.group.Chunk;
import org.trixel.model.tile.Tile;
import org.trixel.node.data.DatasetLookup;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.node.query.plan.JobPlanner;
import org.trixel.node.query.plan.PlanMemory;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.memory.JobMemory;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.JobRecord;

/**
 * Times the planning of jobs: everything that the coordinator and the mergers do before they ask for scans, except the
 * write to the catalog's log. That is parsing, binding, the cost estimate, and listing each chunk's leaves with their
 * holders.
 */
final class PlanningTimer {
    private static final Duration NO_WAIT = Duration.ZERO;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final Catalog catalog;
    private final JobPlanner plans;

    PlanningTimer(Catalog catalog) {
        this.catalog = catalog;
        this.plans = new JobPlanner(
                catalog,
                new DatasetLookup(catalog),
                DatasetFeed.TILING,
                new PlanMemory(
                        new CpuScheduler(1), JobMemory.within(ParentBudget.ofThisHeap(catalog.view()::heapBytes))));
    }

    /** Each job is planned twice: when nothing of it is likely to be cached, and again at once. */
    CatalogReport.PlanTimes time(String name, SmallJobs jobs, SmallJobs.Kind kind, int count) {
        List<Double> cold = new ArrayList<>();
        List<Double> warm = new ArrayList<>();
        List<Double> coldOnCore = new ArrayList<>();
        long holders = 0;
        for (String text : Stream.generate(() -> jobs.draw(kind)).limit(count).toList()) {
            Stopwatch watch = new Stopwatch();
            long before = THREADS.getCurrentThreadCpuTime();
            holders += plan(text);
            coldOnCore.add((THREADS.getCurrentThreadCpuTime() - before) / 1e9);
            cold.add(watch.elapsed().toNanos() / 1e9);

            watch.restart();
            holders += plan(text);
            warm.add(watch.elapsed().toNanos() / 1e9);
        }
        checkState(holders > 0, "No job found a tile");
        return new CatalogReport.PlanTimes(
                name, Percentiles.of(cold), Percentiles.of(coldOnCore), Percentiles.of(warm));
    }

    private long plan(String text) {
        JobRecord record = JobRecord.newBuilder().setText(text).build();

        JobPlan plan = plans.draft(plans.check(record, OptionalLong.empty(), _ -> {}, NO_WAIT));
        checkState(plan.estimate().resultBytes() >= 0);
        long holders = 0;
        for (Chunk chunk : plan.chunks()) {
            for (Tile tile : plan.tiles(chunk)) {
                holders += catalog.view().tileMap().holders(tile).size();
            }
        }
        return holders;
    }
}
