package org.trixel.node;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.state.tables.DatasetCheck;
import org.trixel.disk.PieceStore;
import org.trixel.model.dataset.Dataset;
import org.trixel.node.admin.Census;
import org.trixel.node.admin.MembersDesk;
import org.trixel.node.admin.RetentionDesk;
import org.trixel.node.crash.CrashGuard;
import org.trixel.node.data.Datasets;
import org.trixel.node.data.LocalPieces;
import org.trixel.node.data.Removals;
import org.trixel.node.data.RimExchange;
import org.trixel.node.ingest.Committer;
import org.trixel.node.ingest.LoaderService;
import org.trixel.node.ingest.ParcelVerifier;
import org.trixel.node.ingest.Replicator;
import org.trixel.node.ingest.SiteRelay;
import org.trixel.node.ingest.StreamingIngestService;
import org.trixel.node.ingest.VerifierWarmUp;
import org.trixel.node.maintenance.Steward;
import org.trixel.node.maintenance.compaction.Compactor;
import org.trixel.node.maintenance.compaction.PieceBuilder;
import org.trixel.node.maintenance.gc.Collector;
import org.trixel.node.maintenance.gc.Sweeping;
import org.trixel.node.maintenance.gc.Voucher;
import org.trixel.node.maintenance.rebalance.Prover;
import org.trixel.node.maintenance.rebalance.Rebalancer;
import org.trixel.node.maintenance.rebalance.Switchover;
import org.trixel.node.maintenance.rebalance.Witness;
import org.trixel.node.maintenance.repair.Caretaker;
import org.trixel.node.maintenance.repair.Refill;
import org.trixel.node.maintenance.repair.SplitCanceller;
import org.trixel.node.maintenance.repair.Widening;
import org.trixel.node.maintenance.split.Atlas;
import org.trixel.node.maintenance.split.Gauge;
import org.trixel.node.maintenance.split.HandSplit;
import org.trixel.node.maintenance.split.Scales;
import org.trixel.node.maintenance.split.ScanLoad;
import org.trixel.node.maintenance.split.Splitter;
import org.trixel.node.query.coordinator.Admission;
import org.trixel.node.query.coordinator.Coordinator;
import org.trixel.node.query.coordinator.Limits;
import org.trixel.node.query.coordinator.RunningJobs;
import org.trixel.node.query.coordinator.Spill;
import org.trixel.node.query.merge.KeptChunks;
import org.trixel.node.query.merge.Merger;
import org.trixel.node.query.plan.PlanMemory;
import org.trixel.node.query.plan.Plans;
import org.trixel.node.query.scan.ScanListMemory;
import org.trixel.node.query.scan.Scanner;
import org.trixel.node.query.scan.Summaries;
import org.trixel.node.rpc.Network;
import org.trixel.node.rpc.Routes;
import org.trixel.node.scheduler.Cpu;
import org.trixel.node.scheduler.InlineAttempt;
import org.trixel.node.scheduler.JobQueue;
import org.trixel.node.scheduler.UpkeepHold;
import org.trixel.node.scheduler.memory.IngestMemory;
import org.trixel.node.scheduler.memory.JobMemory;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.node.scheduler.memory.PieceWork;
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
public final class Services implements AutoCloseable {
    private static final Duration MAX_AHEAD_STANDSTILL = Duration.ofMinutes(10);

    private final Network network;
    private final Catalog catalog;
    private final Routes routes;
    private final Cpu cpu = new Cpu(Runtime.getRuntime().availableProcessors());
    private final PieceWork pieceWork;
    private final ParentBudget heap;
    private final ScanLoad load = new ScanLoad();
    private final LocalPieces pieces;
    private final Removals removals;
    private final Datasets datasets;
    private final RimExchange rims;
    private final Caretaker caretaker;
    private final Sweeping sweeping;
    private final RunningJobs runningJobs;
    private final Steward steward;
    private final Compactor compactor;

