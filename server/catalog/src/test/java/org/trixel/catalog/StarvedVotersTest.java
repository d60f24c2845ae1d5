package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.catalog.FakeLeader.TERM;
import static org.trixel.catalog.TestFederation.TIMEOUT;
import static org.trixel.catalog.TestFederation.await;
import static org.trixel.catalog.TestFederation.each;

import com.google.common.collect.Comparators;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.protocol.rpc.LocalHealth;
import org.trixel.protocol.rpc.Stopwatch;

/**
 * Voters that are alive but short of processor time. A busy machine only makes these waits longer and these counts
 * lower.
 */
class StarvedVotersTest {
    /** After which Ratis gives an append up, and the next may go. */
    private static final Duration APPEND_TIMEOUT = Duration.ofSeconds(3);

    @TempDir
    Path root;

    @Test
    void aStarvedVoterStaysLongerWithASilentLeader() throws Exception {
        try (FakeLeader leader =
                new FakeLeader(root, new VoterSeat("a1", UUID.randomUUID().toString()))) {
            starve(leader.health, Duration.ofSeconds(1));
            // Until it has heard of a leader, its timeout is a shorter one.
            leader.append(0, 0, TERM).join();
            Stopwatch silence = new Stopwatch();
            leader.append(1, 1, TERM).join();
            await("it would elect another", () -> leader.grantsPreVote(1));
            assertThat(silence.elapsed()).isGreaterThanOrEqualTo(Duration.ofSeconds(3));
        }
    }

