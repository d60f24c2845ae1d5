package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.FakeLeader.TERM;
import static org.trixel.catalog.TestFederation.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.UUID;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.raft.RaftVoter;

/** Only entries that a later leader has overruled are replaced, and a voter that stops half way through recovers. */
class ReplacedEntriesTest {
    @TempDir
    Path root;

    private FakeLeader leader;
    private RaftVoter voter;

    @BeforeEach
    void start() throws Exception {
        leader = new FakeLeader(root, new VoterSeat("a1", UUID.randomUUID().toString()));
        voter = leader.voter();
    }

    @AfterEach
    void stop() {
        leader.close();
    }

    /** Ratis checks an append to a candidate, and then waits for the election to end before it adds the entries. */
    @Test
    void aVoterDoesNotStandBetweenTheCheckOfAnAppendAndItsEntries() throws Exception {
        leader.assertAcknowledged(leader.append(0, 3, TERM));
        try (FakeFollower follower = new FakeFollower(leader, 1)) {
            standAtOnce();
            follower.awaitIgnored();
            var late = leader.append(4, 5, TERM);
            await("it has seen the append", () -> late.isDone() || leader.isFollowed() || voter.leads());

            await("it leads", () -> {
                standAtOnce();
                return voter.leads();
            });

            var _ = late.join();
            assertThat(voter.testimony().orElseThrow().getState().getLastTerm()).isGreaterThan(TERM);
        }
    }

    private void standAtOnce() {
        voter.forgetLeader(Duration.ZERO);
        voter.stand(Duration.ZERO);
    }

    /** As a leader it would send them to a voter that lags, and its checkpoint would pass them off as committed. */
    @Test
    void overruledEntriesBeforeACopyDoNotSurviveARestart() throws Exception {
        leader.assertAcknowledged(leader.append(0, 13, TERM - 1));
        leader.feedReplica(8);
        leader.sayWhereTheLogBegins(9);
        await("the copy is its checkpoint", () -> Files.exists(leader.logFile("../../checkpoint")));

        leader.restartVoter();
        leader.assertAcknowledged(leader.append(9, 10, TERM));

        assertThat(leader.logFile("log_0-8")).doesNotExist();
    }

    /** A loss of power could otherwise keep the checkpoint, and bring the overruled entries back behind it. */
    @Test
    void aTruncationIsDurableBeforeTheCopyBecomesTheCheckpoint() throws Exception {
        leader.assertAcknowledged(leader.append(0, 13, TERM - 1));
        leader.feedReplica(8);
        try (Recording syncs = new Recording()) {
            syncs.enable("jdk.FileForce").withoutThreshold();
            syncs.start();
            leader.sayWhereTheLogBegins(9);
            await("the copy is its checkpoint", () -> Files.exists(leader.logFile("../../checkpoint")));
            syncs.dump(root.resolve("syncs.jfr"));
        }

        assertThat(RecordingFile.readAllEvents(root.resolve("syncs.jfr")).stream()
                        .filter(event -> event.getEventType().getName().equals("jdk.FileForce"))
                        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                        .map(event -> Path.of(event.getString("path")))
                        .filter(path -> path.startsWith(root))
                        .map(path -> String.valueOf(path.getFileName())))
                .containsSubsequence("current", "checkpoint.next");
    }

    @Test
    void aDiskWhoseLogIsReplacedByACopyOfALowerTermIsNoOldCopy() throws Exception {
        leader.assertAcknowledged(leader.append(0, 8, TERM));
        leader.feedReplica(8, TERM - 1);
        leader.sayWhereTheLogBegins(9);
        await("the copy is its checkpoint", () -> Files.exists(leader.logFile("../../checkpoint")));

        leader.restartVoter();

        assertThat(leader.logFile("log_0-8")).doesNotExist();
        assertThat(leader.diskCoversMark()).isTrue();
    }

    @Test
    void norIsItOnceRatisHasPurgedThatLog() throws Exception {
        leader.assertAcknowledged(leader.append(0, 8, TERM));
        leader.feedReplica(9, TERM - 1);
        var _ = leader.askToInstallSnapshot(9);
        await(
                "the log is purged",
                () -> Files.notExists(leader.logFile("log_inprogress_0"))
                        && Files.notExists(leader.logFile("log_0-8")));
        leader.voter().close();

        assertThat(leader.diskCoversMark()).isTrue();
    }

    @Test
    void anAppendWhoseTruncationFailsIsNotAcknowledged() throws Exception {
        leader.assertAcknowledged(leader.append(0, 13, TERM - 1));
        Path open = leader.logFile("log_inprogress_0");
        Path aside = Files.move(open, root.resolve("aside"));
        Files.createDirectory(open);

        var replacing = leader.appendAfter(TERM - 1, 3, 20);
        await("it asks to be started again", () -> !voter.isAlive());
        assertThat(leader.lastSynced()).isEqualTo(2);
        voter.close();
        assertThat(replacing.handle((reply, _) -> reply).join()).isNull();
        Files.delete(open);
        Files.move(aside, open);

        leader.restartVoter();
        assertThat(leader.diskCoversMark()).isTrue();
        leader.assertAcknowledged(leader.appendAfter(TERM - 1, 3, 20));
    }
}
