package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.TestFederation.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.placement.VoterSeat;

/** A voter that hears its leader's heartbeats, but fails at every append. */
class StuckLogTest {
    @TempDir
    Path root;

    private final AtomicBoolean stuck = new AtomicBoolean(true);

    @Test
    void itRestartsRatisAndKeepsItsSeat() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            nodes.found();
            String leader = nodes.leaderKnownTo("a1");
            String victim = nodes.allBut(leader).getFirst();
            VoterSeat seat = new VoterSeat(victim, nodes.catalog(victim).disk());
            try (RatisHook _ = failAppends(seat);
                    RatisHook _ = new RatisHook(RatisHook.STARTED, seat, _ -> stuck.set(false))) {
                nodes.ingest(leader, 0);
                await("Ratis has started again", () -> !stuck.get());

                nodes.stop(nodes.allBut(leader, victim).getFirst());
                assertThat(nodes.ingest(victim, 1)).isEqualTo(2);
                assertThat(nodes.catalog(victim).disk()).isEqualTo(seat.disk());
            }
        }
    }

    /** Nobody writes while the news comes and goes, and d1 has no seat. */
    @Test
    void everyNodeKnowsOfItUntilItHasCaughtUp() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1, 1, 1, 1)) {
            nodes.found();
            nodes.awaitSeated("a1");
            String leader = nodes.leaderKnownTo("a1");
            String victim = nodes.allBut(leader).getFirst();
            try (RatisHook _ =
                    failAppends(new VoterSeat(victim, nodes.catalog(victim).disk()))) {
                nodes.ingest(leader, 0);
                for (String name : nodes.names()) {
                    await(name + " knows of the lag", () -> !nodes.catalog(name).votersHealthy());
                }
            }
            for (String name : nodes.names()) {
                await(name + " knows that the lag is over", nodes.catalog(name)::votersHealthy);
            }
        }
    }

    /** As when it has lost its seat. The catalog is never idle, so there are always more entries to fetch. */
    @Test
    void itsNodeStillWritesOnceItHearsNoLeader() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            nodes.found();
            String leader = nodes.leaderKnownTo("a1");
            String victim = nodes.allBut(leader).getFirst();
            nodes.awaitSeated(victim);
            assertWritesOnceLeaderIsLost(nodes, leader, victim, victim);
        }
    }

    /** The spare follows the only voter at its site, and is not given that one's seat. */
    @Test
    void aNodeThatFollowsItStillWritesOnceItHearsNoLeader() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1, 1, 1).replacingVotersAfter(Duration.ofHours(1))) {
            nodes.found();
            String leader = nodes.leaderKnownTo("a1");
            String victim = nodes.allBut(leader).getFirst();
            nodes.awaitSeated(victim);
            String spare = victim.charAt(0) + "2";
            nodes.join(spare);
            assertWritesOnceLeaderIsLost(nodes, leader, victim, spare);
        }
    }

    private void assertWritesOnceLeaderIsLost(TestFederation nodes, String leader, String victim, String writer)
            throws InterruptedException {
        AtomicBoolean isDone = new AtomicBoolean();
        CompletableFuture<Void> load;
        try (RatisHook _ = failAppends(nodes.seat(victim))) {
            long version = nodes.ingest(leader, 0);
            load = CompletableFuture.runAsync(
                    () -> {
                        while (!isDone.get()) {
                            nodes.catalog(leader).sync(TestFederation.TIMEOUT);
                        }
                    },
                    Thread::startVirtualThread);
            await(
                    "it fetches what Raft does not bring",
                    () -> nodes.catalog(victim).view().version() >= version);
        }
        try (RatisHook _ = new RatisHook(RatisHook.APPENDING, nodes.seat(victim), _ -> {
            throw new IllegalStateException("It hears nothing");
        })) {
            await("it knows no leader", () -> nodes.catalog(victim).leader().isEmpty());
            assertThat(nodes.ingest(writer, 1)).isEqualTo(2);
        } finally {
            isDone.set(true);
        }
        load.join();
    }

    private RatisHook failAppends(VoterSeat seat) {
        return new RatisHook(RatisHook.APPENDING, seat, arguments -> {
            if (stuck.get() && ((AppendEntriesRequestProto) arguments[1]).getEntriesCount() > 0) {
                throw new IllegalStateException("The log is stuck");
            }
        });
    }
}