    /** Their own timers take 3 s or more. A busy machine may make one round as slow, so the quickest of several counts. */
    @Test
    void starvedVotersGiveUpADeadLeaderOnASecondOpinion() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            nodes.found();
            Duration quickest = TIMEOUT;
            for (int round = 0; round < 5 && quickest.toMillis() >= 2500; round++) {
                each(nodes.names(), nodes::awaitSeated);
                nodes.names().forEach(name -> starve(nodes.node(name).health, Duration.ofSeconds(1)));
                // A timer that was set before that has run out by then.
                Thread.sleep(2000);
                String leader = nodes.leaderKnownTo("a1");
                RatisCatalog survivor = nodes.catalog(nodes.allBut(leader).getFirst());
                survivor.sync(TIMEOUT);
                Stopwatch silence = new Stopwatch();
                nodes.stop(leader);
                await("it has given up its leader", () -> !survivor.leader().equals(leader));
                quickest = Comparators.min(quickest, silence.elapsed());
                assertThat(nodes.ingest(nodes.allBut(leader).getFirst(), round)).isEqualTo(round + 1);
                nodes.start(leader);
            }
            assertThat(quickest.toMillis()).isLessThan(2500);
        }
    }

    /** As above, but until another leads. */
    @Test
    void starvedVotersElectAnotherBeforeTheirTimersFire() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            nodes.found();
            Duration quickest = TIMEOUT;
            for (int round = 0; round < 5 && quickest.toMillis() >= 2500; round++) {
                each(nodes.names(), nodes::awaitSeated);
                nodes.names().forEach(name -> starve(nodes.node(name).health, Duration.ofSeconds(1)));
                Thread.sleep(2000);
                String leader = nodes.leaderKnownTo("a1");
                List<RatisCatalog> survivors =
                        nodes.allBut(leader).stream().map(nodes::catalog).toList();
                survivors.getFirst().sync(TIMEOUT);
                Stopwatch silence = new Stopwatch();
                nodes.stop(leader);
                await("another leads", () -> survivors.stream().anyMatch(Catalog::leads));
                quickest = Comparators.min(quickest, silence.elapsed());
                nodes.start(leader);
            }
            assertThat(quickest.toMillis()).isLessThan(2500);
        }
    }

    @Test
    void aStarvedLeaderSendsAVoterOneAppendAtATime() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            nodes.found();
            nodes.names().forEach(name -> starve(nodes.node(name).health, Duration.ofSeconds(1)));
            String leader = nodes.leaderKnownTo("a1");
            VoterSeat slow = seatOf(nodes, nodes.allBut(leader).getFirst());
            nodes.catalog(slow.node()).sync(TIMEOUT);
            CompletableFuture<Void> answers = new CompletableFuture<>();
            AtomicInteger appends = new AtomicInteger();
            try (RatisHook _ = new RatisHook(RatisHook.APPENDING, slow, _ -> answers.join());
                    RatisHook _ = countAppends(seatOf(nodes, leader), slow, appends)) {
                Stopwatch writing = new Stopwatch();
                for (int hour = 0; hour < 20; hour++) {
                    nodes.ingest(leader, hour);
                }
                assertThat(appends.get())
                        .isLessThanOrEqualTo(3 + (int) writing.elapsed().dividedBy(APPEND_TIMEOUT));
            } finally {
                answers.complete(null);
            }
            nodes.stop(nodes.allBut(leader, slow.node()).getFirst());
            assertThat(nodes.ingest(slow.node(), 20)).isEqualTo(21);
        }
    }

    /**
     * With timeouts twice as long, Ratis first looks at a newcomer after 4 s, and takes it to have been silent for 8.
     */
    @Test
    void aStarvedLeaderSeatsANewcomerThatIsSlowToAnswer() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            nodes.found();
            String wiped = nodes.allBut(nodes.leaderKnownTo("a1")).getFirst();
            nodes.allBut(wiped).forEach(name -> starve(nodes.node(name).health, Duration.ofMillis(10)));
            nodes.stop(wiped);
            nodes.wipe(wiped);
            nodes.start(wiped);
            AtomicInteger delays = new AtomicInteger();
            try (RatisHook _ = new RatisHook(RatisHook.INSTALLING, seatOf(nodes, wiped), _ -> {
                delays.incrementAndGet();
                Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(6));
            })) {
                nodes.awaitSeated(wiped);
            }
            assertThat(delays).hasPositiveValue();
        }
    }

    /** Ratis looks at a newcomer every 6 s here, so a limit of 12 s would end each try after at most 18. */
    @Test
    void aLeaderThatIsMoreStarvedWaitsLongerForANewcomer() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            nodes.found();
            String leader = nodes.leaderKnownTo("a1");
            String wiped = nodes.allBut(leader).getFirst();
            nodes.names().forEach(name -> starve(nodes.node(name).health, Duration.ofSeconds(1)));
            nodes.stop(wiped);
            nodes.wipe(wiped);
            starve(nodes.start(wiped).health, Duration.ofSeconds(1));
            String newcomer = seatOf(nodes, wiped).id();
            Set<Thread> tries = ConcurrentHashMap.newKeySet();
            try (RatisHook _ = new RatisHook(RatisHook.SENDING, seatOf(nodes, leader), arguments -> {
                if (arguments[0] instanceof AppendEntriesRequestProto request
                        && request.getServerRequest()
                                .getReplyId()
                                .toStringUtf8()
                                .equals(newcomer)
                        && tries.add(Thread.currentThread())) {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(19));
                }
            })) {
                nodes.awaitSeated(wiped);
            }
            assertThat(tries).hasSizeLessThanOrEqualTo(1);
        }
    }

    /** The quick newcomer's first answer makes Ratis look at the slow one, which must not count as silent yet. */
    @Test
    void aStarvedLeaderSeatsNewcomersThoughOneIsSlowToAnswer() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 5)) {
            nodes.found();
            nodes.names().forEach(name -> starve(nodes.node(name).health, Duration.ofSeconds(1)));
            String leader = nodes.leaderKnownTo("a1");
            List<String> wiped = nodes.allBut(leader).subList(0, 2);
            each(wiped, nodes::stop);
            each(wiped, nodes::wipe);
            try (RatisHook _ = new RatisHook(RatisHook.SENDING, seatOf(nodes, leader), arguments -> {
                var request = ((AppendEntriesRequestProto) arguments[0]).getServerRequest();
                if (request.getCallId() == 0
                        && request.getReplyId().toStringUtf8().startsWith(wiped.getFirst())) {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2));
                }
            })) {
                each(wiped, nodes::start);
                each(wiped, nodes::awaitSeated);
            }
        }
    }

    @Test
    void aProposalIsNotSentAgainWhileTheLeaderWorksOnIt() throws Exception {
        assertThat(proposalsOfAFailedWrite(Duration.ofSeconds(4), _ -> {})).isLessThanOrEqualTo(1);
    }

    @Test
    void aWriterBacksOffFromALeaderThatRefuses() throws Exception {
        assertThat(proposalsOfAFailedWrite(
                        Duration.ofSeconds(2), call -> call.close(Status.UNAVAILABLE, new Metadata())))
                .isLessThanOrEqualTo(7);
    }

    /** The most that any one voter got, since a new leader is rightly tried afresh. The writer has no seat. */
    private int proposalsOfAFailedWrite(Duration timeout, Consumer<ServerCall<?, ?>> answer) throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1, 1, 1, 1)) {
            nodes.found();
            Multiset<String> proposals = ConcurrentHashMultiset.create();
            for (String voter : nodes.allBut("d1")) {
                nodes.node(voter).divertProposals(answer.andThen(_ -> proposals.add(voter)));
            }
            assertThatThrownBy(() -> nodes.catalog("d1").sync(timeout)).hasMessageContaining("did not answer in time");
            return proposals.stream().mapToInt(proposals::count).max().orElse(0);
        }
    }

    private static RatisHook countAppends(VoterSeat leader, VoterSeat voter, AtomicInteger count) {
        return new RatisHook(RatisHook.SENDING, leader, arguments -> {
            var request = (AppendEntriesRequestProto) arguments[0];
            if (request.getEntriesCount() > 0
                    && request.getServerRequest().getReplyId().toStringUtf8().equals(voter.id())) {
                count.incrementAndGet();
            }
        });
    }

    private static VoterSeat seatOf(TestFederation nodes, String name) {
        return new VoterSeat(name, nodes.catalog(name).disk());
    }

    private static void starve(LocalHealth health, Duration lateness) {
        for (int sample = 0; sample < 200; sample++) {
            health.timerWasLate(lateness);
        }
    }
}
