package org.trixel.node.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.node.auth.AccessRole.PEER;
import static org.trixel.node.rpc.FakeNetwork.A1;
import static org.trixel.node.rpc.FakeNetwork.A2;
import static org.trixel.node.rpc.FakeNetwork.B1;
import static org.trixel.node.rpc.FakeNetwork.B2;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.federation.Member;
import org.trixel.node.query.coordinator.JobLimits;
import org.trixel.protocol.v1.Answer;
import org.trixel.protocol.v1.ChunkDone;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.MergeRequest;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.ScanRequest;
import org.trixel.protocol.v1.Traffic;
import org.trixel.protocol.v1.TrafficReport;
import org.trixel.protocol.v1.Usage;

class JobTrafficLedgerTest {
    private static final String JOB = "job";
    private static final int REPLY_BYTES = 10_000;
    private static final long LIMIT = 100 * REPLY_BYTES;

    private final Map<Member, Node> alive = new ConcurrentHashMap<>();
    private final List<Member> reportsAsked = new CopyOnWriteArrayList<>();
    private int format = Feature.ALLOWANCES.since();
    private final Node a1 = new Node(A1);
    private final Node a2 = new Node(A2);
    private final Node b1 = new Node(B1);
    private final Node b2 = new Node(B2);

    private final class Node implements PeerNetwork {
        private final Member self;
        private final RpcRoutes routes = new RpcRoutes();
        private final JobTrafficLedger ledger = new JobTrafficLedger(this);

        private boolean usesGateways;

        Node(Member self) {
            this.self = self;
            ledger.enforce(new JobLimits(Long.MAX_VALUE, LIMIT).among(() -> List.of(A1, A2, B1, B2)));
            routes.unary(PeersGrpc.getReportTrafficMethod(), PEER, ledger::report);
            routes.unary(PeersGrpc.getGrantAllowanceMethod(), PEER, ledger::grant);
            routes.stream(
                    PeersGrpc.getScanMethod(),
                    PEER,
                    RpcRoutes.forPeers((caller, _, replies) -> reply(JOB, caller, replies)));
            alive.put(self, this);
        }

        @Override
        public int format() {
            return format;
        }

        void reply(String job, Member caller, Consumer<JobFrame> replies) {
            new JobTrafficCounter(this, job)
                    .replyingTo(caller, replies)
                    .accept(JobFrame.newBuilder()
                            .setPartial(Answer.newBuilder().setContent(ByteString.copyFrom(new byte[REPLY_BYTES]))));
        }

        void scanAt(Member node, Consumer<JobFrame> replies) {
            new JobTrafficCounter(this, JOB)
                    .ask(node, PeersGrpc.getScanMethod(), ScanRequest.getDefaultInstance(), replies);
        }

        long talliedPartialBytes() {
            return tallied().getCrossSite().getPartial();
        }

        Usage tallied() {
            ledger.tally(JOB, _ -> true);
            return known();
        }

        Usage known() {
            return ledger.account(JOB).total();
        }

        @Override
        public Member self() {
            return self;
        }

        @Override
        public <Q, R> void stream(Member to, MethodDescriptor<Q, R> method, Q request, Consumer<R> replies) {
            if (method.equals(PeersGrpc.getReportTrafficMethod())) {
                reportsAsked.add(to);
            }
            Node callee = alive.get(to);
            if (callee == null) {
                throw new TrixelException(ErrorCode.NODE_UNREACHABLE, "gone");
            }
            callee.routes.answerPeer(self, method, request, replies);
        }

        @Override
        public List<Member> peersAt(String site) {
            return List.of();
        }

        @Override
        public boolean isBehindGateway(Member member) {
            return usesGateways && !isAtThisSite(member);
        }

        @Override
        public boolean isSuspect(Member member) {
            return false;
        }

        @Override
        public RepairRateLimiter repairRateLimiter() {
            return new RepairRateLimiter(() -> 1e9);
        }

        @Override
        public JobTrafficLedger jobTraffic() {
            return ledger;
        }
    }

