package org.trixel.node.maintenance.gc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.MethodDescriptor;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.placement.TileMap;
import org.trixel.disk.DiskPieceStore;
import org.trixel.disk.PieceStore;
import org.trixel.mesh.Trixel;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.node.data.LocalPieces;
import org.trixel.node.data.PieceRemovalGuard;
import org.trixel.node.rpc.JobTrafficLedger;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.RepairRateLimiter;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.GiveReceiptsRequest;
import org.trixel.protocol.v1.Pong;

class HintedHandoffTest implements PeerNetwork {
    private final CpuScheduler cpu = new CpuScheduler(1);
    private final Set<Member> down = ConcurrentHashMap.newKeySet();

    private final List<Integer> tilesAskedOfReturned = new ArrayList<>();

    private OneNode node;
    private Runnable afterVerifying = () -> {};

    /** The disk of the holder that was away. The others answer from the handoff node's own. */
    private PieceStore returned;

    private PieceSweeper sweeper;
    private HintedHandoff hintedHandoff;
    private PieceKey key;

    @BeforeEach
    void start(@TempDir Path folder) {
        node = new OneNode(folder);
        returned = DiskPieceStore.open(folder.resolve("returned"));
        sweeper = node.newSweeper(self(), node.newSilence());
        hintedHandoff = new HintedHandoff(this, node.replica.view(), node.ingestRegistry);
        key = node.receive();
        node.commit(key, node.withHandoffNode());
        sweeper.sweep();
    }

    @AfterEach
    void stop() {
        node.close();
        returned.close();
        cpu.close();
    }

    @Test
    void theCopyStaysUntilEveryHolderHasOneAndWaitingCostsNoWrite() {
        int writes = node.writes;
        assertThat(keepsItsCopy()).isTrue();
        returned.put(Map.of(key, OneNode.PIECE));
        down.add(node.holders.getLast());
        assertThat(keepsItsCopy()).isTrue();
        assertThat(node.writes).isEqualTo(writes);

        down.clear();
        assertThat(keepsItsCopy()).isFalse();
    }

    @Test
    void manyBatchesShareOneEntry() {
        returned.put(Map.of(key, OneNode.PIECE));
        for (int ingest = 0; ingest < 20; ingest++) {
            PieceKey another = node.receive();
            node.commit(another, node.withHandoffNode());
            returned.put(Map.of(another, OneNode.PIECE));
        }
        int writes = node.writes;
        assertThat(keepsItsCopy()).isFalse();

        assertThat(node.writes - writes).isEqualTo(1);
        assertThat(node.store.ingests()).isEmpty();
    }

    @Test
    void aVastHintedCopyIsAskedAboutInParts() {
        BatchId batch = new BatchId(UUID.randomUUID(), 0);
        TileMap map = node.replica.view().tileMap();
        List<Tile> tiles = LongStream.iterate(0, start -> start + Tiling.DEFAULT.bucketMillis())
                .mapToObj(Tiling.DEFAULT::bucketOf)
                .flatMap(bucket -> Trixel.all(2).stream().map(trixel -> new Tile(trixel, bucket)))
                .filter(tile -> map.holds(node.holders.getFirst(), tile) && !map.holds(self(), tile))
                .limit(HintedHandoff.MAX_LEAVES_AT_ONCE + 100)
                .toList();
        List<Member> others = node.federation.members().stream()
                .filter(member -> !member.equals(node.holders.getFirst()))
                .toList();
        node.commit(batch, tiles, others);

        hintedHandoff.run();

        assertThat(tilesAskedOfReturned).allMatch(count -> count <= HintedHandoff.MAX_LEAVES_AT_ONCE);
        assertThat(tilesAskedOfReturned.stream().mapToInt(count -> count).sum()).isEqualTo(1 + tiles.size());
    }

    @Test
    void aHoldersCorruptCopyDoesNotCount() {
        byte[] damaged = OneNode.PIECE.clone();
        damaged[damaged.length - 10]++;
        returned.put(Map.of(key, damaged));

        assertThat(keepsItsCopy()).isTrue();
    }

    @Test
    void aHolderThatIsWipedBetweenItsReceiptAndTheEntryDoesNotCount() {
        returned.put(Map.of(key, OneNode.PIECE));
        node.inBetween = () -> node.register(node.holders.getFirst(), "an empty disk");

        assertThat(keepsItsCopy()).isTrue();
        assertThat(node.diskOf(node.holders.getFirst())).isEqualTo("an empty disk");
    }

    @Test
    void aHolderThatDiesBetweenItsReceiptAndTheEntryDoesNotCount() {
        returned.put(Map.of(key, OneNode.PIECE));
        afterVerifying = () -> down.add(node.holders.getFirst());

        assertThat(keepsItsCopy()).isTrue();
    }

    @Test
    void aHandoffThatTimesOutRemovesNothingUntilItsEntryArrives() {
        returned.put(Map.of(key, OneNode.PIECE));
        node.catalogIsDown = true;
        assertThatThrownBy(hintedHandoff::run).isInstanceOf(TrixelException.class);
        sweeper.sweep();
        assertThat(node.store.has(key)).isTrue();

        node.catalogIsDown = false;
        new HintedHandoff(this, node.replica.view(), node.ingestRegistry).run();
        assertThat(keepsItsCopy()).isFalse();
    }

    @Test
    void aHintedCopyThatAnEarlierProcessEndsIsNoticed() {
        returned.put(Map.of(key, OneNode.PIECE));
        new HintedHandoff(this, node.replica.view(), node.ingestRegistry).run();

        assertThat(keepsItsCopy()).isFalse();
    }

    private boolean keepsItsCopy() {
        hintedHandoff.run();
        sweeper.recheckHintedCopies();
        sweeper.sweep();
        return node.store.has(key);
    }

    @Override
    public Member self() {
        return node.outsider;
    }

    @Override
    @SuppressWarnings("unchecked") // Only holders are asked, and only for receipts and pongs.
    public <Q, R> void stream(Member to, MethodDescriptor<Q, R> method, Q request, Consumer<R> replies) {
        if (down.contains(to)) {
            throw new TrixelException(ErrorCode.NODE_UNREACHABLE, "Node %s is down.", to);
        }
        if (method.equals(ClientsGrpc.getPingMethod())) {
            replies.accept((R) Pong.newBuilder().setReady(true).build());
            return;
        }
        if (to.equals(node.holders.getFirst())) {
            tilesAskedOfReturned.add(((GiveReceiptsRequest) request)
                    .getBatchesList().stream()
                            .mapToInt(batch ->
                                    TileSetWire.decode(batch.getTiles()).size())
                            .sum());
        }
        LocalPieces pieces = new LocalPieces(to.equals(node.holders.getFirst()) ? returned : node.store);
        replies.accept((R) new ReceiptService(
                        to,
                        () -> node.diskOf(to),
                        node.replica.view(),
                        pieces,
                        new PieceRemovalGuard(node.replica.view()),
                        cpu)
                .giveReceipts((GiveReceiptsRequest) request));
        if (to.equals(node.holders.getFirst()) && ((GiveReceiptsRequest) request).getVerify()) {
            afterVerifying.run();
        }
    }

    @Override
    public List<Member> peersAt(String site) {
        return List.of();
    }

    @Override
    public boolean isSuspect(Member member) {
        return false;
    }

    @Override
    public JobTrafficLedger jobTraffic() {
        throw new UnsupportedOperationException();
    }

    @Override
    public RepairRateLimiter repairRateLimiter() {
        throw new UnsupportedOperationException();
    }
}
