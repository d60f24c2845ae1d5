package org.trixel.node.query;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Function;
import org.trixel.catalog.Catalog;
import org.trixel.node.crash.CrashGuard;
import org.trixel.node.data.DataServices;
import org.trixel.node.maintenance.split.ScanLoadTracker;
import org.trixel.node.metrics.MetricSink;
import org.trixel.node.query.coordinator.CoordinatorRole;
import org.trixel.node.query.coordinator.JobLimits;
import org.trixel.node.query.merge.ChunkResultCache;
import org.trixel.node.query.merge.MergerRole;
import org.trixel.node.query.plan.JobPlanner;
import org.trixel.node.query.plan.PlanMemory;
import org.trixel.node.query.reuse.ReuseService;
import org.trixel.node.query.scan.HolderRole;
import org.trixel.node.query.warm.WarmUp;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.memory.JobMemory;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.protocol.v1.JobRecord;

/**
 * Builds the node's part in jobs, and registers its RPCs. Every node plays all three roles of a job: the coordinator,
 * which a client talks to ({@link CoordinatorRole}); a merger, which computes one chunk of the result ({@link
 * MergerRole}); and a holder, which aggregates the tiles that it holds ({@link HolderRole}). Each call runs under
 * the {@link CrashGuard}, which refuses a job that has already made nodes run out of memory.
 */
public final class QueryServices implements AutoCloseable {
    private final JobMemory memory;
    private final JobPlanner plans;
    private final CoordinatorRole coordinator;
    private final MergerRole merger;
    private final HolderRole holder;
    private final Function<Consumer<Duration>, WarmUp> warmUp;

    public QueryServices(
            PeerNetwork network,
            Catalog catalog,
            CpuScheduler cpu,
            ParentBudget heap,
            DataServices data,
            JobLimits limits,
            ChunkResultCache results,
            ReuseService reuse,
            ScanLoadTracker scanLoad) {
        memory = JobMemory.within(heap);
        PlanMemory planMemory = new PlanMemory(cpu, memory);
        plans = new JobPlanner(
                catalog, data.datasets(), catalog.view().federation().tilings().base(), planMemory);
        coordinator = new CoordinatorRole(network, catalog, cpu, memory, plans, planMemory, limits);
        data.store().listen(results);
        merger = new MergerRole(network, catalog, cpu, memory, plans, limits, results);
        holder = new HolderRole(network, catalog, cpu, memory, plans, heap, data, scanLoad, results.stages(), reuse);
        warmUp = avoidThisNode -> new WarmUp(
                cpu, memory.scans(), data.pieces()::bytesStored, holder::isScanning, catalog::isReady, avoidThisNode);
    }

    public void report(MetricSink metrics) {
        coordinator.report(metrics);
        metrics.queue("scan_memory", memory.scans().waiting());
        metrics.queue("merge_memory", memory.merges().waiting());
    }

    public JobPlanner plans() {
        return plans;
    }

    /** As {@link CoordinatorRole#complete}. */
    public void complete(JobRecord job, Runnable work) {
        coordinator.complete(job, work);
    }

    public WarmUp startWarmUp(Consumer<Duration> avoidThisNode) {
        return warmUp.apply(avoidThisNode);
    }

    public void route(RpcRoutes routes, CrashGuard guard) {
        coordinator.route(routes, guard);
        merger.route(routes, guard);
        holder.route(routes, guard);
    }

    @Override
    public void close() {
        coordinator.close();
    }
}
