package org.trixel.node.maintenance.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.node.rpc.FakeNetwork.A1;
import static org.trixel.node.rpc.FakeNetwork.A2;
import static org.trixel.node.rpc.FakeNetwork.B1;
import static org.trixel.node.rpc.FakeNetwork.B2;

import com.google.common.util.concurrent.AtomicDouble;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.state.CatalogReplica;
import org.trixel.disk.DiskPieceStore;
import org.trixel.disk.PieceStore;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.Halo;
import org.trixel.model.federation.Federation;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.node.data.HaloExchange;
import org.trixel.node.data.LocalPieces;
import org.trixel.node.data.SamplePiece;
import org.trixel.node.rpc.FakeNetwork;
import org.trixel.node.rpc.RepairRateLimiter;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.node.scheduler.memory.PieceTaskRunner;
import org.trixel.piece.Piece;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.CopiedPiece;
import org.trixel.protocol.v1.CopiedPieces;
import org.trixel.protocol.v1.CopyRequest;
import org.trixel.protocol.v1.CutProto;

class PieceFetcherTest {
    private static final byte[] PIECE = SamplePiece.bytes();

    private final ParentBudget heap = ParentBudget.ofThisHeap(() -> 0);

    @Test
    void onlyAPieceForAnotherSiteComesOutOfTheBudget(@TempDir Path folder) {
        // A byte an hour, so that the time which the test itself takes does not show.
        AtomicDouble rate = new AtomicDouble(1.0 / 3600);
        RepairRateLimiter budget = new RepairRateLimiter(rate::get);
        Federation federation = new Federation(List.of(A1, A2, B1, B2), Tiling.DEFAULT);
        PieceKey key =
                new PieceKey(new BatchId(UUID.randomUUID(), 0), new Tile(new Trixel(128), Tiling.DEFAULT.bucketOf(0)));
        CopyRequest request = CopyRequest.newBuilder()
                .addKeys(ModelWire.encode(key))
                .addCuts(CutProto.getDefaultInstance())
                .build();
        List<CopiedPieces> copies = new ArrayList<>();
        try (PieceStore store = DiskPieceStore.open(folder.resolve("pieces"));
                CatalogReplica replica = new CatalogReplica(folder.resolve("catalog"), federation, 100, () -> {});
                CpuScheduler cpu = new CpuScheduler(1)) {
            store.put(Map.of(key, PIECE));
            PieceFetcher pieceFetcher = new PieceFetcher(
                    new FakeNetwork(budget),
                    replica.view(),
                    new LocalPieces(store),
                    mustNotGather(),
                    cpu,
                    new PieceTaskRunner(cpu, heap),
                    heap,
                    _ -> {});
            pieceFetcher.serve(A2, request, copies::add);
            pieceFetcher.serve(B1, request, copies::add);
            assertThat(copies).hasSize(2);
            assertThat(budget.reserve(A2.site(), 1)).isZero();
            assertThat(budget.reserve(B1.site(), 1).toHours()).isEqualTo(PIECE.length - 1);

            // This copy would wait for days, had the rate not been raised at its first sign of life.
            pieceFetcher.serve(B1, request, reply -> {
                rate.set(1e9);
                copies.add(reply);
            });
        }
        assertThat(copies).extracting(CopiedPieces::getPiecesCount).containsExactly(1, 1, 0, 1);
    }

    @Test
    void aSupplementIsServedOnlyUnderItsOwnHaloAndNoLargerThanItsReceiverReserves(@TempDir Path folder) {
        Federation federation = new Federation(List.of(A1, A2, B1, B2), Tiling.DEFAULT);
        BatchId batch = new BatchId(UUID.randomUUID(), 0);
        Tile tile = new Tile(new Trixel(128), Tiling.DEFAULT.bucketOf(0));
        PieceKey held = new PieceKey(batch, tile, new Halo(1000, 0));
        PieceKey large = new PieceKey(batch, tile, new Halo(3000, 0));
        CopyRequest.Builder request = CopyRequest.newBuilder();
        for (PieceKey key : List.of(new PieceKey(batch, tile, new Halo(2000, 0)), held, held, large)) {
            request.addKeys(ModelWire.encode(key)).addCuts(CutProto.getDefaultInstance());
        }
        List<CopiedPieces> copies = new ArrayList<>();
        try (PieceStore store = DiskPieceStore.open(folder.resolve("pieces"));
                CatalogReplica replica = new CatalogReplica(folder.resolve("catalog"), federation, 100, () -> {});
                CpuScheduler cpu = new CpuScheduler(1)) {
            store.put(Map.of(new PieceKey(batch, tile), PIECE, held, PIECE));
            byte[] part = Piece.concatenate(Collections.nCopies(1000, PIECE));
            store.put(Map.of(large, Piece.concatenate(Collections.nCopies((17 << 20) / part.length, part))));
            PieceFetcher pieceFetcher = new PieceFetcher(
                    new FakeNetwork(new RepairRateLimiter(() -> 1e9)),
                    replica.view(),
                    new LocalPieces(store),
                    mustNotGather(),
                    cpu,
                    new PieceTaskRunner(cpu, heap),
                    heap,
                    _ -> {});
            pieceFetcher.serve(A2, request.build(), copies::add);
            pieceFetcher.serve(B1, request.build(), copies::add);
        }
        assertThat(copies).as("one message for each call").hasSize(2);
        assertThat(copies)
                .flatExtracting(CopiedPieces::getPiecesList)
                .extracting(CopiedPiece::getItem)
                .containsExactly(1, 2, 1, 2);
    }

    @SuppressWarnings("NullAway") // Serving never gathers, and the test should fail if it did.
    private static HaloExchange mustNotGather() {
        return null;
    }
}
