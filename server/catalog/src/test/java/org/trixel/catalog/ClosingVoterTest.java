package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.FakeLeader.TERM;
import static org.trixel.catalog.TestFederation.TIMEOUT;
import static org.trixel.catalog.TestFederation.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.raftlog.segmented.DiskStall;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.placement.VoterSeat;

class ClosingVoterTest {
    /** For Ratis to get as far as waiting for the log's lock. */
    private static final Duration HEAD_START = Duration.ofSeconds(2);

    private static final int QUEUE_LIMIT = RaftServerConfigKeys.Log.QUEUE_ELEMENT_LIMIT_DEFAULT;

    @TempDir
    Path root;

    /**
     * The append holds the log's lock while it waits for room in the queue. Only after that does it fill so many
     * segments that the cache must be trimmed, which also needs the lock.
     */
    @Test
    void aVoterClosesInTheMiddleOfALongAppend() throws Exception {
        VoterSeat seat = new VoterSeat("a1", UUID.randomUUID().toString());
        CompletableFuture<Object> writes = new CompletableFuture<>();
        try (RatisHook _ = new RatisHook(RatisHook.WRITER_STARTING, seat, arguments -> writes.complete(arguments[0]))) {
            FakeLeader leader = new FakeLeader(root, seat);
            Thread closing;
            try (DiskStall stall = new DiskStall(writes.join())) {
                var _ = leader.append(0, 2L * QUEUE_LIMIT, TERM, 2000);
                await("the queue is full", () -> stall.tasksWaiting() == QUEUE_LIMIT);
                closing = Thread.ofPlatform().daemon().start(leader::close);
                Thread.sleep(HEAD_START);
            }
            assertThat(closing.join(TIMEOUT)).as("it has closed").isTrue();
        }
    }
}
