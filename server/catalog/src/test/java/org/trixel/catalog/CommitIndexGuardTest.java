package org.trixel.catalog;

import static org.trixel.catalog.FakeLeader.TERM;

import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.placement.VoterSeat;

class CommitIndexGuardTest {
    @TempDir
    Path root;

    @Test
    void aDeposedLeadersFirstEntryIsReplacedThoughAHeartbeatCameFirst() throws Exception {
        try (FakeLeader leader =
                new FakeLeader(root, new VoterSeat("a1", UUID.randomUUID().toString()))) {
            leader.append(0, 0, TERM - 1).join();

            leader.heartbeatFromTheStart(10).join();

            leader.assertAcknowledged(leader.append(0, 10, TERM));
        }
    }
}
