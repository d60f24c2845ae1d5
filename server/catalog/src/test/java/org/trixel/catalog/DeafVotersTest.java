package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.FakeLeader.TERM;
import static org.trixel.catalog.TestFederation.await;
import static org.trixel.catalog.TestFederation.each;

import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.v1.Command;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;

/** A voter that can send but not hear asks for pre-votes for ever, and never follows them up. */
class DeafVotersTest {
    @TempDir
    Path root;

    private final VoterSeat seat = new VoterSeat("a1", UUID.randomUUID().toString());

    @Test
    void aVoterStandsAlthoughAnotherKeepsAskingForItsPreVote() throws Exception {
        try (FakeLeader leader = new FakeLeader(root, seat)) {
            leader.append(0, 0, TERM).join();
            await("it stands", () -> {
                leader.askForOwnPreVote(0);
                return !leader.isFollowed();
            });
        }
    }

    /** To a leader, voters that it cannot hear are the same as voters that have stopped. */
    @Test
    void aLeaderThatHearsNoMajorityStepsDownAlthoughWritesKeepComing() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3);
                TaskGroup writer = new TaskGroup(1)) {
            nodes.found();
            String name = nodes.leaderKnownTo("a1");
            RatisCatalog leader = nodes.catalog(name);
            Command confirm = Command.newBuilder()
                    .setConfirm(Command.Confirm.getDefaultInstance())
                    .build();
            writer.start(() -> {
                while (true) {
                    InterruptibleWaits.sleep(Duration.ofMillis(300));
                    try {
                        leader.write(confirm, Duration.ofMillis(700));
                    } catch (TrixelException _) {
                        // It has no majority.
                    }
                }
            });

            each(nodes.allBut(name), nodes::stop);

            await("it has stepped down", () -> !leader.leads());
        }
    }

    @Test
    void aPreVoteIsRepeatedOnlyUntilALeaderIsHeard() throws Exception {
        try (FakeLeader leader = new FakeLeader(root, seat)) {
            leader.append(0, 0, TERM).join();
            await("the leader has been silent for long enough", () -> leader.grantsPreVote(0));
            assertThat(leader.grantsPreVote(0)).isTrue();

            leader.append(1, 1, TERM).join();
            assertThat(leader.grantsPreVote(0)).isFalse();
        }
    }
}
