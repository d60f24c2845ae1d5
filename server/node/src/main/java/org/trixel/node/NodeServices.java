package org.trixel.node;

import static org.trixel.node.rpc.AccessRole.BULK_LOADER;
import static org.trixel.node.rpc.AccessRole.CLIENT;
import static org.trixel.node.rpc.AccessRole.PEER;
import static org.trixel.node.rpc.RpcRoutes.forPeers;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.state.limits.DatasetCheck;
import org.trixel.disk.PieceStore;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.node.admin.MembersService;
import org.trixel.node.admin.RetentionService;
import org.trixel.node.admin.StatusService;
import org.trixel.node.crash.CrashGuard;
import org.trixel.node.data.DatasetLookup;
import org.trixel.node.data.HaloExchange;
import org.trixel.node.data.LocalPieces;
import org.trixel.node.data.PieceRemovalGuard;
import org.trixel.node.ingest.IngestCommitter;
import org.trixel.node.ingest.LoaderService;
import org.trixel.node.ingest.ParcelReplicator;
import org.trixel.node.ingest.ParcelVerifier;
import org.trixel.node.ingest.SiteRelay;
import org.trixel.node.ingest.StreamingIngestService;
import org.trixel.node.ingest.VerifierWarmUp;
import org.trixel.node.maintenance.compaction.CompactedPieceBuilder;
import org.trixel.node.maintenance.compaction.Compactor;
import org.trixel.node.maintenance.controller.MaintenanceController;
import org.trixel.node.maintenance.gc.GarbageCollectionTrigger;
import org.trixel.node.maintenance.gc.ReceiptService;
import org.trixel.node.maintenance.gc.SweepService;
import org.trixel.node.maintenance.rebalance.CompletenessCollector;
import org.trixel.node.maintenance.rebalance.CompletenessReporter;
import org.trixel.node.maintenance.rebalance.MapSwitchover;
import org.trixel.node.maintenance.rebalance.Rebalancer;
import org.trixel.node.maintenance.repair.HaloWidening;
import org.trixel.node.maintenance.repair.PieceFetcher;
import org.trixel.node.maintenance.repair.RepairService;
import org.trixel.node.maintenance.repair.SplitCanceller;
import org.trixel.node.maintenance.split.AutomaticSplitter;
import org.trixel.node.maintenance.split.ManualSplit;
import org.trixel.node.maintenance.split.ScanLoadTracker;
import org.trixel.node.maintenance.split.SplitEstimator;
import org.trixel.node.maintenance.split.TileLoadReporter;
import org.trixel.node.maintenance.split.TileMapService;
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
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.InlineAttempt;
import org.trixel.node.scheduler.JobQueue;
import org.trixel.node.scheduler.MaintenanceDelay;
import org.trixel.node.scheduler.memory.IngestMemory;
import org.trixel.node.scheduler.memory.JobMemory;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.node.scheduler.memory.PieceTaskRunner;
import org.trixel.protocol.security.SealKey;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.Committed;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.LeaseRequest;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Pong;
import org.trixel.protocol.v1.Receipt;
import org.trixel.protocol.v1.SubmitRequest;

/** Puts a node's parts together, and routes each call to its part. The network, catalog and disk are handed in. */
public final class NodeServices implements AutoCloseable {
    private static final Duration MAX_AHEAD_STANDSTILL = Duration.ofMinutes(10);

    private final PeerNetwork network;
    private final Catalog catalog;
    private final RpcRoutes routes;
    private final CpuScheduler cpu = new CpuScheduler(Runtime.getRuntime().availableProcessors());
    private final PieceTaskRunner pieceTaskRunner;
    private final ParentBudget heap;
    private final ScanLoadTracker load = new ScanLoadTracker();
    private final LocalPieces pieces;
    private final PieceRemovalGuard removals;
    private final DatasetLookup datasets;
    private final HaloExchange supplements;
    private final RepairService repairService;
    private final SweepService sweepService;
    private final JobLeaseRenewer jobLeaseRenewer;
    private final MaintenanceController maintenanceController;
    private final Compactor compactor;

