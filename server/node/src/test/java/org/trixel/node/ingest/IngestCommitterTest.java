package org.trixel.node.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.node.auth.AccessRole.CLIENT;
import static org.trixel.node.auth.AccessRole.PEER;
import static org.trixel.node.rpc.FakeNetwork.A1;
import static org.trixel.node.rpc.FakeNetwork.A2;

import com.google.common.reflect.Reflection;
import java.lang.reflect.InvocationHandler;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.tile.Tiling;
import org.trixel.node.rpc.FakeNetwork;
import org.trixel.protocol.rpc.StageTimer;
import org.trixel.protocol.v1.BatchManifest;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.GiveReceiptsReply;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Pong;
import org.trixel.protocol.v1.Receipt;

/** An ingest whose one copy is on a node that has restarted since it gave its receipt. */
class IngestCommitterTest {
    private final FakeNetwork network = new FakeNetwork();
    private long startsInView = 2;
    private int commits;
    private boolean isReady = true;

    @BeforeEach
    void letNodeAnswerPings() {
        network.routes.unary(
                ClientsGrpc.getPingMethod(),
                CLIENT,
                _ -> Pong.newBuilder().setReady(isReady).build());
    }

    /** It may have an empty disk that the catalog has yet to hear of. */
    @Test
    void aNodeThatHasNotRegisteredItsStartHasNoCopy() {
        letNodeVouch();
        isReady = false;
        assertThatThrownBy(this::commit).hasMessage("Too few copies");
    }

    @Test
    void theNodeIsAskedForANewReceipt() {
        letNodeVouch();
        assertThat(commit()).isEqualTo(7);
        assertThat(commits).isEqualTo(1);
    }

    @Test
    void aRestartThatOnlyTheRefusalRevealsCostsOneMoreTry() {
        letNodeVouch();
        startsInView = 1;
        assertThat(commit()).isEqualTo(7);
        assertThat(commits).isEqualTo(2);
    }

    @Test
    void aNodeThatGivesNoReceiptHasNoCopy() {
        network.routes.unary(PeersGrpc.getGiveReceiptsMethod(), PEER, _ -> {
            throw new TrixelException(ErrorCode.NODE_UNREACHABLE, "Down");
        });
        assertThatThrownBy(this::commit).hasMessage("Too few copies");
    }

    private void letNodeVouch() {
        network.routes.unary(
                PeersGrpc.getGiveReceiptsMethod(),
                PEER,
                _ -> GiveReceiptsReply.newBuilder().addReceipts(receipt(2)).build());
    }

    private long commit() {
        CatalogView view =
                Reflection.newProxy(CatalogView.class, (proxy, method, arguments) -> switch (method.getName()) {
                    case "diskOf" -> Optional.of("disk");
                    case "federation" -> new Federation(List.of(A1, A2), Tiling.DEFAULT);
                    case "blankReceipt" -> InvocationHandler.invokeDefault(proxy, method, arguments);
                    default -> startsInView;
                });
        Catalog catalog = Reflection.newProxy(
                Catalog.class,
                (_, method, arguments) ->
                        method.getName().equals("view") ? view : (Object) judge((IngestManifest) arguments[0]));
        IngestManifest manifest = IngestManifest.newBuilder()
                .setIngest(UUID.randomUUID().toString())
                .addBatches(BatchManifest.newBuilder().addReceipts(receipt(1)))
                .build();
        return new IngestCommitter(network, catalog).commit(manifest, Duration.ZERO, new StageTimer());
    }

    private long judge(IngestManifest manifest) {
        commits++;
        startsInView = 2;
        if (!manifest.getBatches(0).getReceiptsList().equals(List.of(receipt(2)))) {
            throw new TrixelException(ErrorCode.STALE_INGEST, "Too few copies");
        }
        return 7;
    }

    private static Receipt receipt(long starts) {
        return Receipt.newBuilder()
                .setNode(A2.name())
                .setDisk("disk")
                .setStarts(starts)
                .build();
    }
}
