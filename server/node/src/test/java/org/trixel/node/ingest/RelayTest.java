package org.trixel.node.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.node.auth.AccessRole.PEER;
import static org.trixel.node.rpc.FakeNetwork.A1;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.placement.CopyRule;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.view.CatalogView;
import org.trixel.mesh.Trixel;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.node.rpc.FakeNetwork;
import org.trixel.node.rpc.Gateways;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.Parcel;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Receipt;
import org.trixel.protocol.v1.Receipts;
import org.trixel.protocol.v1.RelayRequest;
import org.trixel.protocol.v1.ReplicateRequest;
import org.trixel.protocol.v1.TilePiece;

/** Retries and fan-out, where a site has 60 nodes. */
@Timeout(60)
class RelayTest {
    private static final int LARGE_SITE = 60;
    private static final Tile TILE = Tile.timeless(new Trixel(128));
    private static final Parcel PARCEL = Parcel.newBuilder()
            .setBatch(ModelWire.encode(new BatchId(new UUID(0, 1), 0)))
            .addPieces(TilePiece.newBuilder()
                    .setTile(ModelWire.encode(TILE))
                    .setPiece(ByteString.copyFrom(new byte[1 << 20])))
            .build();

    private final FakeNetwork network = new FakeNetwork();
    private final AtomicInteger farRelays = new AtomicInteger();

    @Test
    void aSilentRelayShowsNoProgress() {
        assertThat(showsProgressWithin(Duration.ofMillis(1500))).isFalse();
    }

    private boolean showsProgressWithin(Duration silence) {
        Semaphore signs = new Semaphore(0);
        AtomicInteger seen = new AtomicInteger();
        var _ = replicator(_ -> seen.addAndGet(InterruptibleWaits.tryAcquire(signs, silence) ? 1 : 0))
                .replicate(ReplicateRequest.newBuilder().setParcel(PARCEL).build(), signs::release);
        return seen.get() > 0;
    }

    @Test
    void aCancelledParcelIsNotOfferedToAnotherRelay() throws InterruptedException {
        Semaphore asked = new Semaphore(0);
        ParcelReplicator replicator = replicator(_ -> {
            asked.release();
            InterruptibleWaits.sleep(Duration.ofDays(1));
        });
        Thread caller = Thread.startVirtualThread(() -> assertThatThrownBy(() -> replicate(replicator, 0)));
        asked.acquire();
        caller.interrupt();
        caller.join();
        assertThat(farRelays).hasValue(1);
    }

    @Test
    void aRoundTriesThreeRelaysOfASite() {
        network.gateways = Gateways.PER_SITE;
        ParcelReplicator replicator = replicator(_ -> {
            throw new TrixelException(ErrorCode.IO_FAILURE, "Broken.");
        });
        assertThatThrownBy(() -> replicate(replicator, 0)).hasMessageContaining("too few");
        assertThat(farRelays).hasValue(2 * 3);
    }

    @Test
    void aParcelThatLacksCopiesIsSentLessAndLessOften() {
        ParcelReplicator replicator = replicator(_ -> {
            throw new TrixelException(ErrorCode.DISK_FULL, "Full.");
        });
        assertThatThrownBy(() -> replicate(replicator, 3400)).hasMessageContaining("too few");
        // After pauses of 0, 0.5 and 1 s, and at the timeout. A busy machine makes fewer rounds.
        assertThat(farRelays).hasValueLessThanOrEqualTo(5 * 3);
    }

    @Test
    void aNodeThatReachesTooFewHoldersLeavesItsClientTimeToTryAnother() {
        ParcelReplicator replicator = replicator(_ -> {
            throw new TrixelException(ErrorCode.NODE_UNREACHABLE, "Cut off.");
        });
        Stopwatch waited = new Stopwatch();
        assertThatThrownBy(() -> replicate(replicator, 12_000)).hasMessageContaining("too few");
        assertThat(waited.elapsed()).isBetween(Duration.ofSeconds(6), Duration.ofSeconds(11));
    }

    @Test
    void aRepeatedReceiptIsKeptOnce() {
        ParcelReceipts receipts = new ParcelReceipts(viewWithLargeSite("b"));
        receipts.add(receiptOf(A1));
        receipts.add(receiptOf(A1));
        assertThat(receipts.receipts().getReceiptsList()).hasSize(1);
    }

    @Test
    void aSiteThatStaysBusyIsReportedAsOverloaded() {
        ParcelReplicator replicator = replicator(_ -> {
            throw new TrixelException(ErrorCode.OVERLOADED, "Busy.");
        });
        assertThatThrownBy(() -> replicate(replicator, 0)).hasMessage("Busy.");
    }

    @Test
    void aBusySiteIsWaitedFor() {
        ParcelReplicator replicator = replicator(attempt -> {
            if (attempt <= 7) {
                throw new TrixelException(ErrorCode.OVERLOADED, "Busy.");
            }
        });
        assertThat(replicate(replicator, 50_000).getReceiptsCount()).isEqualTo(1 + LARGE_SITE);
    }