    public NodeServices(
            PeerNetwork network,
            JobLimits limits,
            Duration sweepAfter,
            Catalog catalog,
            PieceStore store,
            ChunkResultCache kept,
            SealKey sealKey,
            CrashGuard guard,
            ParentBudget heap,
            RpcRoutes routes) {
        this.network = network;
        this.catalog = catalog;
        this.routes = routes;
        this.heap = heap;
        pieceTaskRunner = new PieceTaskRunner(cpu, heap);
        pieces = new LocalPieces(store);
        datasets = new DatasetLookup(catalog);
        supplements = new HaloExchange(network, catalog.view(), datasets, pieces, pieceTaskRunner);
        PieceFetcher pieceFetcher = new PieceFetcher(
                network,
                catalog.view(),
                pieces,
                supplements,
                cpu,
                pieceTaskRunner,
                heap,
                new SplitCanceller(catalog)::cancelSplitInto);
        removals = new PieceRemovalGuard(catalog.view());
        // On a full disk, sweeping may be what the catalog waits for.
        MaintenanceDelay hold = new MaintenanceDelay(
                () -> !catalog.isReady() && store.hasRoom(), MaintenanceDelay.MAX_HOLD, network.health());
        repairService = new RepairService(network.self(), catalog, pieces, removals, pieceFetcher, hold);

        sweepService = new SweepService(network, catalog, store, removals, sweepAfter, hold);
        maintenanceController = new MaintenanceController(
                catalog,
                List.of(
                        new MapSwitchover(catalog, new CompletenessCollector(network, catalog)),
                        new AutomaticSplitter(network, catalog),
                        new Rebalancer(catalog, new CompletenessCollector(network, catalog)),
                        new GarbageCollectionTrigger(catalog.retention())::plan));
        jobLeaseRenewer = new JobLeaseRenewer(catalog.retention());
        new RetentionService(catalog).route(routes);
        compactor = new Compactor(network, catalog, sweepService.renewalPeriod());
        routes.unary(ClientsGrpc.getCompactionMethod(), CLIENT, compactor::configure);
        routes.unary(
                PeersGrpc.getBuildMethod(),
                PEER,
                new CompactedPieceBuilder(network.self(), catalog, pieces, pieceTaskRunner)::build);
        routeMaintenance(pieceFetcher);
        routeDatasets();
        routeTiles(store);
        routeIngests(sealKey);
        routeSweeping();
        routeJobs(limits, kept, guard);
    }

    private void routeMaintenance(PieceFetcher pieceFetcher) {
        StatusService statusService = new StatusService(network, catalog, repairService, pieceFetcher, pieces);
        routes.unary(
                ClientsGrpc.getPingMethod(),
                CLIENT,
                _ -> Pong.newBuilder()
                        .setReady(catalog.isReady())
                        .setSite(network.self().site())
                        .setVersion(catalog.view().version())
                        .setLagNanos(network.lag().toNanos())
                        .setTimeoutStretch((float) network.health().factor())
                        .setLargeJobsWaiting(cpu.largeJobsWaiting())
                        .build());
        routes.unary(ClientsGrpc.getStatusMethod(), CLIENT, _ -> statusService.status());
        routes.unary(
                ClientsGrpc.getChangeMembersMethod(),
                CLIENT,
                new MembersService(network, catalog, new CompletenessCollector(network, catalog))::change);
        routes.unary(PeersGrpc.getHealthMethod(), PEER, statusService::health);
        routes.stream(PeersGrpc.getCopyMethod(), PEER, forPeers(pieceFetcher::serve));
        routes.unary(
                PeersGrpc.getProveMethod(),
                PEER,
                new CompletenessReporter(network.self(), catalog, repairService, pieces)::prove);
    }

