package org.trixel.catalog.peer;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.state.CatalogReplica;
import org.trixel.catalog.v1.Bootstrap;
import org.trixel.catalog.v1.Description;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tiling;
import org.trixel.testing.KnownBug;

class RemovalReportsTest {
    private static final Member SELF = new Member("self", "a", "host", 1, 2);
    private static final Member PEER = new Member("peer", "a", "host", 3, 4);
    private static final Member LATE = new Member("late", "a", "host", 5, 6);
    private static final Member GONE = new Member("gone", "a", "host", 7, 8);
    private static final Member OTHER = new Member("other", "a", "host", 9, 10);

    private CatalogReplica replica;
    private RemovalReports reports;

    @BeforeEach
    void open(@TempDir Path folder) {
        Federation known = new Federation(List.of(SELF, PEER, LATE, OTHER), Tiling.DEFAULT).without(GONE);
        replica = new CatalogReplica(folder, known, 100, () -> {});
        NodeIdentity identity = new NodeIdentity(folder, SELF);
        identity.join(Hearsay.firstHand(Bootstrap.newBuilder().setId("ours").build()));
        reports = new RemovalReports(identity, replica);
    }

    @AfterEach
    void close() {
        replica.close();
    }

    @Test
    void onePeersWordIsEnough() throws InterruptedException {
        assertThat(reports.doubt("peer")).isTrue();

        reports.hearAll(Map.of(PEER, answer("ours", "gone", "late"), LATE, answer("ours")));

        assertThat(reports.doubt("late")).isTrue();
        assertThat(reports.doubt("peer")).isFalse();
        assertThat(reports.areAheadOfReplica()).isTrue();
    }

    /** Here it is "late" that has left. This node cannot tell which of the two lies. */
    @Test
    void aRemovedNodeThatAccusesItsAccuserShouldNotKeepThisNodeFromIt() throws InterruptedException {
        reports.hearAll(Map.of(PEER, answer("ours", "gone", "late"), LATE, answer("ours", "gone", "peer")));

        assertThat(reports.doubt("late")).isTrue();
        KnownBug.breaks("B30", "it catches up from the member", !reports.doubt("peer"));
    }

    /** Here "late" is the member. The answers are the same if it alone has left, so counting them could mislead. */
    @Test
    void twoRemovedNodesDoNotOutvoteAMember() throws InterruptedException {
        reports.hearAll(Map.of(
                PEER, answer("ours", "late"), OTHER, answer("ours", "late"), LATE, answer("ours", "peer", "other")));

        assertThat(reports.doubt("peer")).isTrue();
        assertThat(reports.doubt("other")).isTrue();
    }

    @Test
    void knownRemovalsAndTheWordOfOutsidersHoldNothingUp() throws InterruptedException {
        reports.hearAll(
                Map.of(PEER, answer("ours", "gone"), GONE, answer("ours", "peer"), LATE, answer("theirs", "peer")));

        assertThat(reports.doubt("peer")).isFalse();
        assertThat(reports.areAheadOfReplica()).isFalse();
    }

    @Test
    void aSingleAnswerIsUsedOnlyOnceASlowPeerHasHadSomeTries() throws InterruptedException {
        Map<Member, CompletableFuture<Description>> calls =
                Map.of(LATE, answer("ours"), PEER, failedFuture(Status.DEADLINE_EXCEEDED.asException()));
        for (int round = 0; round < 5; round++) {
            assertThat(reports.hearAll(calls)).isFalse();
        }
        assertThat(reports.hearAll(calls)).isTrue();
    }

    @Test
    void aPeerThatIsDownIsNotWaitedFor() throws InterruptedException {
        assertThat(reports.hearAll(Map.of(LATE, answer("ours"), PEER, failedFuture(Status.UNAVAILABLE.asException()))))
                .isTrue();
    }

    private static CompletableFuture<Description> answer(String origin, String... formerMembers) {
        return completedFuture(Description.newBuilder()
                .setOrigin(origin)
                .addAllFormerMembers(List.of(formerMembers))
                .build());
    }
}
