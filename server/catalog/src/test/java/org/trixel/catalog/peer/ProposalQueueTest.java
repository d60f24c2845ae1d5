package org.trixel.catalog.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.trixel.catalog.v1.Proposal;
import org.trixel.catalog.v1.ProposeReply;

class ProposalQueueTest {
    private static final ProposeReply COMMITTED =
            ProposeReply.newBuilder().setIndex(7).build();

    private final Queue<Runnable> threads = new ArrayDeque<>();
    private final List<String> log = new ArrayList<>();
    private CompletableFuture<ProposeReply> commit = new CompletableFuture<>();
    private final ProposalQueue queue =
            new ProposalQueue(this::append, threads::add, ProposalAdmission.MAX_SMALL_UNAPPLIED, () -> Duration.ZERO);

    @Test
    void copiesOfAnUncommittedProposalShareOneEntry() {
        var first = submit("a");
        var whileWaiting = submit("a");
        runThreads();
        first.cancel(false);
        var whileUncommitted = submit("a");
        runThreads();
        commit.complete(COMMITTED);
        assertThat(log).containsExactly("a");
        assertThat(whileWaiting).isCompletedWithValue(COMMITTED);
        assertThat(whileUncommitted).isCompletedWithValue(COMMITTED);
    }

    @Test
    void aProposalIsDroppedOnlyIfAllHaveGivenItUp() {
        submit("given up").cancel(false);
        var _ = submit("wanted");
        submit("wanted").cancel(false);
        runThreads();
        assertThat(log).containsExactly("wanted");
    }

    @Test
    void aProposalThatFailedIsAppendedAgain() {
        var failed = submit("a");
        runThreads();
        commit.completeExceptionally(new IllegalStateException("No longer the leader"));
        commit = CompletableFuture.completedFuture(COMMITTED);
        var again = submit("a");
        runThreads();
        assertThat(failed).isCompletedExceptionally();
        assertThat(again).isCompletedWithValue(COMMITTED);
    }

    @Test
    void aBacklogTakesFewThreadsAndWaitsForNoCommit() {
        for (int number = 0; number < 100; number++) {
            var _ = submit("proposal " + number);
        }
        assertThat(threads).hasSize(ProposalQueue.MAX_APPENDING);
        runThreads();
        assertThat(log).hasSize(100);
    }

    @Test
    void aFullBacklogRefusesProposalsUntilThereIsRoom() {
        for (int number = 0; number < ProposalQueue.MAX_WAITING; number++) {
            assertThat(submit("proposal " + number)).isNotDone();
        }
        assertThat(submit("late")).isCompletedExceptionally();
        runThreads();
        assertThat(submit("late")).isNotDone();
    }

    private CompletableFuture<ProposeReply> submit(String id) {
        return queue.submit(
                Proposal.newBuilder().setId(ByteString.copyFromUtf8(id)).build());
    }

    private CompletableFuture<ProposeReply> append(Proposal proposal) {
        log.add(proposal.getId().toStringUtf8());
        return commit;
    }

    private void runThreads() {
        while (!threads.isEmpty()) {
            threads.remove().run();
        }
    }
}