    private void routeDatasets() {
        HaloWidening widening = new HaloWidening(network, catalog, datasets, repairService);
        routes.unary(ClientsGrpc.getCreateDatasetMethod(), CLIENT, request -> {
            Dataset dataset = DatasetCheck.decode(request.getDataset());
            Supplier<Dataset> check = () -> {
                widening.checkHalo(dataset, dataset.ingestHalo(), request.getForce());
                return dataset;
            };
            catalog.create(
                    UUID.fromString(request.getId()),
                    InlineAttempt.orElse(check, () -> cpu.compute(cpu.maintenance(), check::get)),
                    Duration.ofMillis(request.getTimeoutMillis()));
            return Empty.getDefaultInstance();
        });
        routes.unary(
                ClientsGrpc.getDescribeDatasetsMethod(),
                CLIENT,
                request -> datasets.describe(request)
                        .setTileLevel(catalog.view().federation().tiling().level())
                        .setBucketMillis(catalog.view().federation().tiling().bucketMillis())
                        .setRenewalMillis(sweepService.renewalPeriod().toMillis())
                        .setVersion(catalog.view().version())
                        .build());
        routes.stream(
                ClientsGrpc.getAlterDatasetMethod(), CLIENT, (_, request, replies) -> widening.widen(request, replies));
        routes.unary(PeersGrpc.getBackfillMethod(), PEER, widening::backfill);
    }

    private void routeTiles(PieceStore store) {
        routes.unary(
                PeersGrpc.getHeatMethod(),
                PEER,
                new TileLoadReporter(network.self(), catalog.view(), store, load, cpu)::read);
        routes.unary(
                PeersGrpc.getWeighMethod(),
                PEER,
                new SplitEstimator(catalog.view(), store, pieces, pieceTaskRunner)::weigh);
        routes.unary(ClientsGrpc.getShowMapMethod(), CLIENT, new TileMapService(network, catalog)::show);
        routes.stream(
                ClientsGrpc.getSplitTilesMethod(),
                CLIENT,
                (_, request, replies) -> new ManualSplit(network, catalog, request).run(replies));
        routes.unary(ClientsGrpc.getSetSplittingMethod(), CLIENT, request -> {
            catalog.setSplitting(request.getChange(), Duration.ofMillis(request.getTimeoutMillis()));
            return catalog.view().splitting().encode();
        });
    }

    private void routeIngests(SealKey sealKey) {
        SiteRelay relay =
                new SiteRelay(network, catalog, pieces, Runtime.getRuntime().maxMemory() / 8);
        ParcelReplicator replicator = new ParcelReplicator(network, catalog.view(), datasets, pieceTaskRunner);
        ParcelVerifier verifier = new ParcelVerifier(catalog.view().federation().tiling(), cpu, heap);
        VerifierWarmUp warmUp = new VerifierWarmUp(
                sample -> catalog.view()
                        .datasetById(DatasetId.parse(sample.getVerifiedCut().getDataset()))
                        .ifPresent(dataset -> verifier.rehearse(sample, dataset)),
                Thread::startVirtualThread);
        LoaderService loaders = new LoaderService(catalog, datasets, verifier, replicator, cpu, heap, sealKey);
        routes.unary(ClientsGrpc.getReplicateMethod(), BULK_LOADER, loaders::replicate);
        routes.unary(ClientsGrpc.getMergeSealsMethod(), BULK_LOADER, loaders::merge);
        routes.unary(PeersGrpc.getRelayMethod(), PEER, relay::relay);
        routes.unary(PeersGrpc.getStoreMethod(), PEER, parcel -> {
            Receipt receipt = relay.store(parcel);
            warmUp.offer(parcel);
            return receipt;
        });
        IngestCommitter committer = new IngestCommitter(network, catalog);
        routes.unary(ClientsGrpc.getCommitMethod(), BULK_LOADER, request -> {
            loaders.withManifest(
                    request, manifest -> committer.commit(manifest, Duration.ofMillis(request.getTimeoutMillis())));
            return catalog.ingests()
                    .outcomeOf(UUID.fromString(request.getManifest().getIngest()))
                    .orElseThrow();
        });
        IngestMemory memory = new IngestMemory(Runtime.getRuntime().maxMemory() / 8, heap);
        StreamingIngestService ingests = new StreamingIngestService(
                catalog, datasets, replicator, committer, cpu, memory, network.health(), sweepService.renewalPeriod());
        routes.duplex(ClientsGrpc.getIngestMethod(), CLIENT, (_, stream) -> ingests.serve(stream));
        routes.unary(
                ClientsGrpc.getDeleteMethod(),
                CLIENT,
                request -> committed(catalog.delete(request, Duration.ofMillis(request.getTimeoutMillis()))));
    }

