package org.trixel.node.admin;

import static org.trixel.node.auth.AccessRole.CLIENT;
import static org.trixel.node.auth.AccessRole.OPERATOR;
import static org.trixel.node.auth.AccessRole.PEER;
import static org.trixel.node.auth.AccessRole.WRITER;

import com.google.common.collect.Iterables;
import com.google.common.net.HostAndPort;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.state.limits.DatasetCheck;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.TileSize;
import org.trixel.model.federation.Feature;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.StepSample;
import org.trixel.model.tile.TileSizeRule;
import org.trixel.node.auth.Principal;
import org.trixel.node.data.DataServices;
import org.trixel.node.ingest.EarlierReaders;
import org.trixel.node.ingest.IngestNodes;
import org.trixel.node.maintenance.MaintenanceServices;
import org.trixel.node.maintenance.rebalance.CompletenessCollector;
import org.trixel.node.rpc.Fitness;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.node.rpc.Witnesses;
import org.trixel.node.rpc.admission.RequestClass;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.InlineAttempt;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.CreateRequest;
import org.trixel.protocol.v1.DatasetList;
import org.trixel.protocol.v1.DescribeRequest;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.MembersRequest;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Pong;

/**
 * Builds the services that describe and administer the federation, and registers their RPCs: ping and status, changes
 * of membership, creating and describing datasets, and retention.
 */
public final class AdminServices {
    private final PeerNetwork network;
    private final Catalog catalog;
    private final Witnesses witnesses;
    private final CpuScheduler cpu;
    private final DataServices data;
    private final MaintenanceServices maintenance;

    public AdminServices(
            PeerNetwork network,
            Catalog catalog,
            CpuScheduler cpu,
            DataServices data,
            MaintenanceServices maintenance) {
        this.network = network;
        this.catalog = catalog;
        this.witnesses = new Witnesses(network, catalog.view());
        this.cpu = cpu;
        this.data = data;
        this.maintenance = maintenance;
    }

    public void route(RpcRoutes routes) {
        StatusService status = new StatusService(
                network,
                catalog,
                maintenance.repair(),
                maintenance.pieceFetcher(),
                maintenance.heldPieces(),
                data.pieces());
        routes.unary(ClientsGrpc.getPingMethod(), CLIENT, _ -> pong(routes.clientConnections()))
                .limitedAs(RequestClass.PING);
        routes.unary(ClientsGrpc.getStatusMethod(), CLIENT, _ -> status.status())
                .limitedAs(RequestClass.SURVEY);
        routes.unary(PeersGrpc.getHealthMethod(), PEER, status::health);
        routes.unary(
                        ClientsGrpc.getChangeMembersMethod(),
                        OPERATOR,
                        new MembersService(network, catalog, new CompletenessCollector(network, catalog))::change)
                .identifiedBy(MembersRequest::getId)
                .audited(MembersService::wordsOf, request -> Iterables.getFirst(request.getNamesList(), ""))
                .limitedAs(RequestClass.SURVEY)
                .checkedBy(AdminRequests::check);
        routes.unary(ClientsGrpc.getCreateDatasetMethod(), WRITER, this::createDataset)
                .audited("dataset create", request -> request.getDataset().getName())
                .limitedAs(RequestClass.LARGE_COMMAND)
                .checkedBy(AdminRequests::check);
        routes.unaryFor(ClientsGrpc.getDescribeDatasetsMethod(), CLIENT, this::describeDatasets)
                .checkedBy(AdminRequests::check);
        new RetentionService(catalog, witnesses).route(routes);
        new BackupService(catalog, witnesses).route(routes);
        new RecoveryService(catalog, new LossSurvey(network, catalog)).route(routes);
        new UpgradeService(catalog, witnesses).route(routes);
        new UsersService(catalog, witnesses).route(routes);
        new VersionsService(catalog, witnesses).route(routes);
    }

    private Pong pong(int clientConnections) {
        List<Member> site = catalog.view().federation().membersAt(network.self().site());
        return Pong.newBuilder()
                .setReady(catalog.isReady())
                .setLacksDisks(!data.pieces().hasWorkingDisk())
                .setLacksCatalog(!catalog.knowsLeader())
                .setSite(network.self().site())
                .setVersion(catalog.view().version())
                .setFormat(catalog.view().format())
                .setNewestFormat(Feature.NEWEST_FORMAT)
                .setIndex(catalog.view().index())
                .setLagNanos(network.lag().toNanos())
                .setTimeoutStretch((float) network.health().factor())
                .setClientConnections(clientConnections)
                .setSiteSize(site.size())
                .setPlaceInSite(Math.max(0, site.indexOf(network.self())))
                .setIsAskedLast(network.fitnessOf(network.self()) != Fitness.SERVING
                        && !network.fittestOf(site).contains(network.self()))
                .setSlowness((float) cpu.use().slowness())
                .setLargeJobsWaiting(cpu.largeJobsUnderWay())
                .build();
    }

    private Empty createDataset(CreateRequest request) {
        if (request.getDataset().containsReaderOptions("reading")) {
            EarlierReaders.check(request.getReader(), catalog.view().format());
        }
        Dataset dataset = withTileSize(DatasetCheck.decode(request.getDataset()).withoutUsualBounds(), request);
        Supplier<Dataset> check = () -> {
            maintenance.widening().checkHalo(dataset, dataset.ingestHalo(), request.getForce());
            return dataset;
        };
        Dataset checked = InlineAttempt.orElse(check, () -> cpu.compute(cpu.maintenance(), check::get));
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        witnesses.confirmDone(timeout, () -> catalog.create(UUID.fromString(request.getId()), checked, timeout));
        return Empty.getDefaultInstance();
    }

    private Dataset withTileSize(Dataset dataset, CreateRequest request) {
        if (!request.hasStepSample()) {
            return dataset;
        }
        var sample = new StepSample(
                request.getStepSample().getIntervalMillis(),
                request.getStepSample().getSpanMillis());
        return dataset.with(
                !Feature.LONG_TILES.isIn(catalog.view().format())
                        ? TileSize.BASE
                        : TileSizeRule.choose(
                                dataset, sample, catalog.view().federation().tilings()));
    }

    private DatasetList describeDatasets(Principal caller, DescribeRequest request) {
        Optional<Member> home = request.getDataset().isEmpty()
                ? Optional.empty()
                : new IngestNodes(network, catalog.view()).homeOf(request.getDataset());
        return data.datasets()
                .describe(caller, request, () -> new LossSurvey(network, catalog).lostBatches())
                .setIngestNode(home.map(node ->
                                HostAndPort.fromParts(node.host(), node.port()).toString())
                        .orElse(""))
                .setTileLevel(catalog.view().federation().tilings().base().level())
                .setBucketMillis(catalog.view().federation().tilings().base().bucketMillis())
                .setRenewalMillis(maintenance.leaseRenewalPeriod().toMillis())
                .setVersion(catalog.view().version())
                .build();
    }
}