    @Test
    void theLimitHoldsOverAllSendersAndCallersOfAJob() {
        AtomicLong crossed = new AtomicLong();
        assertThatThrownBy(() -> {
                    for (int call = 0; call < 1000; call++) {
                        List.of(a1, a2)
                                .get(call % 2)
                                .scanAt(call % 3 == 0 ? B1 : B2, _ -> crossed.addAndGet(REPLY_BYTES));
                    }
                })
                .hasMessageContaining("between sites");
        assertThat(crossed.get()).isBetween(LIMIT * 9 / 10, LIMIT * 11 / 10);

        a1.scanAt(A2, _ -> {});
        b1.reply("another job", A1, _ -> {});
    }

    @Test
    void theHopFromAGatewayIsCountedWithinItsSite() {
        a1.scanAt(B1, _ -> {});
        assertThat(a1.known().getWithinSite().getPartial()).isZero();

        a2.usesGateways = true;
        a2.scanAt(B2, _ -> {});
        assertThat(a2.known().getWithinSite()).isEqualTo(a2.known().getCrossSite());
    }

    @Test
    void aResumedJobsTallyFindsWhatAFrozenCoordinatorHadCross() {
        a1.scanAt(B1, _ -> {});
        alive.remove(A1);

        a2.ledger.tallyResumed(JOB);

        assertThat(a2.known().getCrossSite().getPartial()).isBetween(10_000L, 10_020L);
    }

    @Test
    void aReplyThatNobodyReadsIsCounted() {
        b1.reply(JOB, A1, _ -> {});
        assertThat(a2.talliedPartialBytes()).isBetween(10_000L, 10_020L);
    }

    @Test
    void onlyThePartOfAReplyThatWasSentIsCounted() {
        assertThatThrownBy(() -> b1.reply(JOB, A1, _ -> {
            JobTrafficCounter.noteUnsent(4000);
            throw new TrixelException(ErrorCode.CANCELLED, "broken off");
        }));
        assertThat(a2.talliedPartialBytes()).isBetween(6000L, 6020L);
    }

    @Test
    void theBytesOfASenderThatDiedOrRestartedAreCountedOnce() {
        a1.scanAt(B1, _ -> {});
        a2.scanAt(B1, _ -> {});
        long counted = b2.talliedPartialBytes();
        assertThat(counted).isBetween(20_000L, 20_040L);
        alive.remove(B1);
        assertThat(b2.talliedPartialBytes()).isEqualTo(counted);
        var _ = new Node(B1);
        assertThat(b2.talliedPartialBytes()).isEqualTo(counted);
    }

    @Test
    void whatCrossedForAMergerThatDiedBeforeItsFirstReplyIsCounted() {
        a2.routes.stream(PeersGrpc.getMergeMethod(), PEER, RpcRoutes.forPeers((caller, _, replies) -> {
            JobTrafficCounter merger = new JobTrafficCounter(a2, JOB);
            var _ = merger.replyingTo(caller, replies);
            merger.ask(B1, PeersGrpc.getScanMethod(), ScanRequest.getDefaultInstance(), _ -> {});
            alive.remove(A2);
            throw new TrixelException(ErrorCode.NODE_UNREACHABLE, "gone");
        }));
        JobTrafficCounter coordinator = new JobTrafficCounter(a1, JOB);
        List<JobFrame> frames = new ArrayList<>();
        assertThatThrownBy(() ->
                        coordinator.ask(A2, PeersGrpc.getMergeMethod(), MergeRequest.getDefaultInstance(), frames::add))
                .hasMessage("gone");

        assertThat(frames).isEmpty();
        assertThat(coordinator.total().getHasGaps()).isTrue();
        coordinator.tallyFromThisSite();
        assertThat(coordinator.total().getCrossSite().getPartial()).isBetween(10_000L, 10_020L);
    }

    @Test
    void onlyACallThatIsBrokenOffCostsATally() {
        a1.scanAt(B1, _ -> {});
        assertThat(a1.known().getHasGaps()).isFalse();
        assertThatThrownBy(() -> a2.scanAt(B1, _ -> {
            throw new TrixelException(ErrorCode.CANCELLED, "broken off");
        }));
        a1.scanAt(A2, _ -> {});
        assertThat(a1.known().getHasGaps()).isTrue();
    }