    @Test
    @SuppressWarnings("NullAway") // The relay stores nothing itself, so it needs no pieces.
    void aTimelessPieceGoesToAFewNodesAtATime() {
        CatalogView view = viewWithLargeSite("a");
        List<Member> site = view.federation().membersAt("a");
        AtomicInteger stores = new AtomicInteger();
        AtomicInteger inFlight = new AtomicInteger();
        AtomicInteger peak = new AtomicInteger();
        network.routes.unary(PeersGrpc.getStoreMethod(), PEER, _ -> {
            peak.accumulateAndGet(inFlight.incrementAndGet(), Math::max);
            InterruptibleWaits.sleep(Duration.ofMillis(20));
            inFlight.decrementAndGet();
            return receiptOf(site.get(stores.getAndIncrement()));
        });
        new SiteRelay(network, Reflection.newProxy(Catalog.class, (_, _, _) -> view), null, 4 << 20)
                .relay(RelayRequest.newBuilder()
                        .setParcel(PARCEL)
                        .addCopies(site.size())
                        .build());
        assertThat(stores).hasValue(site.size());
        assertThat(peak.get()).isLessThanOrEqualTo(4);
    }

    @Test
    @SuppressWarnings("NullAway") // The relay stores nothing itself, so it needs no pieces.
    void aPatientRelayWaitsForAHolderThatHasJustFallenSilentButNotTwiceForADeadOne() {
        CatalogView view = viewWithLargeSite("a");
        Member holder = view.tileMap().candidates(TILE, "a").getFirst();
        SiteRelay relay = new SiteRelay(network, Reflection.newProxy(Catalog.class, (_, _, _) -> view), null, 4 << 20);
        RelayRequest request = RelayRequest.newBuilder()
                .setParcel(PARCEL)
                .addCopies(1)
                .setIsPatient(true)
                .setStoreLimitMillis(1000)
                .setRoundLimitMillis(50_000)
                .build();
        AtomicInteger stores = new AtomicInteger();
        network.routes.unary(PeersGrpc.getStoreMethod(), PEER, _ -> {
            if (stores.incrementAndGet() == 1) {
                throw new TrixelException(ErrorCode.NODE_UNREACHABLE, "Silent.");
            }
            return receiptOf(
                    network.suspects.isEmpty()
                            ? holder
                            : view.tileMap().candidates(TILE, "a").get(1));
        });
        Stopwatch waited = new Stopwatch();
        assertThat(relay.relay(request).getReceiptsList()).containsExactly(receiptOf(holder));
        assertThat(waited.elapsed()).isGreaterThanOrEqualTo(Absences.POLL);

        network.suspects.add(holder);
        waited.restart();
        assertThat(relay.relay(request).getReceiptsList()).hasSize(1).doesNotContain(receiptOf(holder));
        assertThat(waited.elapsed()).isGreaterThanOrEqualTo(Duration.ofSeconds(1));
        // So short a round would be over before any other node was asked, if it waited again.
        assertThat(relay.relay(request.toBuilder().setRoundLimitMillis(900).build())
                        .getReceiptsList())
                .hasSize(1);
    }

    /** This node is alone at its site, and so is asked for one copy. The far site is told which try each is. */
    @SuppressWarnings("NullAway") // No tile is split, so no dataset is looked up and no piece is cut.
    private ParcelReplicator replicator(IntConsumer farRelay) {
        CatalogView view = viewWithLargeSite("b");
        network.routes.unary(PeersGrpc.getRelayMethod(), PEER, request -> {
            boolean isFar = request.getCopies(0) > 1;
            if (isFar) {
                farRelay.accept(farRelays.incrementAndGet());
            }
            return Receipts.newBuilder()
                    .addAllReceipts(view.federation().membersAt(isFar ? "b" : "a").stream()
                            .map(RelayTest::receiptOf)
                            .toList())
                    .build();
        });
        return new ParcelReplicator(network, view, null, null);
    }

    private static Receipts replicate(ParcelReplicator replicator, long timeoutMillis) {
        return replicator.replicate(
                ReplicateRequest.newBuilder()
                        .setParcel(PARCEL)
                        .setTimeoutMillis(timeoutMillis)
                        .build(),
                () -> {});
    }

    private static Receipt receiptOf(Member node) {
        return Receipt.newBuilder()
                .setNode(node.name())
                .setTiles(TileSetWire.encode(List.of(TILE)))
                .build();
    }

    private CatalogView viewWithLargeSite(String site) {
        Stream<Member> others =
                IntStream.range(0, LARGE_SITE).mapToObj(number -> new Member("n" + number, site, "localhost", 1, 2));
        Federation federation =
                new Federation(Stream.concat(Stream.of(A1), others).toList(), Tiling.DEFAULT);
        TileMap map = TileMap.of(federation);
        return Reflection.newProxy(CatalogView.class, (_, method, _) -> switch (method.getName()) {
            case "tileMap" -> map;
            case "copyRule" -> CopyRule.of(federation);
            default -> federation;
        });
    }
}
