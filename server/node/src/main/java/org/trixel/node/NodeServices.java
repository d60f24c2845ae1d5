package org.trixel.node;

import java.time.Duration;
import org.trixel.catalog.Catalog;
import org.trixel.disk.PieceStore;
import org.trixel.node.admin.AdminServices;
import org.trixel.node.auth.Permissions;
import org.trixel.node.crash.CrashGuard;
import org.trixel.node.data.DataServices;
import org.trixel.node.export.ExportService;
import org.trixel.node.health.OwnFitness;
import org.trixel.node.ingest.IngestServices;
import org.trixel.node.maintenance.MaintenanceServices;
import org.trixel.node.metrics.MetricSink;
import org.trixel.node.query.QueryServices;
import org.trixel.node.query.coordinator.JobLimits;
import org.trixel.node.query.merge.ChunkResultCache;
import org.trixel.node.query.reuse.ReuseService;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.node.save.SaveService;
import org.trixel.node.scheduler.CoreUse;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.piece.cut.ScratchSpace;

/**
 * Builds the parts of a node that do its work: data access, maintenance, queries, ingests and administration. Each
 * part registers its own RPCs in the {@link RpcRoutes}. The network, the catalog and the disk are handed in, so that
 * {@link Node} can run this code on real ones, and the simulation on simulated ones.
 */
public final class NodeServices implements AutoCloseable {
    private final CpuScheduler cpu = new CpuScheduler(Runtime.getRuntime().availableProcessors());
    private final MaintenanceServices maintenance;
    private final QueryServices queries;

    public NodeServices(
            PeerNetwork network,
            JobLimits limits,
            Duration sweepAfter,
            Catalog catalog,
            PieceStore store,
            ChunkResultCache results,
            ReuseService reuse,
            ScratchSpace scratch,
            CrashGuard guard,
            ParentBudget heap,
            RpcRoutes routes) {
        DataServices data = DataServices.create(network, catalog, store, cpu, heap, results.folder());
        maintenance = new MaintenanceServices(network, catalog, cpu, heap, data, sweepAfter);
        queries = new QueryServices(network, catalog, cpu, heap, data, limits, results, reuse, maintenance.scanLoad());

        store.listen(new PieceStore.Listener() {
            @Override
            public void lostDisk() {
                catalog.lapseReceipts();
            }
        });
        routes.checkCallersAgainBy(new Permissions(catalog)::checkActive);
        data.route(routes);
        maintenance.route(routes);
        queries.route(routes, guard);
        IngestServices ingests =
                new IngestServices(network, catalog, cpu, heap, data, scratch, maintenance.leaseRenewalPeriod());
        ingests.route(routes);
        new SaveService(network, catalog, queries.plans(), queries::complete, ingests, scratch).route(routes);
        new ExportService(network, catalog, data, heap, limits.resultBytes()).route(routes);
        new AdminServices(network, catalog, cpu, data, maintenance).route(routes);
    }

    void report(MetricSink metrics) {
        cpu.report(metrics);
        queries.report(metrics);
        maintenance.repair().report(metrics);
    }

    /** For a node whose process is its own. */
    AutoCloseable startWarmUp(OwnFitness fitness) {
        return queries.startWarmUp(fitness::warmsUpFor);
    }

    CoreUse coreUse() {
        return cpu.use();
    }

    @Override
    public void close() {
        queries.close();
        maintenance.close();
        cpu.close();
    }
}
