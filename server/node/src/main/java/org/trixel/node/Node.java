package org.trixel.node;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.RatisCatalog;
import org.trixel.catalog.membership.BootstrapPermit;
import org.trixel.catalog.migration.FolderMigration;
import org.trixel.catalog.peer.HeldPieces;
import org.trixel.catalog.peer.NodeIdentity;
import org.trixel.disk.DiskPieceStore;
import org.trixel.disk.ListedDisks;
import org.trixel.model.federation.Member;
import org.trixel.node.auth.Authenticator;
import org.trixel.node.auth.Permissions;
import org.trixel.node.auth.RemovalsService;
import org.trixel.node.crash.ActiveJobTable;
import org.trixel.node.crash.CrashGossip;
import org.trixel.node.crash.CrashGuard;
import org.trixel.node.health.GracefulStop;
import org.trixel.node.health.OwnFitness;
import org.trixel.node.ingest.ScratchFolder;
import org.trixel.node.maintenance.gc.BallastFiles;
import org.trixel.node.maintenance.gc.InitialRetention;
import org.trixel.node.query.merge.ChunkResultCache;
import org.trixel.node.query.reuse.SummaryFolder;
import org.trixel.node.rpc.GrpcNetwork;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.node.rpc.SparedVoters;
import org.trixel.node.scheduler.CarrierThreads;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.node.wan.WanScheduler;
import org.trixel.piece.codec.CompressionLibrary;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.security.PrivateFolders;
import org.trixel.protocol.security.Revocations;
import org.trixel.protocol.security.TlsContexts;

/**
 * One running node. It opens the piece store, joins the catalog's Raft group, builds the {@link NodeServices} and
 * listens on one gRPC port. There are no special nodes: each one stores pieces, keeps a replica of the catalog, and can
 * coordinate any job or ingest.
 */
public final class Node implements AutoCloseable {
    /** Within its data folder. */
    public static final String CATALOG_FOLDER = "catalog";

    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    private final Deque<AutoCloseable> parts = new ArrayDeque<>();
    private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();

    private @Nullable NodeAccess access;
    private @Nullable GracefulStop gracefulStop;

    private Node() {}

    /** Returns once the node listens; it joins the catalog in the background. */
    public static Node start(Path configFile) throws IOException {
        NodeConfig config = NodeConfig.read(configFile);
        NodeConfig.checkSize(config.members().initialMembers(), config.allowSmall());
        CarrierThreads.reserve();
        Node node = new Node();
        try {
            node.assemble(config, permitOf(configFile));
            return node;
        } catch (IOException | RuntimeException e) {
            node.close();
            throw e;
        }
    }

    /** The leave of the node with this configuration to found a new catalog. */
    public static BootstrapPermit permitOf(Path configFile) throws IOException {
        NodeConfig config = NodeConfig.read(configFile);
        return new BootstrapPermit(
                configFile, config.credentials(), config.members().initialMembers());
    }

