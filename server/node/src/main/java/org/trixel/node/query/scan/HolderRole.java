package org.trixel.node.query.scan;

import static org.trixel.node.auth.AccessRole.PEER;
import static org.trixel.node.rpc.RpcRoutes.forPeers;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.trixel.catalog.Catalog;
import org.trixel.compute.stage.OwnedCells;
import org.trixel.model.federation.Member;
import org.trixel.node.crash.CrashGuard;
import org.trixel.node.data.DataServices;
import org.trixel.node.maintenance.split.ScanLoadTracker;
import org.trixel.node.query.plan.JobPlanner;
import org.trixel.node.query.reuse.ReuseService;
import org.trixel.node.query.stage.StagePages;
import org.trixel.node.query.stage.StagePositions;
import org.trixel.node.query.stage.StageStore;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.memory.JobMemory;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.ScanRequest;

/** Builds the node's role as a holder, which scans its tiles for jobs, and registers its RPCs. */
public final class HolderRole {
    private final ScanService scans;
    private final ReuseService reuse;
    private final StagePages stagePages;
    private final TrixelSummaryService summaries;
    private final AtomicInteger scansUnderWay = new AtomicInteger();

    public HolderRole(
            PeerNetwork network,
            Catalog catalog,
            CpuScheduler cpu,
            JobMemory memory,
            JobPlanner plans,
            ParentBudget heap,
            DataServices data,
            ScanLoadTracker scanLoad,
            StageStore stages,
            ReuseService reuse) {
        this.reuse = reuse;
        stagePages = new StagePages(network, catalog.view(), plans, stages, memory.cacheBytes());
        summaries = new TrixelSummaryService(network, catalog.view(), plans, data.pieces(), cpu, memory);
        scans = new ScanService(
                network,
                catalog.view(),
                plans,
                data.pieces(),
                data.sitePieces(),
                data.haloExchange(),
                summaries,
                new StageLoader(stagePages, new OwnedCells(memory.cacheBytes() / 2), new StagePositions(), cpu),
                reuse.sharing(network, catalog.view(), this::isScanning),
                cpu,
                scanLoad,
                memory.scans(),
                new ScanListMemory(heap));
    }

    public boolean isScanning() {
        return scansUnderWay.get() > 0;
    }

    private void scan(Member caller, ScanRequest request, Consumer<JobFrame> replies) {
        scansUnderWay.incrementAndGet();
        try {
            scans.scan(caller, request, replies);
        } finally {
            scansUnderWay.decrementAndGet();
        }
    }

    public void route(RpcRoutes routes, CrashGuard guard) {
        routes.stream(
                PeersGrpc.getScanMethod(),
                PEER,
                guard.guard(request -> request.getJob().getId(), forPeers(this::scan)));
        routes.stream(
                PeersGrpc.getSummariseMethod(),
                PEER,
                guard.guard(request -> request.getJob().getId(), forPeers(summaries::summarise)));
        routes.stream(
                PeersGrpc.getKeepSummariesMethod(),
                PEER,
                forPeers((_, request, replies) -> reuse.keep(request, replies)));
        routes.stream(PeersGrpc.getReadStageMethod(), PEER, forPeers(stagePages::serve));
    }
}
