package org.trixel.catalog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.catalog.TestFederation.TIMEOUT;
import static org.trixel.catalog.TestFederation.await;

import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.MetadataProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.v1.CatalogPeerGrpc;
import org.trixel.catalog.v1.DescribePeerRequest;
import org.trixel.catalog.v1.Description;
import org.trixel.catalog.v1.Entry;
import org.trixel.catalog.v1.VoterState;
import org.trixel.model.federation.Member;
import org.trixel.protocol.security.TlsContexts;

/** The key of d1 appends to the voter c1, whose log lacks d1's removal, but which has been given its revocation. */
class RaftPortLiesTest {
    private static final long FALSE_TERM = 1000;
    private static final int FALSE_ENTRIES = 100;

    private final AppendEntriesRequestProto.Builder lie = AppendEntriesRequestProto.newBuilder();
    private TestFederation nodes;
    private List<Entry> trueLog;
    private VoterSeat misled;

    @BeforeEach
    void removeANodeWhileAVoterIsDown(@TempDir Path root) throws Exception {
        nodes = new TestFederation(root, 1, 1, 1);
        nodes.found();
        nodes.join("d1");
        nodes.drain("a1", "d1");
        nodes.stop("d1");
        nodes.catalog("c1").sync(TIMEOUT);
        misled = nodes.seat("c1");
        nodes.stop("c1");
        nodes.remove("a1", "d1", TIMEOUT);
        String group = nodes.describe("a1").getBootstrapId();
        nodes.stop("b1");
        trueLog = nodes.catalog("a1").replica().entriesAfter(-1);
        nodes.stop("a1");
        long logEnd = startCutOff(group).getLastIndex();
        lie.setLeaderTerm(FALSE_TERM)
                .getServerRequestBuilder()
                .setRequestorId(ByteString.copyFromUtf8(new VoterSeat("d1", "disk").id()))
                .setReplyId(ByteString.copyFromUtf8(misled.id()))
                .getRaftGroupIdBuilder()
                .setId(RaftGroupId.valueOf(UUID.fromString(group)).toByteString());
        long shared = Math.min(logEnd, nodes.catalog("c1").replica().index());
        lie.setLeaderCommit(shared)
                .getPreviousLogBuilder()
                .setTerm(trueLog.get((int) shared).getTerm())
                .setIndex(shared);
    }

    @AfterEach
    void close() throws Exception {
        nodes.close();
    }

    /** Raft compares logs by term and index alone. Nothing is committed, so only an election can spread this. */
    @Test
    void aVoterThatKnowsOfTheRemovalDoesNotElectTheMisledOne() throws Exception {
        missedEntries().forEach(entry -> add(entry.getTerm()));
        addFalseEntries();
        send();

        assertTheCatalogIsUnharmed();
    }

    /** No vote is needed. And once it has been elected twice, its log ends as that of any leader does. */
    @Test
    void aVoterThatWasToldThatItHasTheOnlySeatMisleadsNobody() throws Exception {
        for (Entry entry : missedEntries()) {
            if (entry.hasProposal()) {
                add(entry.getTerm())
                        .getStateMachineLogEntryBuilder()
                        .setLogData(ByteString.copyFrom(entry.getProposal().toByteArray()))
                        .setClientId(ByteString.copyFrom(new byte[16]))
                        .setCallId(entry.getIndex());
            } else {
                add(entry.getTerm());
            }
        }
        addFalseEntries();
        add(FALSE_TERM)
                .getConfigurationEntryBuilder()
                .addPeersBuilder()
                .setId(ByteString.copyFromUtf8(misled.id()))
                .setAddress(
                        TestNode.LOOPBACK + ":" + nodes.federation.member("c1").raftPort())
                .setStartupRole(RaftPeerRole.FOLLOWER);
        send();
        nodes.stop("c1");
        nodes.start("c1");

        assertTheCatalogIsUnharmed();
    }

    /** Ratis starts only once a second voter has answered. This leaves c1 as if it had been cut off since. */
    private VoterState startCutOff(String group) throws Exception {
        Member b1 = nodes.federation.member("b1");
        Server asItWas = NettyServerBuilder.forAddress(
                        new InetSocketAddress(b1.host(), b1.port()), TlsContexts.forServer(nodes.certify("b1")))
                .addService(new CatalogPeerGrpc.CatalogPeerImplBase() {
                    @Override
                    public void describe(DescribePeerRequest request, StreamObserver<Description> reply) {
                        reply.onNext(Description.newBuilder()
                                .setBootstrapId(group)
                                .setOrigin(group)
                                .setIndex(-1)
                                .addAllRevocations(TestFederation.revocationOf("d1"))
                                .setAskerAcknowledged(-1)
                                .build());
                        reply.onCompleted();
                    }
                })
                .build()
                .start();
        try {
            nodes.start("c1");
            AtomicReference<Description> c1 = new AtomicReference<>(Description.getDefaultInstance());
            await("c1 runs Ratis", () -> {
                Description answer = c1.updateAndGet(_ -> nodes.describe("c1"));
                return answer.getRunsRaft() && answer.hasTestimony();
            });
            return requireNonNull(c1.get()).getTestimony().getState();
        } finally {
            asItWas.shutdownNow();
        }
    }

    private List<Entry> missedEntries() {
        return trueLog.subList((int) lie.getPreviousLog().getIndex() + 1, trueLog.size());
    }

    /** The first have the true term, since a1's log may go on a little beyond what it had applied. */
    private void addFalseEntries() {
        for (int count = 0; count < FALSE_ENTRIES; count++) {
            add(count < FALSE_ENTRIES / 2 ? trueLog.getLast().getTerm() : FALSE_TERM);
        }
    }

    private LogEntryProto.Builder add(long term) {
        long index = lie.getPreviousLog().getIndex() + lie.getEntriesCount() + 1;
        return lie.addEntriesBuilder()
                .setTerm(term)
                .setIndex(index)
                .setMetadataEntry(MetadataProto.getDefaultInstance());
    }

    private void send() throws Exception {
        ManagedChannel channel = FakeLeader.channel(nodes.certify("d1"), nodes.federation.member("c1"));
        try {
            FakeLeader.Reply<AppendEntriesReplyProto> reply = new FakeLeader.Reply<>();
            RaftServerProtocolServiceGrpc.newStub(channel).appendEntries(reply).onNext(lie.build());
            assertThatThrownBy(() -> reply.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                    .isInstanceOf(ExecutionException.class);
        } finally {
            channel.shutdownNow();
        }
    }

    private void assertTheCatalogIsUnharmed() throws Exception {
        nodes.start("a1");
        nodes.awaitReady(List.of("a1", "c1"));
        assertThat(nodes.ingest("c1", 0)).isEqualTo(1);
        for (String name : List.of("a1", "c1")) {
            assertThat(nodes.node(name).fatal).isNotDone();
            assertThat(nodes.catalog(name).replica().head().getTerm()).isLessThan(FALSE_TERM);
            assertThat(nodes.describe(name).getTestimony().getState().getLastTerm())
                    .isLessThan(FALSE_TERM);
        }
    }
}