    @Test
    void aCancelledJobAsksOnlyTheNodesThatItHasCalled() {
        a2.routes.stream(
                PeersGrpc.getMergeMethod(),
                PEER,
                (_, _, _) -> a2.scanAt(B1, _ -> {
                    throw new TrixelException(ErrorCode.CANCELLED, "broken off");
                }));
        JobTrafficCounter coordinator = new JobTrafficCounter(a1, JOB);
        assertThatThrownBy(
                () -> coordinator.ask(A2, PeersGrpc.getMergeMethod(), MergeRequest.getDefaultInstance(), _ -> {}));

        assertThat(coordinator.closeNamedGaps()).isTrue();
        assertThat(reportsAsked).containsExactly(A2, B1);
        assertThat(coordinator.total().getCrossSite().getPartial()).isBetween(10_000L, 10_020L);
        alive.remove(A2);
        assertThat(coordinator.closeNamedGaps()).isFalse();
    }

    @Test
    void aBrokenScanThatHadNoAllowanceLeavesNobodyToAsk() {
        alive.remove(A2);
        JobTrafficCounter merger = new JobTrafficCounter(a1, JOB);
        assertThatThrownBy(() -> merger.scan(A2, ScanRequest.getDefaultInstance(), _ -> {}))
                .hasMessage("gone");
        merger.countRetry();

        assertThat(merger.closeNamedGaps()).isTrue();
        assertThat(reportsAsked).isEmpty();
    }

    @Test
    void aCalleeOfAnEarlierReleaseAsksForNoAllowanceAndSoIsAskedForItsRows() {
        format = Feature.ALLOWANCES.since() - 1;
        alive.remove(A2);
        JobTrafficCounter merger = new JobTrafficCounter(a1, JOB);
        assertThatThrownBy(() -> merger.scan(A2, ScanRequest.getDefaultInstance(), _ -> {}))
                .hasMessage("gone");

        assertThat(merger.closeNamedGaps()).isFalse();
    }

    /** Its replies are lost. */
    private static JobTrafficCounter serving(Node node, Member caller, ScanRequest request) {
        JobTrafficCounter traffic = new JobTrafficCounter(node, JOB);
        traffic.received(request);
        var _ = traffic.replyingTo(caller, _ -> {});
        return traffic;
    }

    @Test
    void whatTheCalleeOfACalleeBroughtFromAnotherSiteIsAskedForThoughNoReplyToldOfIt() {
        a2.routes.stream(PeersGrpc.getScanMethod(), PEER, RpcRoutes.forPeers((caller, request, _) -> {
            serving(a2, caller, request).scan(caller.equals(A1) ? A2 : B1, request, _ -> {});
            throw new TrixelException(ErrorCode.CANCELLED, "overtaken");
        }));
        JobTrafficCounter coordinator = new JobTrafficCounter(a1, JOB);
        assertThatThrownBy(() -> coordinator.scan(A2, ScanRequest.getDefaultInstance(), _ -> {}))
                .hasMessage("overtaken");

        assertThat(coordinator.closeNamedGaps()).isTrue();
        assertThat(coordinator.total().getCrossSite().getPartial()).isBetween(10_000L, 10_020L);
    }

    @Test
    void aCalleeThatWasGivenUpOnCanNoLongerCallAnotherSite() {
        List<JobTrafficCounter> thawed = new CopyOnWriteArrayList<>();
        a2.routes.stream(PeersGrpc.getScanMethod(), PEER, RpcRoutes.forPeers((caller, request, _) -> {
            thawed.add(serving(a2, caller, request));
            throw new TrixelException(ErrorCode.CANCELLED, "overtaken");
        }));
        assertThatThrownBy(() -> new JobTrafficCounter(a1, JOB).scan(A2, ScanRequest.getDefaultInstance(), _ -> {}))
                .hasMessage("overtaken");

        assertThatThrownBy(() -> thawed.getFirst().scan(B1, ScanRequest.getDefaultInstance(), _ -> {}))
                .hasMessageContaining("Nobody waits");
        assertThat(thawed.getFirst().crossSiteBytes()).isZero();
    }