    public Services(
            Network network,
            Limits limits,
            Duration sweepAfter,
            Catalog catalog,
            PieceStore store,
            KeptChunks kept,
            SealKey sealKey,
            CrashGuard guard,
            ParentBudget heap,
            Routes routes) {
        this.network = network;
        this.catalog = catalog;
        this.routes = routes;
        this.heap = heap;
        pieceWork = new PieceWork(cpu, heap);
        pieces = new LocalPieces(store);
        datasets = new Datasets(catalog);
        rims = new RimExchange(network, catalog.view(), datasets, pieces, pieceWork);
        Refill refill = new Refill(
                network,
                catalog.view(),
                pieces,
                rims,
                cpu,
                pieceWork,
                heap,
                new SplitCanceller(catalog)::cancelSplitInto);
        removals = new Removals(catalog.view());
        // On a full disk, sweeping may be what the catalog waits for.
        UpkeepHold hold =
                new UpkeepHold(() -> !catalog.isReady() && store.hasRoom(), UpkeepHold.MAX_HOLD, network.health());
        caretaker = new Caretaker(network.self(), catalog, pieces, removals, refill, hold);

        sweeping = new Sweeping(network, catalog, store, removals, sweepAfter, hold);
        steward = new Steward(
                catalog,
                List.of(
                        new Switchover(catalog, new Prover(network, catalog)),
                        new Splitter(network, catalog),
                        new Rebalancer(catalog, new Prover(network, catalog)),
                        new Collector(catalog.keeping())::plan));
        runningJobs = new RunningJobs(catalog.keeping());
        new RetentionDesk(catalog).route(routes);
        compactor = new Compactor(network, catalog, sweeping.renewalPeriod());
        routes.unary(ClientsGrpc.getCompactionMethod(), compactor::configure);
        routes.unary(PeersGrpc.getBuildMethod(), new PieceBuilder(network.self(), catalog, pieces, pieceWork)::build);
        routeUpkeep(refill);
        routeDatasets();
        routeTiles(store);
        routeIngests(sealKey);
        routeSweeping();
        routeJobs(limits, kept, guard);
    }

    private void routeUpkeep(Refill refill) {
        Census census = new Census(network, catalog, caretaker, refill, pieces);
        routes.unary(
                ClientsGrpc.getPingMethod(),
                _ -> Pong.newBuilder()
                        .setReady(catalog.isReady())
                        .setSite(network.self().site())
                        .setVersion(catalog.view().version())
                        .setLagNanos(network.lag().toNanos())
                        .setTimeoutStretch((float) network.health().factor())
                        .setLargeJobsWaiting(cpu.largeJobsWaiting())
                        .build());
        routes.unary(ClientsGrpc.getStatusMethod(), _ -> census.status());
        routes.unary(
                ClientsGrpc.getChangeMembersMethod(),
                new MembersDesk(network, catalog, new Prover(network, catalog))::change);
        routes.unary(PeersGrpc.getHealthMethod(), census::health);
        routes.stream(PeersGrpc.getCopyMethod(), refill::serve);
        routes.unary(PeersGrpc.getProveMethod(), new Witness(network.self(), catalog, caretaker, pieces)::prove);
    }

    private void routeDatasets() {
        Widening widening = new Widening(network, catalog, datasets, caretaker);
        routes.unary(ClientsGrpc.getCreateDatasetMethod(), request -> {
            Dataset dataset = DatasetCheck.decode(request.getDataset());
            Supplier<Dataset> check = () -> {
                widening.checkHalo(dataset, dataset.ingestHalo(), request.getForce());
                return dataset;
            };
            catalog.create(
                    UUID.fromString(request.getId()),
                    InlineAttempt.orElse(check, () -> cpu.compute(cpu.upkeep(), check::get)),
                    Duration.ofMillis(request.getTimeoutMillis()));
            return Empty.getDefaultInstance();
        });
        routes.unary(
                ClientsGrpc.getDescribeDatasetsMethod(),
                request -> datasets.describe(request)
                        .setTileLevel(catalog.view().federation().tiling().level())
                        .setBucketMillis(catalog.view().federation().tiling().bucketMillis())
                        .setRenewalMillis(sweeping.renewalPeriod().toMillis())
                        .setVersion(catalog.view().version())
                        .build());
        routes.stream(ClientsGrpc.getAlterDatasetMethod(), (_, request, replies) -> widening.widen(request, replies));
        routes.unary(PeersGrpc.getBackfillMethod(), widening::backfill);
    }

    private void routeTiles(PieceStore store) {
        routes.unary(PeersGrpc.getHeatMethod(), new Gauge(network.self(), catalog.view(), store, load, cpu)::read);
        routes.unary(PeersGrpc.getWeighMethod(), new Scales(catalog.view(), store, pieces, pieceWork)::weigh);
        routes.unary(ClientsGrpc.getShowMapMethod(), new Atlas(network, catalog)::show);
        routes.stream(
                ClientsGrpc.getSplitTilesMethod(),
                (_, request, replies) -> new HandSplit(network, catalog, request).run(replies));
        routes.unary(ClientsGrpc.getSetSplittingMethod(), request -> {
            catalog.setSplitting(request.getChange(), Duration.ofMillis(request.getTimeoutMillis()));
            return catalog.view().splitting().encode();
        });
    }

