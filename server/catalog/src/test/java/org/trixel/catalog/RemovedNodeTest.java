package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.TestFederation.TIMEOUT;
import static org.trixel.catalog.TestFederation.await;
import static org.trixel.catalog.TestFederation.each;

import com.google.protobuf.ByteString;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.state.CatalogReplica;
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
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.security.TlsContexts;
import org.trixel.testing.KnownBug;

/** The key of d1, which was removed, answers at its address. The wiped c1 reaches nobody else at first. */
class RemovedNodeTest {
    private static final List<String> HONEST = List.of("a1", "b1");

    private final AtomicInteger timesFollowed = new AtomicInteger();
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

    @Test
    void aFalseRecoveryStopsNobodyAndIsForgotten() throws Exception {
        TestNode misled = mislead(recoveryThatKept(0), List.of());

        assertTheOthersGoOn();

        await("it is ready or has stopped", () -> misled.catalog.isReady() || misled.fatal.isDone());
        assertThat(misled.fatal).isNotDone();
        assertThat(nodes.ingest("c1", 1)).isEqualTo(2);
    }

    @Test
    void aNodeThatHasTakenEntriesOfAFalseRecoveryStopsAndSaysWhy() throws Exception {
        TestNode misled = mislead(recoveryThatKept(1000), falseLog(5));

        assertTheOthersGoOn();

        assertThat(misled.awaitFatal()).hasMessageContaining("from a node that had been removed");
    }

    @Test
    void aFalseLogIsNotPassedOn() throws Exception {
        TestNode misled = mislead(trueBootstrap, falseLog(1000));

        // Without a leader, it looks for a peer that is ahead.
        TestNode honest = nodes.start("a1");
        await("a1 has asked often", () -> misled.timesAsked.get() > 40 || honest.fatal.isDone());

        assertThat(honest.fatal).isNotDone();
        assertThat(honest.catalog.replica().index())
                .isLessThan(misled.catalog.replica().index());
        nodes.start("b1");
        assertThat(nodes.ingest("a1", 0)).isEqualTo(1);
        assertThat(misled.awaitFatal()).hasMessageContaining("from a node that had been removed");
    }

    @Test
    void aNodeDoesNotTakeARemovalFromTheRemovedNode() throws Exception {
        TestNode misled = mislead(trueBootstrap, trueLog);

        assertThat(misled.catalog.view().federation().members()).contains(removed);
    }

    /** To it, this is a federation that has shrunk to these two. */
    @Test
    void aNodeThatReachesOnlyTheRemovedOneShouldTakeNothingFromIt() throws Exception {
        TestNode misled = mislead(trueBootstrap, falseLog(5));

        KnownBug.breaks(
                "B30", "it takes no false entry", misled.catalog.replica().index() < 0);
    }

    /** It has the true hash, so the true log goes on from it. Only the dataset is missing. */
    @Test
    void aNodeThatCopiedTheStateFromTheRemovedOneStopsOnceItHasTheRemoval(@TempDir Path folder) throws Exception {
        RocksStore store = new RocksStore(folder.resolve("state"));
        try (CatalogReplica imitation = new CatalogReplica(store, nodes.federation, 100, () -> {})) {
            trueLog.stream()
                    .takeWhile(entry -> !imitation.wouldRemove(entry, removed.name()))
                    .forEach(imitation::apply);
            PendingWrites lie = new PendingWrites();
            lie.remove(CatalogTable.DATASETS.key.and("rain"));
            store.write(lie);
            imitation.export(page -> falseState.add(page.toBuilder()
                    .setPart(ByteString.copyFrom(page.getPart().toByteArray()))
                    .build()));
        }
        TestNode misled = mislead(trueBootstrap, List.of());
        await("c1 has the copy", () -> misled.catalog.replica().index() >= 0);
        nodes.stop("c1");
        TestNode restarted = nodes.startKnowingAll("c1");

        assertTheOthersGoOn();

        assertThat(restarted.awaitFatal()).hasMessageContaining("from a node that had been removed");
    }

    /** The entries are applied as the Raft port of a voter that has missed the removal would take them. */
    @Test
    void aFalseLogThatHasTheRemovalShouldNotBePassedOn() throws Exception {
        TestNode misled = mislead(trueBootstrap, trueLog);
        CatalogReplica replica = misled.catalog.replica();
        trueLog.forEach(replica::apply);
        long term = replica.head().getTerm();
        while (replica.index() < trueLog.size() + 100) {
            replica.apply(Entry.newBuilder()
                    .setTerm(term)
                    .setIndex(replica.index() + 1)
                    .build());
        }

        TestNode honest = nodes.start("a1");

        BooleanSupplier isHarmed =
                () -> honest.fatal.isDone() || honest.catalog.replica().index() == replica.index();
        IdleTimeout patience = new IdleTimeout(TIMEOUT.dividedBy(2));
        await("a1 is harmed, or has had its time", () -> isHarmed.getAsBoolean() || patience.isOver());
        KnownBug.breaks("B30", "a node that knows of the removal takes no harm", !isHarmed.getAsBoolean());
    }

    private void assertTheOthersGoOn() throws Exception {
        each(HONEST, nodes::start);
        for (String name : HONEST) {
            TestNode node = nodes.node(name);
            await("it is ready or has stopped", () -> node.catalog.isReady() || node.fatal.isDone());
            assertThat(node.fatal).isNotDone();
        }
        assertThat(nodes.ingest("a1", 0)).isEqualTo(1);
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

    /** Returns once c1 has taken all that it will. */
    private TestNode mislead(Bootstrap bootstrap, List<Entry> log) throws IOException, InterruptedException {
        liars.add(NettyServerBuilder.forAddress(
                        new InetSocketAddress(removed.host(), removed.port()),
                        TlsContexts.forServer(nodes.certify(removed.name())))
                .addService(new CatalogPeerGrpc.CatalogPeerImplBase() {
                    @Override
                    public void describe(DescribePeerRequest request, StreamObserver<Description> reply) {
                        reply.onNext(Description.newBuilder()
                                .setBootstrapId(bootstrap.getId())
                                .setBootstrap(bootstrap)
                                .setOrigin(trueBootstrap.getId())
                                .setIndex(Integer.MAX_VALUE)
                                .build());
                        reply.onCompleted();
                    }

                    @Override
                    public void follow(FollowRequest request, StreamObserver<FollowReply> reply) {
                        timesFollowed.incrementAndGet();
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
        TestNode misled = nodes.startKnowingAll("c1");
        await("c1 has asked for the log", () -> timesFollowed.get() > 3);
        return misled;
    }
}
