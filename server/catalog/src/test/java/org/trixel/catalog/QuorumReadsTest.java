package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.TestFederation.await;
import static org.trixel.catalog.TestFederation.each;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.raft.VoterStart;
import org.trixel.catalog.v1.LogTail;
import org.trixel.catalog.v1.VoterState;
import org.trixel.protocol.v1.JobRecord;

/** Quorum reads over real voters. {@code QuorumModelTest} searches the histories of elections and seats. */
class QuorumReadsTest {
    @TempDir
    Path root;

    @Test
    void aVoterCountsAnEntryBeforeItKnowsItCommittedAndOnlyAmongItsOwnSeats() throws Exception {
        try (FakeLeader leader =
                new FakeLeader(root, new VoterSeat("a1", UUID.randomUUID().toString()))) {
            List<String> seats =
                    leader.voter().seats().stream().map(VoterSeat::id).toList();
            leader.assertAcknowledged(leader.append(0, 1, FakeLeader.TERM, 10));
            leader.assertAcknowledged(leader.append(2, 3, FakeLeader.TERM));

            LogTail tail = leader.voter().tailAmong(seats).orElseThrow();

            assertThat(List.of(tail.getTerm(), tail.getIndex(), tail.getLastIndex()))
                    .containsExactly(FakeLeader.TERM, 1L, 3L);
            assertThat(leader.voter().tailAmong(seats.subList(0, 2))).isEmpty();
        }
    }

    @Test
    void aVoterBelowItsFloorDoesNotAnswer() throws Exception {
        VoterState floor = VoterState.newBuilder()
                .setLastTerm(FakeLeader.TERM)
                .setLastIndex(9)
                .build();
        VoterStart unproven = new VoterStart(VoterStart.FRESH.state(), -1, floor);
        try (FakeLeader leader =
                new FakeLeader(root, new VoterSeat("a1", UUID.randomUUID().toString()), unproven)) {
            leader.assertAcknowledged(leader.append(0, 1, FakeLeader.TERM));

            assertThat(leader.voter()
                            .tailAmong(leader.voter().seats().stream()
                                    .map(VoterSeat::id)
                                    .toList()))
                    .isEmpty();
        }
    }

    @Test
    void everyNodeSeesWhatWasAcknowledgedAndALateRecordKeepsItsSnapshot() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 2, 2, 1)) {
            nodes.found();
            for (int hour = 0; hour < 10; hour++) {
                long version = nodes.ingest("c1", hour);
                each(nodes.names(), name -> assertThat(readThrough(nodes, name)).isEqualTo(version));
            }
            JobRecord job = Samples.job("late").toBuilder().setSnapshot(9).build();

            assertThat(nodes.catalog("b2").confirmLater(job)).isTrue();

            await(
                    "it is recorded",
                    () -> nodes.catalog("a1").view().job(Samples.jobId("late")).equals(Optional.of(job)));
        }
    }

    @Test
    void aMajorityNeedsNoLeaderAndAMinorityReadsNothing() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            nodes.found();
            nodes.ingest("a1", 0);
            each(nodes.names(), name -> readThrough(nodes, name));
            String leader = nodes.leaderKnownTo("a1");
            List<String> others = nodes.allBut(leader);
            try (var _ = refusingVotes(nodes.seat(others.getFirst()));
                    var _ = refusingVotes(nodes.seat(others.getLast()))) {
                nodes.stop(leader);

                assertThat(readThrough(nodes, others.getFirst())).isEqualTo(1);
                assertThat(others).noneMatch(name -> nodes.catalog(name).leads());
            }
            nodes.stop(others.getLast());
            assertThat(nodes.catalog(others.getFirst()).syncByQuorum()).isFalse();
        }
    }

    private static RatisHook refusingVotes(VoterSeat voter) {
        return new RatisHook(RatisHook.ASKED_TO_VOTE, voter, _ -> {
            throw new IllegalStateException("The request is lost on its way");
        });
    }

    /** A read gives up after half a second, as it may on a busy machine. */
    private static long readThrough(TestFederation nodes, String name) throws InterruptedException {
        await(name + " has read by a quorum", nodes.catalog(name)::syncByQuorum);
        return nodes.catalog(name).view().version();
    }
}