    @Test
    void whatABrokenScanSentBetweenSitesIsAlwaysAskedFor() {
        b1.routes.stream(PeersGrpc.getScanMethod(), PEER, (_, _, _) -> {
            b1.reply(JOB, A1, _ -> {});
            throw new TrixelException(ErrorCode.CANCELLED, "overtaken");
        });
        JobTrafficCounter merger = new JobTrafficCounter(a1, JOB);
        assertThatThrownBy(() -> merger.scan(B1, ScanRequest.getDefaultInstance(), _ -> {}))
                .hasMessage("overtaken");

        assertThat(merger.closeNamedGaps()).isTrue();
        assertThat(merger.total().getCrossSite().getPartial()).isBetween(10_000L, 10_020L);
    }

    @Test
    void aJobFarFromItsLimitIsTalliedOnce() {
        for (int call = 0; call < 30; call++) {
            b1.reply(JOB, A1, _ -> {});
        }
        // Ten entries with the bookkeeper, and its one tally.
        assertThat(reportsAsked).hasSize(10 + 3);
    }

    @Test
    void theLimitHoldsWhenItsBookkeeperRestartsOrDies() {
        AtomicLong crossed = new AtomicLong();
        assertThatThrownBy(() -> {
                    for (int call = 0; call < 1000; call++) {
                        if (call == 20) {
                            var _ = new Node(A2);
                        } else if (call == 40) {
                            alive.remove(A2);
                        }
                        List.of(b1, b2).get(call % 2).reply(JOB, A1, _ -> crossed.addAndGet(REPLY_BYTES));
                    }
                })
                .hasMessageContaining("between sites");
        assertThat(reportsAsked.getFirst()).isEqualTo(A2);
        assertThat(crossed.get()).isBetween(LIMIT * 9 / 10, LIMIT * 11 / 10);
    }

    @Test
    void rowsReachTheCoordinatorThroughItsMergersAndCountOnceInAnyOrder() {
        a2.routes.stream(PeersGrpc.getMergeMethod(), PEER, RpcRoutes.forPeers((caller, _, replies) -> {
            JobTrafficCounter merger = new JobTrafficCounter(a2, JOB);
            Consumer<JobFrame.Builder> out = merger.replyingTo(caller, replies);
            List.of(B1, B2).forEach(holder -> merger.scan(holder, ScanRequest.getDefaultInstance(), _ -> {}));
            out.accept(JobFrame.newBuilder().setDone(ChunkDone.getDefaultInstance()));
        }));
        JobTrafficCounter coordinator = new JobTrafficCounter(a1, JOB);
        List<JobFrame> frames = new ArrayList<>();
        for (int chunk = 0; chunk < 3; chunk++) {
            coordinator.ask(A2, PeersGrpc.getMergeMethod(), MergeRequest.getDefaultInstance(), frames::add);
        }
        Usage heard = coordinator.total();
        frames.reversed().forEach(coordinator::hear);

        assertThat(coordinator.total()).isEqualTo(heard);
        assertThat(heard.getCrossSite().getPartial())
                .isBetween(60_000L, 60_120L)
                .isEqualTo(a1.talliedPartialBytes());
    }

    @Test
    void theRequestOfAMergerThatDiedIsCounted() {
        b1.routes.stream(
                PeersGrpc.getScanMethod(), PEER, (_, request, _) -> new JobTrafficCounter(b1, JOB).received(request));
        ScanRequest large = ScanRequest.newBuilder()
                .setQuantileQuery(ByteString.copyFrom(new byte[REPLY_BYTES]))
                .build();
        new JobTrafficCounter(a1, JOB).scan(B1, large, _ -> {});
        alive.remove(A1);

        assertThat(a2.tallied().getCrossSite().getControl()).isBetween(10_000L, 10_200L);
    }

    @Test
    void aNodeThatKeepsNoRowsIsCountedByATally() {
        Usage sent = Usage.newBuilder()
                .setCrossSite(Traffic.newBuilder().setPartial(REPLY_BYTES))
                .build();
        b1.routes.unary(
                PeersGrpc.getScanMethod(),
                PEER,
                _ -> JobFrame.newBuilder().setUsage(sent).build());
        b1.routes.unary(
                PeersGrpc.getReportTrafficMethod(),
                PEER,
                _ -> TrafficReport.newBuilder().setSent(sent).build());
        a1.scanAt(B1, _ -> {});

        assertThat(a1.known().getHasGaps()).isTrue();
        assertThat(List.of(a1.talliedPartialBytes(), a1.talliedPartialBytes())).containsOnly((long) REPLY_BYTES);
    }
}
