package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.TestFederation.await;
import static org.trixel.catalog.TestFederation.each;

import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.catalog.state.tables.StateFormat;
import org.trixel.catalog.v1.Bootstrap;
import org.trixel.catalog.v1.CatalogPeerGrpc;
import org.trixel.catalog.v1.DescribePeerRequest;
import org.trixel.catalog.v1.Description;
import org.trixel.model.federation.Member;
import org.trixel.protocol.security.TlsContexts;

/**
 * Initial members with empty disks cannot know whether later nodes, of which they were never told, carry the federation
 * on.
 */
class BootstrapTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void wipedInitialMembersBootstrapAgainOnlyWhenTheyAreToldTo(int initialMembers) throws Exception {
        try (TestFederation nodes = new TestFederation(root, initialMembers)) {
            nodes.found();
            nodes.ingest("a1", 0);
            each(nodes.names(), nodes::stop);
            each(nodes.names(), nodes::wipe);

            each(nodes.allBut("a1"), nodes::start);
            copyOutYesterdaysPermit();
            assertAwaitsPermit(nodes.start("a1"));
            assertThat(nodes.names())
                    .allMatch(name -> nodes.describe(name).getBootstrapId().isEmpty());
            each(nodes.names(), nodes::stop);

            nodes.permit("a1").grant();
            nodes.found();
            assertThat(nodes.ingest("a1", 0)).isEqualTo(1);
            assertThat(permitFile()).doesNotExist();
        }
    }

    @Test
    void anOldCopyOfThePermitHasLapsed() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1)) {
            nodes.found();
            nodes.stop("a1");
            nodes.wipe("a1");
            Files.writeString(permitFile(), "2020-01-01T00:00:00Z\n");
            assertAwaitsPermit(nodes.start("a1"));
        }
    }

    @Test
    void aPermitThatWasCopiedOutAgainEndsWhenTheFederationIsDiscovered() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            nodes.found();
            nodes.stop("a1");
            nodes.wipe("a1");
            copyOutYesterdaysPermit();

            nodes.start("a1");
            nodes.awaitSeated("a1");
            assertThat(nodes.catalog("a1").view().dataset("rain")).isPresent();
            assertThat(permitFile()).doesNotExist();

            nodes.stop("a1");
            copyOutYesterdaysPermit();
            nodes.start("a1");
            assertThat(permitFile()).doesNotExist();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWipedFounderWithAnOldConfigurationIsFoundByLaterNodes(boolean hasOldPermit) throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1)) {
            nodes.found();
            each(List.of("b1", "c1"), nodes::join);
            await("all three vote", () -> nodes.voters("b1").size() == 3);
            nodes.ingest("b1", 0);
            nodes.stop("a1");
            nodes.wipe("a1");
            nodes.catalog("b1").sync(TestFederation.TIMEOUT);

            if (hasOldPermit) {
                copyOutYesterdaysPermit();
            }
            TestNode founder = nodes.start("a1");

            await("it is ready or has stopped", () -> founder.catalog.isReady() || founder.fatal.isDone());
            assertThat(founder.fatal).isNotDone();
            assertThat(nodes.ingest("a1", 1)).isEqualTo(2);
        }
    }

    @Test
    void aFirstVoterThatNeverGotAnEntryHelpsToElect() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            int port = nodes.federation.member("a3").raftPort();
            try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                each(nodes.names(), nodes::start);
                await(
                        "it is founded",
                        () -> !nodes.describe("a1").getBootstrapId().isEmpty());
                nodes.stop("a3");
            }
            nodes.awaitReady(List.of("a1", "a2"));
            nodes.catalog("a1").create(UUID.randomUUID(), Samples.RAIN, TestFederation.TIMEOUT);
            nodes.ingest("a1", 0);
            String leader = nodes.leaderKnownTo("a1");
            String survivor = nodes.allBut(leader, "a3").getFirst();
            nodes.stop(leader);

            nodes.start("a3");

            assertThat(nodes.ingest(survivor, 1)).isEqualTo(2);
        }
    }

    /** It would replay the log by other rules (B73). */
    @Test
    void aNodeWithAnEmptyDiskDoesNotJoinACatalogOfAnotherFormat() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1)) {
            nodes.found();
            Bootstrap.Builder bootstrap = nodes.describe("a1").getBootstrap().toBuilder();
            assertThat(bootstrap.getFormat()).isEqualTo(StateFormat.NEWEST);
            nodes.stop("a1");
            Description answer = Description.newBuilder()
                    .setBootstrapId(bootstrap.getId())
                    .setBootstrap(bootstrap.setFormat(StateFormat.NEWEST + 1))
                    .build();
            Member founder = nodes.federation.member("a1");
            Server laterRelease = NettyServerBuilder.forAddress(
                            new InetSocketAddress(founder.host(), founder.port()),
                            TlsContexts.forServer(nodes.certify("a1")))
                    .addService(new CatalogPeerGrpc.CatalogPeerImplBase() {
                        @Override
                        public void describe(DescribePeerRequest request, StreamObserver<Description> reply) {
                            reply.onNext(answer);
                            reply.onCompleted();
                        }
                    })
                    .build()
                    .start();
            try {
                nodes.startNew("b1");

                assertThat(nodes.node("b1").awaitFatal()).hasMessageContaining("Run the release that wrote it");
            } finally {
                laterRelease.shutdownNow();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWipedFounderWithAnOldConfigurationWaitsForLaterNodesThatAreDown(boolean hasOldPermit) throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1)) {
            nodes.found();
            each(List.of("b1", "c1"), nodes::join);
            await("all three vote", () -> nodes.voters("b1").size() == 3);
            nodes.ingest("b1", 0);
            each(List.of("a1", "b1", "c1"), nodes::stop);
            nodes.wipe("a1");

            if (hasOldPermit) {
                copyOutYesterdaysPermit();
            }
            assertAwaitsPermit(nodes.start("a1"));

            each(List.of("b1", "c1"), nodes::start);
            nodes.awaitReady(List.of("a1"));
            assertThat(nodes.ingest("a1", 1)).isEqualTo(2);
        }
    }

    private static void assertAwaitsPermit(TestNode founder) throws InterruptedException {
        await(
                "it waits, is ready or has stopped",
                () -> !founder.catalog.waitsFor().isEmpty() || founder.catalog.isReady() || founder.fatal.isDone());
        assertThat(founder.catalog.waitsFor()).contains("waits for one of them to call", "trixel found");
    }

    private Path permitFile() {
        return root.resolve("a1.may-found");
    }

    private void copyOutYesterdaysPermit() throws IOException {
        Files.writeString(permitFile(), Instant.now().plus(Duration.ofDays(6)).toString());
    }
}
