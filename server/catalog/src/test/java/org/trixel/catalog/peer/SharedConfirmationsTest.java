package org.trixel.catalog.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trixel.catalog.Samples;
import org.trixel.catalog.state.limits.CostClasses;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Proposal;
import org.trixel.catalog.v1.ProposeReply;

class SharedConfirmationsTest {
    private final Queue<Runnable> threads = new ArrayDeque<>();
    private final List<Proposal> log = new ArrayList<>();
    private final Queue<CompletableFuture<ProposeReply>> commits = new ArrayDeque<>();
    private final ProposalQueue queue = ProposalQueue.forConfirmations(this::append, threads::add);

    /** The entry may have its place in the log before an ingest that was acknowledged since. */
    @Test
    void anEntryThatIsUnderWayConfirmsNobodyWhoCameLater() {
        Proposal first = confirmation("first");
        var firstReply = queue.submit(first);
        runThreads();
        List<Proposal> later = List.of(confirmation("second"), confirmation("third"));
        var laterReplies = later.stream().map(queue::submit).toList();
        queue.submit(confirmation("given up")).cancel(false);
        runThreads();
        assertThat(log).containsExactly(first);

        endAppend();
        assertThat(firstReply).isDone();
        assertThat(laterReplies).noneMatch(CompletableFuture::isDone);
        assertThat(log.getLast().getMergedIdsList())
                .isEqualTo(later.stream().map(Proposal::getId).toList());
        endAppend();
        assertThat(laterReplies).allMatch(CompletableFuture::isDone);
    }

    @Test
    void aBacklogIsCutIntoEntriesOfBoundedSize() {
        IntStream.range(0, 300).forEach(job -> {
            var _ = queue.submit(confirmation("job " + job));
        });
        runThreads();
        endAppend();
        endAppend();

        assertThat(log).extracting(Proposal::getMergedIdsCount).containsExactly(128, 128, 44);
    }

    @Test
    void onlyPlainConfirmationsAreShared() {
        assertThat(SharedConfirmations.canShare(confirmation("job"))).isTrue();
        assertThat(List.of(
                        CostClasses.nextTry(confirmation("dear")),
                        propose(Command.newBuilder().setDelete(Samples.deleteHours(0, 1))),
                        propose(Command.newBuilder()
                                .setConfirm(Command.Confirm.newBuilder().addRenewed("job")))))
                .noneMatch(SharedConfirmations::canShare);
    }

    @Test
    void onlyAnEntryWithCompanyDelaysTheNext() {
        assertThat(SharedConfirmations.restAfter(Duration.ofMillis(45), false)).isZero();
        assertThat(SharedConfirmations.restAfter(Duration.ofMillis(45), true)).hasMillis(105);
        assertThat(SharedConfirmations.restAfter(Duration.ofMillis(2), true)).hasMillis(10);
        assertThat(SharedConfirmations.restAfter(Duration.ofMillis(180), true)).isZero();
    }

    private static Proposal confirmation(String label) {
        Command.Builder command = Command.newBuilder();
        command.getConfirmBuilder().addJobsBuilder().setRecord(Samples.job(label));
        return propose(command);
    }

    private static Proposal propose(Command.Builder command) {
        return CostClasses.firstTry(command.build());
    }

    private CompletableFuture<ProposeReply> append(Proposal proposal) {
        log.add(proposal);
        CompletableFuture<ProposeReply> commit = new CompletableFuture<>();
        commits.add(commit);
        return commit;
    }

    /** Without an index, so that no rest follows. */
    private void endAppend() {
        commits.remove().complete(ProposeReply.getDefaultInstance());
        runThreads();
    }

    private void runThreads() {
        while (!threads.isEmpty()) {
            threads.remove().run();
        }
    }
}