    private void routeIngests(SealKey sealKey) {
        SiteRelay relay =
                new SiteRelay(network, catalog, pieces, Runtime.getRuntime().maxMemory() / 8);
        Replicator replicator = new Replicator(network, catalog.view(), datasets, pieceWork);
        ParcelVerifier verifier = new ParcelVerifier(catalog.view().federation().tiling(), cpu, heap);
        VerifierWarmUp warmUp = new VerifierWarmUp(
                sample -> catalog.view()
                        .datasetById(sample.getVerifiedCut().getDataset())
                        .ifPresent(dataset -> verifier.rehearse(sample, dataset)),
                Thread::startVirtualThread);
        LoaderService loaders = new LoaderService(catalog, datasets, verifier, replicator, cpu, heap, sealKey);
        routes.unary(ClientsGrpc.getReplicateMethod(), loaders::replicate);
        routes.unary(ClientsGrpc.getMergeSealsMethod(), loaders::merge);
        routes.unary(PeersGrpc.getRelayMethod(), relay::relay);
        routes.unary(PeersGrpc.getStoreMethod(), parcel -> {
            Receipt receipt = relay.store(parcel);
            warmUp.offer(parcel);
            return receipt;
        });
        Committer committer = new Committer(network, catalog);
        routes.unary(ClientsGrpc.getCommitMethod(), request -> {
            loaders.withManifest(
                    request, manifest -> committer.commit(manifest, Duration.ofMillis(request.getTimeoutMillis())));
            return catalog.custody()
                    .outcomeOf(UUID.fromString(request.getManifest().getIngest()))
                    .orElseThrow();
        });
        IngestMemory memory = new IngestMemory(Runtime.getRuntime().maxMemory() / 8, heap);
        routes.duplex(
                ClientsGrpc.getIngestMethod(),
                new StreamingIngestService(
                        catalog,
                        datasets,
                        replicator,
                        committer,
                        cpu,
                        memory,
                        network.health(),
                        sweeping.renewalPeriod())::serve);
        routes.unary(
                ClientsGrpc.getDeleteMethod(),
                request -> committed(catalog.delete(request, Duration.ofMillis(request.getTimeoutMillis()))));
    }

    private void routeSweeping() {
        routes.unary(ClientsGrpc.getRenewMethod(), request -> write(request, catalog.custody()::renew));
        routes.unary(ClientsGrpc.getAbandonMethod(), request -> write(request, catalog.custody()::abandon));
        routes.unary(
                PeersGrpc.getVouchMethod(),
                new Voucher(network.self(), catalog::disk, catalog.view(), pieces, removals, cpu)::vouch);
    }

    private void routeJobs(Limits limits, KeptChunks kept, CrashGuard guard) {
        JobMemory memory = JobMemory.within(heap);
        PlanMemory planMemory = new PlanMemory(cpu, memory);
        Plans plans = new Plans(catalog, datasets, catalog.view().federation().tiling(), planMemory);
        Admission admission = new Admission(network, catalog, plans, planMemory, limits);
        Spill spill = new Spill(
                network,
                () -> catalog.view().federation().members(),
                cpu::largeJobsWaiting,
                limits,
                task -> Thread.startVirtualThread(task));
        Coordinator coordinator = new Coordinator(
                network,
                catalog.view(),
                admission,
                limits,
                runningJobs,
                new JobQueue(cpu.cores()),
                spill,
                memory.relays());

        Summaries summaries = new Summaries(network, catalog.view(), plans, pieces, cpu, memory);
        Merger merger =
                new Merger(network, catalog.view(), plans, kept, limits, cpu, memory.merges(), MAX_AHEAD_STANDSTILL);
        Scanner scanner = new Scanner(
                network,
                catalog.view(),
                plans,
                pieces,
                rims,
                summaries,
                cpu,
                load,
                memory.scans(),
                new ScanListMemory(heap));
        // A job that is only explained has no id.
        routes.stream(
                ClientsGrpc.getExplainMethod(),
                guard.guard(
                        SubmitRequest::getText, (_, request, replies) -> replies.accept(admission.explain(request))));
        routes.stream(
                ClientsGrpc.getSubmitMethod(),
                guard.guard(
                        SubmitRequest::getId, (_, request, replies) -> replies.accept(coordinator.submit(request))));
        routes.stream(
                ClientsGrpc.getFetchMethod(),
                guard.guard(
                        request -> request.hasSubmission()
                                ? request.getSubmission().getId()
                                : request.getJob(),
                        (_, request, replies) -> coordinator.fetch(request, replies)));
        routes.stream(
                PeersGrpc.getMergeMethod(),
                guard.guard(request -> request.getJob().getId(), merger::merge));
        routes.stream(
                PeersGrpc.getScanMethod(),
                guard.guard(request -> request.getJob().getId(), scanner::scan));
        routes.stream(
                PeersGrpc.getSummariseMethod(),
                guard.guard(request -> request.getJob().getId(), summaries::summarise));
        routes.stream(PeersGrpc.getExtractMethod(), rims::extract);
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
        runningJobs.close();
        steward.close();
        compactor.close();
        sweeping.close();
        caretaker.close();
        cpu.close();
    }
}
