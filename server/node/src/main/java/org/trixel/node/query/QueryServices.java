package org.trixel.node.query;

import static org.trixel.node.rpc.AccessRole.CLIENT;
import static org.trixel.node.rpc.AccessRole.PEER;
import static org.trixel.node.rpc.RpcRoutes.forPeers;

import java.time.Duration;
import org.trixel.catalog.Catalog;
import org.trixel.node.crash.CrashGuard;
import org.trixel.node.data.DataServices;
import org.trixel.node.maintenance.split.ScanLoadTracker;
import org.trixel.node.query.coordinator.JobAdmission;
import org.trixel.node.query.coordinator.JobCoordinator;
import org.trixel.node.query.coordinator.JobLeaseRenewer;
import org.trixel.node.query.coordinator.JobLimits;
import org.trixel.node.query.coordinator.SiteOffload;
import org.trixel.node.query.merge.ChunkResultCache;
import org.trixel.node.query.merge.MergeService;
import org.trixel.node.query.plan.JobPlanner;
import org.trixel.node.query.plan.PlanMemory;
import org.trixel.node.query.scan.ScanListMemory;
import org.trixel.node.query.scan.ScanService;
import org.trixel.node.query.scan.TrixelSummaryService;
import org.trixel.node.rpc.JobTrafficLedger;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.JobQueue;
import org.trixel.node.scheduler.memory.JobMemory;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.SubmitRequest;

/**
 * Builds the node's part in jobs, and registers its RPCs. Every node plays all three roles of a job: the coordinator,
 * which a client talks to ({@link JobCoordinator}); a merger, which computes one chunk of the result ({@link
 * MergeService}); and a holder, which aggregates the tiles that it holds ({@link ScanService}). Each call runs under
 * the {@link CrashGuard}, which refuses a job that has already made nodes run out of memory.
 */
public final class QueryServices implements AutoCloseable {
    private static final Duration MAX_AHEAD_STANDSTILL = Duration.ofMinutes(10);

    private final JobTrafficLedger ledger;
    private final JobLeaseRenewer leases;
    private final JobAdmission admission;
    private final JobCoordinator coordinator;
    private final MergeService merges;
    private final ScanService scans;
    private final TrixelSummaryService summaries;

    public QueryServices(
            PeerNetwork network,
            Catalog catalog,
            CpuScheduler cpu,
            ParentBudget heap,
            DataServices data,
            JobLimits limits,
            ChunkResultCache results,
            ScanLoadTracker scanLoad) {
        ledger = network.jobTraffic();
        ledger.enforce(limits.among(() -> catalog.view().federation().members()));
        leases = new JobLeaseRenewer(catalog.retention());
        JobMemory memory = JobMemory.within(heap);
        PlanMemory planMemory = new PlanMemory(cpu, memory);
        JobPlanner plans = new JobPlanner(
                catalog, data.datasets(), catalog.view().federation().tiling(), planMemory);
        admission = new JobAdmission(network, catalog, plans, planMemory, limits);
        SiteOffload siteOffload = new SiteOffload(
                network,
                () -> catalog.view().federation().members(),
                cpu::largeJobsWaiting,
                limits,
                task -> Thread.startVirtualThread(task));
        coordinator = new JobCoordinator(
                network,
                catalog.view(),
                admission,
                limits,
                leases,
                new JobQueue(cpu.cores()),
                siteOffload,
                memory.relays());
        summaries = new TrixelSummaryService(network, catalog.view(), plans, data.pieces(), cpu, memory);
        merges = new MergeService(
                network, catalog.view(), plans, results, limits, cpu, memory.merges(), MAX_AHEAD_STANDSTILL);
        scans = new ScanService(
                network,
                catalog.view(),
                plans,
                data.pieces(),
                data.haloExchange(),
                summaries,
                cpu,
                scanLoad,
                memory.scans(),
                new ScanListMemory(heap));
    }

    public void route(RpcRoutes routes, CrashGuard guard) {
        // A job that is only explained has no id. Neither it nor one that is being submitted gets a trial.
        routes.stream(
                ClientsGrpc.getExplainMethod(),
                CLIENT,
                guard.guard(
                        SubmitRequest::getText,
                        _ -> CrashGuard.MAX_CRASH_AGE,
                        (_, request, replies) -> replies.accept(admission.explain(request))));
        routes.stream(
                ClientsGrpc.getSubmitMethod(),
                CLIENT,
                guard.guard(
                        SubmitRequest::getId,
                        _ -> CrashGuard.MAX_CRASH_AGE,
                        (_, request, replies) -> replies.accept(coordinator.submit(request))));
        routes.stream(
                ClientsGrpc.getFetchMethod(),
                CLIENT,
                guard.guard(
                        request -> request.hasSubmission()
                                ? request.getSubmission().getId()
                                : request.getJob(),
                        request -> Duration.ofMillis(request.getAgeMillis()),
                        (_, request, replies) -> coordinator.fetch(request, replies)));
        routes.stream(
                PeersGrpc.getMergeMethod(),
                PEER,
                guard.guard(request -> request.getJob().getId(), forPeers(merges::merge)));
        routes.stream(
                PeersGrpc.getScanMethod(),
                PEER,
                guard.guard(request -> request.getJob().getId(), forPeers(scans::scan)));
        routes.stream(
                PeersGrpc.getSummariseMethod(),
                PEER,
                guard.guard(request -> request.getJob().getId(), forPeers(summaries::summarise)));
        routes.unary(PeersGrpc.getReportTrafficMethod(), PEER, ledger::report);
    }

    @Override
    public void close() {
        leases.close();
    }
}
