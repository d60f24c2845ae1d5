package org.trixel.catalog;

import static org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.FakeLeader.TERM;
import static org.trixel.catalog.TestFederation.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.server.raftlog.segmented.DiskStall;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.raft.RaftVoter;
import org.trixel.catalog.v1.Proposal;

/** A voter never counts or reports an entry that its disk lacks, whatever its role and however slow that disk is. */
class UnwrittenEntriesTest {
    @TempDir
    Path root;

    private final VoterSeat seat = new VoterSeat("a1", UUID.randomUUID().toString());
    private final CompletableFuture<Object> writes = new CompletableFuture<>();
    private FakeLeader leader;
    private RaftVoter voter;

    @BeforeEach
    void start() throws Exception {
        try (RatisHook _ = new RatisHook(RatisHook.WRITER_STARTING, seat, queue -> writes.complete(queue[0]))) {
            leader = new FakeLeader(root, seat);
            voter = leader.voter();
            writes.join();
        }
    }

    @AfterEach
    void stop() {
        leader.close();
    }

    @Test
    void aVoterElectedDuringATruncationDoesNotCountItsOwnCopy() throws Exception {
        leader.assertAcknowledged(leader.append(0, 13, TERM - 1));
        try (DiskStall stall = new DiskStall(writes.join());
                FakeFollower follower = beginTruncationAndElect(stall)) {
            follower.awaitCounted(4);

            // The watchdog of leaders goes by this too.
            assertThat(voter.progress()).isEqualTo(new RaftVoter.Progress(2, -1));
            assertThat(voter.leadersLastIndex()).isEqualTo(4);

            stall.close();
            await("it commits once it has written", () -> voter.progress().committed() >= 4);
        }
    }

    /** Entry 3 is replaced, and the voter's first entry as a leader is 4. A request for a vote restarts its timer. */
    private FakeFollower beginTruncationAndElect(DiskStall stall) throws Exception {
        var _ = leader.appendAfter(TERM - 1, 3, 3);
        await("the truncation waits for the disk", () -> stall.tasksWaiting() > 1);
        assertThat(leader.askForVote(0).join().getServerReply().getSuccess()).isFalse();
        return new FakeFollower(leader);
    }

    /** A leader's own writes do not wait their turn with messages, so one can be queued just as it is deposed. */
    @Test
    void aSyncThatWasQueuedBeforeATruncationDoesNotEndIt() throws Exception {
        CompletableFuture<Void> admitted = new CompletableFuture<>();
        CompletableFuture<Void> queued = new CompletableFuture<>();
        try (FakeFollower _ = new FakeFollower(leader)) {
            await("it leads", voter::leads);
        }
        long ownTerm = term();
        try (DiskStall beforeWrite = new DiskStall(writes.join());
                RatisHook _ = new RatisHook(RatisHook.APPENDING, seat, _ -> {
                    admitted.complete(null);
                    queued.join();
                })) {
            beforeWrite.awaitBegun();
            var replacing = leader.appendAfter(ownTerm, 1, 1);
            admitted.join();
            var _ = voter.append(Proposal.getDefaultInstance());
            await("its own entry is in its log", () -> voter.leadersLastIndex() == 1);
            try (DiskStall beforeTruncation = new DiskStall(writes.join())) {
                queued.complete(null);
                await("the write, a stall, the truncation and more wait", () -> beforeWrite.tasksWaiting() >= 5);
                beforeWrite.close();
                beforeTruncation.awaitBegun();

                assertThat(leader.heartbeat(1).join().getFollowerCommit()).isZero();
                assertThat(leader.lastSynced()).isZero();
            }
            leader.assertAcknowledged(replacing);
        } finally {
            queued.complete(null);
        }
    }

    /** Ratis takes such a failure for harmless. A folder in the place of a file makes it fail, also for root. */
    @Test
    void noSnapshotIsInstalledOverEntriesThatCouldNotBeRemoved() throws Exception {
        leader.assertAcknowledged(leader.append(0, 13, TERM - 1));
        Path segment = leader.logFile("log_inprogress_0");
        Files.delete(segment);
        Files.createDirectory(segment);
        leader.feedReplica(8);

        beginSnapshotAt(5);

        await("it asks to be started again", () -> !voter.isAlive());
        assertThat(leader.lastSynced()).isEqualTo(4);
    }

