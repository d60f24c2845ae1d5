package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.TestFederation.TIMEOUT;
import static org.trixel.catalog.TestFederation.await;
import static org.trixel.catalog.TestFederation.each;

import com.google.protobuf.ByteString;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.catalog.state.CatalogReplica;
import org.trixel.catalog.state.limits.ProposalCodec;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.store.PendingWrites;
import org.trixel.catalog.store.RocksStore;
import org.trixel.catalog.v1.Bootstrap;
import org.trixel.catalog.v1.CatalogPeerGrpc;
import org.trixel.catalog.v1.CopyStateRequest;
import org.trixel.catalog.v1.DescribePeerRequest;
import org.trixel.catalog.v1.Description;
import org.trixel.catalog.v1.Entry;
import org.trixel.catalog.v1.FollowReply;
import org.trixel.catalog.v1.FollowRequest;
import org.trixel.catalog.v1.Recovery;
import org.trixel.catalog.v1.StatePage;
import org.trixel.model.federation.Member;
import org.trixel.protocol.security.Revocations;
import org.trixel.protocol.security.TlsContexts;

/** The key of d1, which was removed, answers at its address. The wiped c1 reaches nobody else at first. */
class RemovedNodeTest {
    private static final List<String> HONEST = List.of("a1", "b1");

    private final AtomicInteger timesCalled = new AtomicInteger();
    private final List<Entry> trueLog = new ArrayList<>();
    private final List<Server> liars = new ArrayList<>();
    /** What the liar sends instead of its log, if anything. */
    private final List<StatePage> falseState = new ArrayList<>();

    private TestFederation nodes;
    private Member removed;
    private Bootstrap trueBootstrap;

    @BeforeEach
    void removeANode(@TempDir Path root) throws Exception {
        nodes = new TestFederation(root, 1, 1, 1);
        nodes.found();
        nodes.join("d1");
        nodes.drain("a1", "d1");
        removed = nodes.catalog("a1").view().federation().member("d1");
        nodes.stop("d1");
        nodes.remove("a1", "d1", TIMEOUT);
        nodes.catalog("b1").sync(TIMEOUT);
        each(nodes.names(), name -> nodes.node(name).revocations.addAll(TestFederation.revocationOf("d1")));
        trueBootstrap = nodes.describe("a1").getBootstrap();
        trueLog.addAll(nodes.catalog("a1").replica().entriesAfter(-1));
        each(nodes.names(), nodes::stop);
        nodes.wipe("c1");
    }

