package org.trixel.node;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.RatisCatalog;
import org.trixel.catalog.membership.FoundingPermit;
import org.trixel.disk.DiskPieceStore;
import org.trixel.disk.PieceStore;
import org.trixel.model.federation.Member;
import org.trixel.node.crash.ActiveJobTable;
import org.trixel.node.crash.CrashGossip;
import org.trixel.node.crash.CrashGuard;
import org.trixel.node.maintenance.gc.Ballast;
import org.trixel.node.maintenance.gc.FirstRetention;
import org.trixel.node.query.merge.KeptChunks;
import org.trixel.node.rpc.GrpcNetwork;
import org.trixel.node.rpc.Routes;
import org.trixel.node.scheduler.Carriers;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.node.wan.Links;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.protocol.rpc.Waits;
import org.trixel.protocol.security.PrivateFolders;
import org.trixel.protocol.security.SealKey;
import org.trixel.protocol.security.Tls;
import org.trixel.protocol.v1.PeersGrpc;

/** One running node: its port, its disk and its part in the catalog. Every node is the same. */
public final class Node implements AutoCloseable {
    /** Within its data folder. */
    public static final String CATALOG_FOLDER = "catalog";

    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    private final Deque<AutoCloseable> parts = new ArrayDeque<>();
    private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();

    private Node() {}

    /** Returns once the node listens; it joins the catalog in the background. */
    public static Node start(Path configFile) throws IOException {
        NodeConfig config = NodeConfig.read(configFile);
        NodeConfig.checkSize(config.members().founders(), config.allowSmall());
        Carriers.reserve();
        Node node = new Node();
        try {
            node.assemble(config, FoundingPermit.beside(configFile));
            return node;
        } catch (IOException | RuntimeException e) {
            node.close();
            throw e;
        }
    }

    private synchronized void assemble(NodeConfig config, FoundingPermit permit) throws IOException {
        Member self = config.self();
        own(new Carriers(Duration.ofSeconds(1)));
        Path dir = PrivateFolders.create(config.dir());
        Ballast ballast = own(new Ballast(dir));
        Routes routes = new Routes();

        PieceStore store = own(DiskPieceStore.open(dir.resolve("pieces")));
        Dialer dialer = Dialer.with(Tls.forPeer(config.credentials()));
        GrpcNetwork network = own(new GrpcNetwork(
                config.members().founders(), self, dialer, routes, config.repairMbit() * 1e6 / Byte.SIZE));
        Catalog catalog = own(RatisCatalog.start(
                config.members(),
                self,
                dir.resolve(CATALOG_FOLDER),
                permit,
                config.credentials(),
                config.listen(),
                network::channel,
                ballast::makeRoom,
                stopped::completeExceptionally));
        network.follow(catalog.view());
        Links links = own(new Links(catalog.view()::federation, self, dialer));
        network.use(links);
        CrashGuard guard = new CrashGuard(ActiveJobTable.inFolder(dir));
        CrashGossip gossip =
                new CrashGossip(network, () -> catalog.view().federation().members(), guard);
        routes.unary(PeersGrpc.getShareCrashesMethod(), gossip::share);
        ParentBudget heap = ParentBudget.ofThisHeap(catalog.view()::heapBytes);
        own(new Services(
                network,
                config.limits(),
                config.sweepAfter(),
                catalog,
                store,
                new KeptChunks(dir.resolve("results"), store::hasRoom),
                SealKey.read(config.credentials().sealKey()),
                guard,
                heap,
                routes));
        gossip.announce(CrashReporter.recorded(dir));
        own(new FirstRetention(catalog, config.firstRetention()));
        own(new GrpcServer(
                config.listen(),
                self,
                catalog.view()::federation,
                config.credentials(),
                config.tokens(),
                routes,
                links,
                heap,
                catalog.service()));
        LOG.info("Node {} of {} listens on {}:{}", self, self.site(), config.listen(), self.port());
    }

    private <T extends AutoCloseable> T own(T part) {
        parts.push(part);
        return part;
    }

    /** Blocks until the node is closed, or throws the reason why it cannot go on. */
    public void awaitStop() {
        Waits.join(stopped);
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
