package org.trixel.catalog;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.catalog.TestFederation.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.ratis.server.raftlog.RaftLogIndex;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.state.CatalogReplica;

/** A passing error ends one of Ratis's threads, and Ratis goes on without it. */
class EndedThreadsTest {
    @TempDir
    Path root;

    /** A folder in the place of a file makes writes fail, also for root. */
    @Test
    void aCandidateThatCouldNotWriteItsVoteStandsAgain() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            Pair pair = leaveTwo(nodes);
            VoterSeat seat = nodes.seat(pair.follower());
            Path obstacle = voteFile(nodes, seat, pair.leader()).resolveSibling("raft-meta.tmp");
            nodes.stop(pair.leader());
            Files.createDirectory(obstacle);
            AtomicBoolean stands = new AtomicBoolean();
            try (RatisHook _ = new RatisHook(RatisHook.ASKED_TO_VOTE, pair.stopped(), _ -> stands.set(true))) {
                // Its log is shorter, so it can only vote.
                nodes.start(pair.stopped().node());
                await(
                        "the election has failed",
                        () -> stands.get() && threads(seat, "LeaderElection").isEmpty());
            }
            Files.deleteIfExists(obstacle);

            assertThat(nodes.ingest(pair.follower(), 1)).isEqualTo(2);
            assertThat(nodes.seat(pair.follower())).isEqualTo(seat);
        }
    }

    @Test
    void aFollowerWhoseTimerHasEndedStandsAgain() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            Pair pair = leaveTwo(nodes);
            end(nodes.seat(pair.follower()), "FollowerState");
            assertThatFollowerTakesOver(nodes, pair);
        }
    }

    /** Its timer runs, but waits for that append to end. */
    @Test
    void aFollowerThatFailedInTheMiddleOfAnAppendStandsAgain() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            Pair pair = leaveTwo(nodes);
            AtomicBoolean failed = new AtomicBoolean();
            try (RatisHook _ = new RatisHook(
                    RatisHook.APPENDED,
                    nodes.seat(pair.follower()),
                    _ -> checkState(failed.getAndSet(true), "A passing error"))) {
                await("an append has failed", failed::get);
            }
            assertThatFollowerTakesOver(nodes, pair);
        }
    }

    @Test
    void writesGoOnAfterTheLeadersThreadThatCommitsHasEnded() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            Pair pair = leaveTwo(nodes);
            end(nodes.seat(pair.leader()), "LeaderStateImpl");
            assertThat(nodes.ingest(pair.follower(), 1)).isEqualTo(2);
        }
    }

    @Test
    void writesGoOnAfterTheWriterOfAFollowersLogHasEnded() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            Pair pair = leaveTwo(nodes);
            threads(nodes.seat(pair.follower()), "SegmentedRaftLogWorker")
                    .getFirst()
                    .interrupt();
            assertThat(nodes.ingest(pair.leader(), 1)).isEqualTo(2);
        }
    }

    /** The voter has stood for election while it was cut off, so its term is ahead of the leader's. */
    @Test
    void aLeaderHeedsTheTermOfAVoterWhoseAppenderHasFailed() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            nodes.found();
            for (String name : nodes.names()) {
                nodes.awaitSeated(name);
            }
            String leader = nodes.leaderKnownTo("a1");
            VoterSeat seat = nodes.seat(nodes.allBut(leader).getFirst());
            nodes.failAppender(leader, seat.node());
            nodes.stop(seat.node());
            Files.writeString(voteFile(nodes, seat, leader), "term=1000\nvotedFor=" + seat.id() + "\n");
            nodes.start(seat.node());

            nodes.awaitSeated(seat.node());
            nodes.stop(nodes.allBut(leader, seat.node()).getFirst());
            assertThat(nodes.ingest(leader, 0)).isEqualTo(1);
            assertThat(nodes.seat(seat.node())).isEqualTo(seat);
        }
    }

    /** As on a full disk, which is a reason to stop Ratis and also makes entries fail. */
    @Test
    void ratisStopsThoughAnEntryFailsMeanwhile() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            Pair pair = leaveTwo(nodes);
            CatalogReplica replica = nodes.catalog(pair.follower()).replica();
            Thread applier =
                    threads(nodes.seat(pair.follower()), "StateMachineUpdater").getFirst();
            FutureTask<Boolean> stopping = new FutureTask<>(() -> {
                nodes.stop(pair.follower());
                return true;
            });
            synchronized (replica) {
                nodes.ingest(pair.leader(), 1);
                await("an entry is being applied", () -> applier.getState() == Thread.State.BLOCKED);
                Thread.ofPlatform().daemon().start(stopping);
                await("Ratis waits for that entry", () -> isAnyThreadIn("stopAndJoin"));
                assertThatThrownBy(replica::stopAsForked).hasMessageContaining("another history");
            }

            assertThat(applier.join(Duration.ofSeconds(30))).isTrue();
            assertThat(stopping).succeedsWithin(Duration.ofSeconds(30));
        }
    }

    /** As when it cannot read the log. Here Ratis finds that it has miscounted the entries. */
    @Test
    void ratisStopsThoughItsOwnPartOfApplyingFailsMeanwhile() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            Pair pair = leaveTwo(nodes);
            RatisCatalog catalog = nodes.catalog(pair.follower());
            Object applier = fieldOf(catalog, "node.voter.division.state.stateMachineUpdater", Supplier.class)
                    .get();
            Thread thread = fieldOf(applier, "updater", Thread.class);
            FutureTask<Boolean> stopping = new FutureTask<>(() -> {
                nodes.stop(pair.follower());
                return true;
            });
            synchronized (catalog.replica()) {
                nodes.ingest(pair.leader(), 1);
                await(
                        "an entry is being applied",
                        () -> Arrays.stream(thread.getStackTrace())
                                .anyMatch(frame -> frame.getClassName().equals(CatalogReplica.class.getName())));
                Thread.ofPlatform().daemon().start(stopping);
                await(
                        "Ratis waits for that entry",
                        () -> fieldOf(applier, "stopIndex", AtomicReference.class)
                                        .get()
                                != null);
                fieldOf(applier, "appliedIndex", RaftLogIndex.class).setUnconditionally(-1, _ -> {});
            }

            assertThat(thread.join(Duration.ofSeconds(30))).isTrue();
            assertThat(stopping).succeedsWithin(Duration.ofSeconds(30));
        }
    }

    private static <T> T fieldOf(Object owner, String path, Class<T> type) {
        return FieldSupport.EXTRACTION.fieldValue(path, type, owner);
    }

    private static boolean isAnyThreadIn(String method) {
        return Thread.getAllStackTraces().values().stream()
                .flatMap(Arrays::stream)
                .anyMatch(frame -> frame.getMethodName().equals(method));
    }

    private static Path voteFile(TestFederation nodes, VoterSeat seat, String runningNode) {
        return nodes.folder(seat.node())
                .resolve("raft")
                .resolve(seat.disk())
                .resolve(nodes.describe(runningNode).getBootstrapId())
                .resolve("current/raft-meta");
    }

    /** The two voters of three that are up. The one that is stopped lacks the last ingest. */
    private record Pair(String leader, String follower, VoterSeat stopped) {}

    private static Pair leaveTwo(TestFederation nodes) throws Exception {
        nodes.found();
        for (String name : nodes.names()) {
            nodes.awaitSeated(name);
        }
        VoterSeat stopped = nodes.seat(nodes.allBut(nodes.leaderKnownTo("a1")).getFirst());
        nodes.stop(stopped.node());
        String survivor = nodes.allBut(stopped.node()).getFirst();
        nodes.ingest(survivor, 0);
        String leader = nodes.leaderKnownTo(survivor);
        return new Pair(leader, nodes.allBut(leader, stopped.node()).getFirst(), stopped);
    }

    private static void assertThatFollowerTakesOver(TestFederation nodes, Pair pair) throws Exception {
        nodes.stop(pair.leader());
        nodes.start(pair.stopped().node());
        assertThat(nodes.ingest(pair.follower(), 1)).isEqualTo(2);
    }

    private static void end(VoterSeat seat, String name) throws InterruptedException {
        List<Thread> threads = threads(seat, name);
        assertThat(threads).isNotEmpty();
        for (Thread thread : threads) {
            thread.interrupt();
            thread.join();
        }
    }

    private static List<Thread> threads(VoterSeat seat, String name) {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().matches(seat.id() + "@group-\\w+-" + name + "\\d*"))
                .toList();
    }
}