    private void routeSweeping() {
        routes.unary(ClientsGrpc.getRenewMethod(), BULK_LOADER, request -> write(request, catalog.ingests()::renew));
        routes.unary(ClientsGrpc.getAbandonMethod(), BULK_LOADER, request -> write(request, catalog.ingests()::abort));
        routes.unary(
                PeersGrpc.getVouchMethod(),
                PEER,
                new ReceiptService(network.self(), catalog::disk, catalog.view(), pieces, removals, cpu)::vouch);
    }

    private void routeJobs(JobLimits limits, ChunkResultCache kept, CrashGuard guard) {
        JobMemory memory = JobMemory.within(heap);
        PlanMemory planMemory = new PlanMemory(cpu, memory);
        JobPlanner plans =
                new JobPlanner(catalog, datasets, catalog.view().federation().tiling(), planMemory);
        JobAdmission admission = new JobAdmission(network, catalog, plans, planMemory, limits);
        SiteOffload siteOffload = new SiteOffload(
                network,
                () -> catalog.view().federation().members(),
                cpu::largeJobsWaiting,
                limits,
                task -> Thread.startVirtualThread(task));
        JobCoordinator coordinator = new JobCoordinator(
                network,
                catalog.view(),
                admission,
                limits,
                jobLeaseRenewer,
                new JobQueue(cpu.cores()),
                siteOffload,
                memory.relays());

        TrixelSummaryService trixelSummaryService =
                new TrixelSummaryService(network, catalog.view(), plans, pieces, cpu, memory);
        MergeService merger = new MergeService(
                network, catalog.view(), plans, kept, limits, cpu, memory.merges(), MAX_AHEAD_STANDSTILL);
        ScanService scanService = new ScanService(
                network,
                catalog.view(),
                plans,
                pieces,
                supplements,
                trixelSummaryService,
                cpu,
                load,
                memory.scans(),
                new ScanListMemory(heap));
        // A job that is only explained has no id.
        routes.stream(
                ClientsGrpc.getExplainMethod(),
                CLIENT,
                guard.guard(
                        SubmitRequest::getText, (_, request, replies) -> replies.accept(admission.explain(request))));
        routes.stream(
                ClientsGrpc.getSubmitMethod(),
                CLIENT,
                guard.guard(
                        SubmitRequest::getId, (_, request, replies) -> replies.accept(coordinator.submit(request))));
        routes.stream(
                ClientsGrpc.getFetchMethod(),
                CLIENT,
                guard.guard(
                        request -> request.hasSubmission()
                                ? request.getSubmission().getId()
                                : request.getJob(),
                        (_, request, replies) -> coordinator.fetch(request, replies)));
        routes.stream(
                PeersGrpc.getMergeMethod(),
                PEER,
                guard.guard(request -> request.getJob().getId(), forPeers(merger::merge)));
        routes.stream(
                PeersGrpc.getScanMethod(),
                PEER,
                guard.guard(request -> request.getJob().getId(), forPeers(scanService::scan)));
        routes.stream(
                PeersGrpc.getSummariseMethod(),
                PEER,
                guard.guard(request -> request.getJob().getId(), forPeers(trixelSummaryService::summarise)));
        routes.stream(PeersGrpc.getExtractMethod(), PEER, forPeers(supplements::extract));
    }

    private static Empty write(LeaseRequest request, BiConsumer<UUID, Duration> write) {
        write.accept(UUID.fromString(request.getIngest()), Duration.ofMillis(request.getTimeoutMillis()));
        return Empty.getDefaultInstance();
    }

    private static Committed committed(long version) {
        return Committed.newBuilder().setVersion(version).build();
    }

    @Override
    public void close() {
        jobLeaseRenewer.close();
        maintenanceController.close();
        compactor.close();
        sweepService.close();
        repairService.close();
        cpu.close();
    }
}
