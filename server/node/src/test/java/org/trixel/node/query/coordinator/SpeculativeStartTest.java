package org.trixel.node.query.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.v1.JobRecord;
import org.trixel.protocol.v1.ResultFrame;

class SpeculativeStartTest {
    private static final JobRecord GUESS = JobRecord.newBuilder()
            .setId("job")
            .setSnapshot(7)
            .addDatasets("rain")
            .build();
    private static final Duration FOR_EVER = Duration.ofDays(1);

    private final List<ResultFrame> sent = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Thread> worker = new CompletableFuture<>();

    private void sendTwoFrames(Consumer<ResultFrame> out) {
        worker.complete(Thread.currentThread());
        out.accept(ResultFrame.getDefaultInstance());
        out.accept(ResultFrame.getDefaultInstance());
    }

    private void awaitWorker(Thread.State state) {
        while (worker.join().getState() != state && worker.join().isAlive()) {
            Thread.onSpinWait();
        }
    }

    @Test
    void framesWaitForTheConfirmation() {
        try (SpeculativeStart early = new SpeculativeStart(sent::add, FOR_EVER)) {
            early.begin(GUESS, this::sendTwoFrames);
            awaitWorker(Thread.State.TIMED_WAITING);
            assertThat(sent).isEmpty();
            assertThat(early.finish(GUESS, _ -> false)).isTrue();
            assertThat(sent).hasSize(2);
        }
    }

    @Test
    void aCommitInBetweenOrAnotherDatasetVoidsTheWork() {
        for (JobRecord.Builder confirmed :
                List.of(GUESS.toBuilder().setSnapshot(8), GUESS.toBuilder().setDatasets(0, "rain anew"))) {
            try (SpeculativeStart early = new SpeculativeStart(sent::add, FOR_EVER)) {
                early.begin(GUESS, this::sendTwoFrames);
                assertThat(early.finish(confirmed.build(), _ -> confirmed.getSnapshot() == 7))
                        .isFalse();
            }
        }
        assertThat(sent).isEmpty();
    }

    @Test
    void aCommitOfOtherCellsKeepsTheWork() {
        try (SpeculativeStart early = new SpeculativeStart(sent::add, FOR_EVER)) {
            early.begin(GUESS, this::sendTwoFrames);
            assertThat(early.finish(GUESS.toBuilder().setSnapshot(8).build(), guessed -> guessed == 7))
                    .isTrue();
        }
        assertThat(sent).hasSize(2);
    }

    @Test
    void theClientResumesIfTheGuessedVersionExpiresUnderKeptWork() {
        try (SpeculativeStart early = new SpeculativeStart(sent::add, FOR_EVER)) {
            early.begin(GUESS, out -> {
                sendTwoFrames(out);
                throw new TrixelException(ErrorCode.EXPIRED_SNAPSHOT, "Version 7 has expired.");
            });
            assertThatThrownBy(
                            () -> early.finish(GUESS.toBuilder().setSnapshot(8).build(), _ -> true))
                    .isInstanceOfSatisfying(
                            TrixelException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.OVERLOADED));
        }
    }

    @Test
    void workThatWaitedTooLongLetsGoAndDoesNotStand() {
        try (SpeculativeStart early = new SpeculativeStart(sent::add, Duration.ZERO)) {
            early.begin(GUESS, this::sendTwoFrames);
            awaitWorker(Thread.State.TERMINATED);
            assertThat(early.finish(GUESS, _ -> false)).isFalse();
        }
        assertThat(sent).isEmpty();
    }

    @Test
    void aFailureCountsOnlyAfterTheConfirmation() {
        TrixelException failure = new TrixelException(ErrorCode.DATA_UNAVAILABLE, "No node has it.");
        try (SpeculativeStart early = new SpeculativeStart(sent::add, FOR_EVER)) {
            early.begin(GUESS, _ -> {
                worker.complete(Thread.currentThread());
                throw failure;
            });
            awaitWorker(Thread.State.TERMINATED);
            assertThat(early.finish(GUESS, _ -> false)).isFalse();
        }
        try (SpeculativeStart early = new SpeculativeStart(sent::add, FOR_EVER)) {
            early.begin(GUESS, out -> {
                sendTwoFrames(out);
                throw failure;
            });
            assertThatThrownBy(() -> early.finish(GUESS, _ -> false)).isSameAs(failure);
        }
    }
}
