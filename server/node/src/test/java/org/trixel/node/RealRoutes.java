package org.trixel.node;

import io.grpc.InsecureChannelCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.trixel.disk.DiskPieceStore;
import org.trixel.disk.PieceStore;
import org.trixel.model.federation.Federation;
import org.trixel.model.tile.Tiling;
import org.trixel.node.crash.ActiveJobTable;
import org.trixel.node.crash.CrashGossip;
import org.trixel.node.crash.CrashGuard;
import org.trixel.node.query.coordinator.JobLimits;
import org.trixel.node.query.merge.ChunkResultCache;
import org.trixel.node.query.reuse.ReuseService;
import org.trixel.node.rpc.FakeNetwork;
import org.trixel.node.rpc.GrpcNetwork;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.piece.cut.ScratchSpace;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.testing.catalog.UnreplicatedCatalog;

/** The routes that a real node registers. Their roles, limits and checks are whole, but their handlers are closed. */
public final class RealRoutes {
    private RealRoutes() {}

    public static void register(RpcRoutes routes, Path folder) throws IOException {
        FakeNetwork network = new FakeNetwork();
        CrashGuard guard = new CrashGuard(ActiveJobTable.inMemory());
        var _ = new GrpcNetwork(
                new Federation(List.of(network.self()), Tiling.DEFAULT),
                network.self(),
                Dialer.with(InsecureChannelCredentials.create()),
                routes,
                1e9);
        new CrashGossip(network, List::of, guard).route(routes);
        try (UnreplicatedCatalog catalog = new UnreplicatedCatalog(
                        folder.resolve("catalog"), new Federation(List.of(network.self()), Tiling.DEFAULT));
                PieceStore store = DiskPieceStore.open(folder.resolve("pieces"))) {
            new NodeServices(
                            network,
                            JobLimits.DEFAULT,
                            Duration.ofMinutes(1),
                            catalog,
                            store,
                            new ChunkResultCache(folder.resolve("results"), () -> true),
                            ReuseService.NONE,
                            ScratchSpace.NONE,
                            guard,
                            ParentBudget.ofThisHeap(() -> 0),
                            routes)
                    .close();
        }
    }
}
