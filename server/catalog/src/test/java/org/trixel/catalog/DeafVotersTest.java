package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.FakeLeader.TERM;
import static org.trixel.catalog.TestFederation.await;

import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.placement.VoterSeat;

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
