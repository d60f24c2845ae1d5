package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.FakeLeader.TERM;

import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.placement.VoterSeat;

class FastLogBacktrackingTest {
    @TempDir
    Path root;

    @Test
    void aLogThatDiffersIsSentAgainFromItsLastCommitAndAShortOneFromItsEnd() throws Exception {
        try (FakeLeader leader =
                new FakeLeader(root, new VoterSeat("a1", UUID.randomUUID().toString()))) {
            // What an earlier leader left, and never committed.
            leader.append(0, 99, TERM - 1).join();

            assertThat(leader.append(200, 200, TERM).join().getNextIndex()).isEqualTo(100);
            assertThat(leader.append(100, 100, TERM).join().getNextIndex()).isZero();
        }
    }
}
