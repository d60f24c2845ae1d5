package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.catalog.TestFederation.TIMEOUT;

import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.peer.CatalogNodeContext;
import org.trixel.catalog.peer.NodeIdentity;
import org.trixel.catalog.state.tables.StateFormat;
import org.trixel.catalog.v1.Bootstrap;
import org.trixel.catalog.v1.CatalogPeerGrpc;
import org.trixel.catalog.v1.DescribePeerRequest;
import org.trixel.catalog.v1.Description;
import org.trixel.model.federation.Feature;
import org.trixel.model.federation.Member;
import org.trixel.protocol.security.TlsContexts;

/** A federation that was founded in the oldest format. */
class UpgradeTest {
    @Test
    void theFormatRisesOnlyOnceEveryMemberCanRunIt(@TempDir Path root) throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1, 1, 1)) {
            foundInOldestFormat(nodes);
            RatisCatalog catalog = nodes.catalog("a1");
            String early = catalog.view().snapshotId(nodes.ingest("a1", 0));

            Description asItWas = nodes.describe("c1");
            nodes.stop("c1");
            assertThatThrownBy(() -> catalog.finalizeUpgrade(TIMEOUT)).hasMessageContainingAll("are down", "c1");
            Server older = answerAs(
                    nodes,
                    "c1",
                    asItWas.toBuilder()
                            .clearStart()
                            .clearRelease()
                            .clearNewestFormat()
                            .build());
            try {
                assertThatThrownBy(() -> catalog.finalizeUpgrade(TIMEOUT))
                        .hasMessageContainingAll("run an older", "c1");
            } finally {
                older.shutdownNow().awaitTermination();
            }
            assertThatThrownBy(() -> catalog.requireFormat(Feature.PRESENT_READERS, "Flying", TIMEOUT))
                    .hasMessageContainingAll("Flying needs", "trixel upgrade finalize");

            nodes.start("c1");
            nodes.awaitReady(nodes.names());
            assertThat(catalog.finalizeUpgrade(TIMEOUT).getFormat()).isEqualTo(StateFormat.NEWEST);
            nodes.catalog("b1").requireFormat(Feature.PRESENT_READERS, "Flying", TIMEOUT);
            String late = catalog.view().snapshotId(nodes.ingest("a1", 1));

            nodes.stop("c1");
            assertThat(catalog.finalizeUpgrade(TIMEOUT).getFormat()).isEqualTo(StateFormat.NEWEST);
            nodes.wipe("c1");
            nodes.start("c1");
            nodes.awaitReady(nodes.names());
            assertThat(nodes.catalog("c1").resolveSnapshot(early, TIMEOUT)).isEqualTo(1);
            assertThat(nodes.catalog("c1").resolveSnapshot(late, TIMEOUT)).isEqualTo(3);
            assertThat(nodes.catalog("c1").view().version())
                    .as("a repeat takes no version")
                    .isEqualTo(3);
            assertThat(List.of(0, 1, 2, 3))
                    .map(version -> nodes.catalog("c1").view().formatOf(version))
                    .containsExactly(6, 6, StateFormat.NEWEST, StateFormat.NEWEST);
        }
    }

    @Test
    void aNewNodeNamesItsRackOnlyOnceTheUpgradeIsFinal(@TempDir Path root) throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1)) {
            foundInOldestFormat(nodes);
            RatisCatalog catalog = nodes.catalog("a1");
            nodes.add("a2", TestFederation.freePorts(2));
            assertThat(nodes.startInRack("a2", "r1").awaitFatal()).hasMessageContainingAll("rack", "upgrade finalize");
            nodes.stop("a2");
            catalog.sync(TIMEOUT);
            assertThat(catalog.view().federation().find("a2")).isEmpty();

            catalog.finalizeUpgrade(TIMEOUT);
            nodes.startInRack("a2", "r1");
            nodes.awaitReady(List.of("a2"));
            assertThat(nodes.catalog("a2").view().federation().racksByName()).containsEntry("a2", "r1");
        }
    }

    @Test
    void aNodeStopsBesideAProgramThatIsTooOld(@TempDir Path root) throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1, 1, 1)) {
            foundInOldestFormat(nodes);
            Description asItWas = nodes.describe("c1");
            nodes.stop("c1");
            nodes.stop("b1");
            Server older =
                    answerAs(nodes, "c1", asItWas.toBuilder().setNewestFormat(7).build());
            try {
                TestNode refused = nodes.start("b1");
                assertThat(refused.awaitFatal()).hasMessageContainingAll("before 0.3.0: c1", "Stop every node");
                assertThat(refused.catalog.isReady()).isFalse();
            } finally {
                older.shutdownNow().awaitTermination();
            }
        }
    }

    @Test
    void aMemberThatWasRemovedAfterABackupDoesNotHoldTheFormatBack(@TempDir Path root) throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1, 1, 1)) {
            foundInOldestFormat(nodes);
            RatisCatalog catalog = nodes.catalog("a1");
            nodes.ingest("a1", 0);
            nodes.stop("c1");
            assertThatThrownBy(() -> catalog.finalizeUpgrade(TIMEOUT)).hasMessageContainingAll("are down", "c1");

            nodes.node("a1").revocations.addAll(TestFederation.revocationOf("c1"));

            assertThat(catalog.finalizeUpgrade(TIMEOUT).getFormat()).isEqualTo(StateFormat.NEWEST);
        }
    }

    private static void foundInOldestFormat(TestFederation nodes) throws Exception {
        Bootstrap.Builder bootstrap = Bootstrap.newBuilder()
                .setId(UUID.randomUUID().toString())
                .setFormat(StateFormat.OLDEST)
                .addAllFederation(CatalogNodeContext.textOf(nodes.federation));
        List<NodeIdentity> identities = new ArrayList<>();
        for (Member member : nodes.federation.members()) {
            identities.add(new NodeIdentity(Files.createDirectories(nodes.folder(member.name())), member));
            bootstrap.addSeats(identities.getLast().seat().id());
        }
        identities.forEach(identity -> identity.join(bootstrap.build()));
        nodes.found();
    }

    private static Server answerAs(TestFederation nodes, String name, Description answer) throws IOException {
        Member member = nodes.federation.member(name);
        return NettyServerBuilder.forAddress(
                        new InetSocketAddress(member.host(), member.port()), TlsContexts.forServer(nodes.certify(name)))
                .addService(new CatalogPeerGrpc.CatalogPeerImplBase() {
                    @Override
                    public void describe(DescribePeerRequest request, StreamObserver<Description> reply) {
                        reply.onNext(answer);
                        reply.onCompleted();
                    }
                })
                .build()
                .start();
    }
}