    @AfterEach
    void close() throws Exception {
        liars.forEach(Server::shutdownNow);
        nodes.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"recovery", "log", "true log", "state"})
    void aNodeThatReachesOnlyTheRemovedOneTakesNothingFromIt(String offer, @TempDir Path folder) throws Exception {
        Bootstrap bootstrap = offer.equals("recovery") ? recoveryThatKept(0) : trueBootstrap;
        List<Entry> log = offer.equals("true log") ? trueLog : falseLog(1000);
        if (offer.equals("state")) {
            imitateState(folder);
        }
        answerAt(removed, bootstrap, log);
        // The nodes share a host, for which the certificate is valid too.
        answerAt(nodes.federation.member("a1"), bootstrap, log);
        AtomicInteger rounds = failCallsAt(nodes.federation.member("b1"));

        TestNode wiped = nodes.startKnowingAll("c1");
        await("c1 has asked often", () -> rounds.get() > 10);

        assertThat(timesCalled).hasValue(0);
        assertThat(wiped.catalog.replica().index()).isNegative();
        assertThat(nodes.describe("c1").getBootstrapId()).isEmpty();
        for (Server standIn : liars.subList(1, liars.size())) {
            standIn.shutdownNow().awaitTermination();
        }
        each(HONEST, nodes::start);
        assertAllGoOn();
    }

    /** The removed node says that the members have left, but only their word is signed. */
    @Test
    void aNodeThatHasLostItsRevocationsTooGetsThemFromAPeer() throws Exception {
        Files.delete(Revocations.fileOf(nodes.certify("c1")));
        answerAt(removed, recoveryThatKept(0), falseLog(1000));
        each(HONEST, nodes::start);
        nodes.awaitReady(HONEST);

        nodes.startKnowingAll("c1");

        assertAllGoOn();
        assertThat(Revocations.beside(nodes.certify("c1")).names()).containsExactly("d1");
    }

    private void assertAllGoOn() throws Exception {
        for (String name : nodes.names()) {
            TestNode node = nodes.node(name);
            await("it is ready or has stopped", () -> node.catalog.isReady() || node.fatal.isDone());
            assertThat(node.fatal).isNotDone();
        }
        assertThat(nodes.ingest("a1", 0)).isEqualTo(1);
        assertThat(nodes.ingest("c1", 1)).isEqualTo(2);
    }

    /** It has the true hash, so the true log would go on from it. Only the dataset is missing. */
    private void imitateState(Path folder) throws IOException {
        RocksStore store = new RocksStore(folder.resolve("state"));
        try (CatalogReplica imitation = new CatalogReplica(store, nodes.federation, 100, () -> {})) {
            trueLog.stream()
                    .takeWhile(
                            entry -> ProposalCodec.leavers(entry.getProposal()).isEmpty())
                    .forEach(imitation::apply);
            PendingWrites lie = new PendingWrites();
            lie.remove(CatalogTable.DATASETS.key.and("rain"));
            store.write(lie);
            imitation.export(page -> falseState.add(page.toBuilder()
                    .setPart(ByteString.copyFrom(page.getPart().toByteArray()))
                    .build()));
        }
    }

    private Bootstrap recoveryThatKept(long index) {
        return trueBootstrap.toBuilder()
                .setId(UUID.randomUUID().toString())
                .setRecovery(Recovery.newBuilder()
                        .setOrigin(trueBootstrap.getId())
                        .setNumber(1)
                        .setKeptIndex(index))
                .build();
    }

    private static List<Entry> falseLog(int length) {
        List<Entry> log = new ArrayList<>();
        while (log.size() < length) {
            log.add(Entry.newBuilder().setIndex(log.size()).build());
        }
        return log;
    }

    /** Stands in for a member that cannot be reached, and counts the tries. */
    private AtomicInteger failCallsAt(Member member) throws IOException {
        AtomicInteger calls = new AtomicInteger();
        liars.add(serverAt(member, member)
                .addService(new CatalogPeerGrpc.CatalogPeerImplBase() {
                    @Override
                    public void describe(DescribePeerRequest request, StreamObserver<Description> reply) {
                        calls.incrementAndGet();
                        reply.onError(Status.UNAVAILABLE.asException());
                    }
                })
                .build()
                .start());
        return calls;
    }

    private NettyServerBuilder serverAt(Member address, Member key) throws IOException {
        return NettyServerBuilder.forAddress(
                new InetSocketAddress(address.host(), address.port()),
                TlsContexts.forServer(nodes.certify(key.name())));
    }

    private void answerAt(Member address, Bootstrap bootstrap, List<Entry> log) throws IOException {
        String signed = TestFederation.revocationOf("d1").getFirst();
        liars.add(serverAt(address, removed)
                .addService(new CatalogPeerGrpc.CatalogPeerImplBase() {
                    @Override
                    public void describe(DescribePeerRequest request, StreamObserver<Description> reply) {
                        timesCalled.incrementAndGet();
                        reply.onNext(Description.newBuilder()
                                .addAllFormerMembers(HONEST)
                                .addAllRevocations(HONEST.stream()
                                        .map(name -> signed.replaceFirst("d1", name))
                                        .toList())
                                .setBootstrapId(bootstrap.getId())
                                .setBootstrap(bootstrap)
                                .setOrigin(trueBootstrap.getId())
                                .setIndex(Integer.MAX_VALUE)
                                .build());
                        reply.onCompleted();
                    }

                    @Override
                    public void follow(FollowRequest request, StreamObserver<FollowReply> reply) {
                        timesCalled.incrementAndGet();
                        LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
                        reply.onNext(FollowReply.newBuilder()
                                .addAllEntries(log.stream()
                                        .skip(request.getAfterIndex() + 1)
                                        .toList())
                                .setTooFarBehind(!falseState.isEmpty() && request.getAfterIndex() < 0)
                                .build());
                        reply.onCompleted();
                    }

                    @Override
                    public void copyState(CopyStateRequest request, StreamObserver<StatePage> reply) {
                        falseState.forEach(reply::onNext);
                        reply.onCompleted();
                    }
                })
                .build()
                .start());
    }
}