    private synchronized void assemble(NodeConfig config, BootstrapPermit permit) throws IOException {
        Member self = config.self();
        CompressionLibrary.load();
        FolderMigration.run(config.dir(), self.name());
        NodeIdentity.checkOwn(config.dir().resolve(CATALOG_FOLDER), self);
        own(new CarrierThreads(Duration.ofSeconds(1)));
        Path dir = PrivateFolders.create(config.dir());
        BallastFiles ballast = own(new BallastFiles(dir));
        RpcRoutes routes = new RpcRoutes();

        Path origin = dir.resolve("origin");
        DiskPieceStore store =
                own(DiskPieceStore.open(dir.resolve("pieces"), new ListedDisks(self.name(), config.disks(), origin)));
        DiskWatchdog watchdog = own(new DiskWatchdog(dir, store.calls(), store::retryFailedReload).start());
        Revocations revocations = Revocations.beside(config.credentials());
        Dialer dialer = Dialer.with(TlsContexts.forPeer(config.credentials(), revocations));
        GrpcNetwork network = own(new GrpcNetwork(
                config.members().initialMembers(), self, dialer, routes, config.repairMbit() * 1e6 / Byte.SIZE));
        Catalog catalog = own(RatisCatalog.start(
                config.members(),
                self,
                dir.resolve(CATALOG_FOLDER),
                permit,
                new HeldPieces(store.ingests().findAny().isPresent(), origin, config.disks()),
                config.credentials(),
                revocations,
                config.listen(),
                network::channel,
                ballast::makeRoom,
                () -> watchdog.fault().isPresent(),
                stopped::completeExceptionally));
        network.follow(catalog.view());
        network.followRepairRate(() -> catalog.members().healing().getRepairMbit());
        network.shutOut(revocations::contains);
        WanScheduler wanScheduler = own(new WanScheduler(catalog.view()::federation, self, dialer));
        network.use(wanScheduler);
        CrashGuard guard = new CrashGuard(ActiveJobTable.inFolder(dir));
        CrashGossip gossip =
                new CrashGossip(network, () -> catalog.view().federation().members(), guard);
        gossip.route(routes);
        ParentBudget heap = ParentBudget.ofThisHeap(catalog.view()::heapBytes);
        NodeServices services = own(new NodeServices(
                network,
                config.limits(),
                config.sweepAfter(),
                catalog,
                store,
                new ChunkResultCache(dir.resolve("results"), store::hasRoomInFolder),
                own(new SummaryFolder(dir, store)).service(),
                new ScratchFolder(dir, store::hasRoomInFolder),
                guard,
                heap,
                routes));
        OwnFitness fitness = own(new OwnFitness(
                network,
                services.coreUse(),
                () -> catalog.leads() && SparedVoters.sparesLeaderAt(self.site(), catalog.view())));
        own(services.startWarmUp(fitness));
        gossip.announce(CrashReporter.recorded(dir));
        own(new InitialRetention(catalog, config.initialRetention()));
        Authenticator authenticator = new Authenticator(config.tokens(), catalog);
        GrpcServer server = own(new GrpcServer(
                config.listen(),
                self,
                catalog.view()::federation,
                revocations::contains,
                watchdog::fault,
                config.credentials(),
                authenticator::authenticate,
                routes,
                wanScheduler,
                heap,
                catalog.service(),
                new RemovalsService(revocations, authenticator).bindService()));
        NodeMetrics metrics = new NodeMetrics(self, catalog, dir, store, watchdog);
        access = new NodeAccess(
                config,
                catalog.view(),
                routes,
                authenticator,
                new Permissions(catalog),
                server.inProcess(),
                heap,
                metrics::unreadiness,
                sink -> {
                    metrics.report(sink);
                    services.report(sink);
                    fitness.report(sink, catalog.view().federation().membersAt(self.site()));
                    wanScheduler.report(sink);
                    server.report(sink);
                });
        gracefulStop = new GracefulStop(fitness::stops, catalog::handOver, routes::refuseJobs, guard::hasJobs);
        LOG.info("Node {} of {} listens on {}:{}", self, self.site(), config.listen(), self.port());
    }

    public synchronized NodeAccess access() {
        return Objects.requireNonNull(access);
    }

    private <T extends AutoCloseable> T own(T part) {
        parts.push(part);
        return part;
    }

    /** Blocks until the node is closed, or throws the reason why it cannot go on. */
    public void awaitStop() {
        InterruptibleWaits.join(stopped);
    }

    /** Hands its work to others, within seconds. It is to be closed next. */
    public synchronized void handOver() {
        if (gracefulStop != null && !parts.isEmpty()) {
            gracefulStop.run();
        }
    }

    /** Needed only to free ports and files: a node may be killed at any moment. */
    @Override
    public synchronized void close() {
        while (!parts.isEmpty()) {
            try {
                parts.pop().close();
            } catch (Exception e) {
                LOG.warn("A part of the node did not close", e);
            }
        }
        stopped.complete(true);
    }
}