    /** Once its log has failed, Ratis reports success for a write at any index that it has synced before. */
    @Test
    void entriesAreNotAcknowledgedInThePlaceOfOthersThatCouldNotBeRemoved() throws Exception {
        leader.assertAcknowledged(leader.append(0, 4, TERM - 2));
        leader.assertAcknowledged(leader.appendAfter(TERM - 2, 5, 13, TERM - 1));
        Path segment = leader.logFile("log_inprogress_5");
        Files.delete(segment);
        Files.createDirectories(segment.resolve("not-empty"));
        beginSnapshotAt(5);
        await("it asks to be started again", () -> !voter.isAlive());
        await(
                "it takes appends again",
                () -> leader.heartbeatFromTheStart(-1).join().getResult() == SUCCESS);

        AppendEntriesReplyProto reply = leader.appendAfter(TERM - 2, 5, 9).join();

        assertThat(leader.lastSynced()).isEqualTo(4);
        assertThat(reply.getResult()).isNotEqualTo(SUCCESS);
    }

    @Test
    void anAppendWhoseTruncationFailsIsNotAcknowledged() throws Exception {
        leader.assertAcknowledged(leader.append(0, 13, TERM - 1));
        Path segment = leader.logFile("log_inprogress_0");
        Files.delete(segment);
        Files.createDirectory(segment);

        var replacing = leader.appendAfter(TERM - 1, 3, 20);

        await("it asks to be started again", () -> !voter.isAlive());
        assertThat(replacing
                        .handle((reply, _) -> reply != null && reply.getResult() == SUCCESS)
                        .getNow(false))
                .isFalse();
    }

    /**
     * Between checking an append and logging it, Ratis waits for the threads of the voter's former role. If the voter led
     * by then, the append would replace entries that it had committed.
     */
    @Test
    void aVoterDoesNotStandBetweenAcceptingAnAppendAndLoggingIt() throws Exception {
        CompletableFuture<Boolean> held = new CompletableFuture<>();
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        try (FakeFollower _ = new FakeFollower(leader)) {
            await("it leads", voter::leads);
            long ownTerm = term();
            try (RatisHook _ = new RatisHook(RatisHook.SENDING, seat, _ -> {
                if (held.complete(true)) {
                    released.join();
                }
            })) {
                held.join();
                var accepted = leader.appendAfter(ownTerm, 1, 1);
                await("it has accepted the append", () -> term() == TERM);

                voter.forgetLeader(Duration.ZERO);
                voter.stand(Duration.ZERO);
                Thread.sleep(1500);
                long termMeanwhile = term();
                released.complete(true);

                assertThat(termMeanwhile).isEqualTo(TERM);
                leader.assertAcknowledged(accepted);
            }
        } finally {
            released.complete(true);
        }
    }

    /** Ratis would answer with an error if the truncation failed before it had replied. */
    private void beginSnapshotAt(long firstInLog) {
        try (DiskStall _ = new DiskStall(writes.join())) {
            leader.sayWhereTheLogBegins(firstInLog);
        }
    }

    private long term() {
        return voter.testimony().orElseThrow().getState().getTerm();
    }

    /** The leader records that index, and a log that ends before it would cost the voter its seat. */
    @Test
    void aReplyReportsAsCommittedOnlyWhatIsOnTheDisk() throws Exception {
        leader.assertAcknowledged(leader.append(0, 3, TERM));
        try (DiskStall stall = new DiskStall(writes.join())) {
            stall.awaitBegun();
            var _ = leader.append(4, 9, TERM);
            await("the entries wait for the disk", () -> stall.tasksWaiting() == 6);

            assertThat(leader.heartbeat(9).join().getFollowerCommit()).isEqualTo(3);
        }
    }
}
