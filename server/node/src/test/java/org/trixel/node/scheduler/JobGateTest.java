package org.trixel.node.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.LocalHealth;

@Timeout(60)
class JobGateTest {
    private record Running(String user, JobGate.Pass pass) {}

    private final Threads threads = new Threads();
    private final Queue<Running> running = new ConcurrentLinkedQueue<>();
    private final List<TrixelException> refusals = new CopyOnWriteArrayList<>();
    private volatile Duration now = Duration.ZERO;
    private final JobGate gate = new JobGate(1, new LocalHealth(), () -> now);
    private int inHand;
    private int jobsMade;

    @AfterEach
    void stop() {
        threads.close();
    }

    /** Returns whether the job was let in or waits. */
    private boolean offer(String user) {
        jobsMade++;
        return offer(user, Duration.ZERO);
    }

    private boolean offer(String user, Duration age) {
        int refusedBefore = refusals.size();
        inHand++;
        threads.start(
                () -> {
                    try {
                        running.add(new Running(user, gate.enter(user, age)));
                    } catch (TrixelException e) {
                        refusals.add(e);
                    }
                },
                this::hasSettled);
        return refusals.size() == refusedBefore;
    }

    private boolean hasSettled() {
        return running.size() + gate.waiting() + refusals.size() == inHand;
    }

    private void finishAllAfter(Duration time) {
        now = now.plus(time);
        for (int left = running.size(); left > 0; left--) {
            inHand--;
            running.remove().pass().close();
            Threads.until(this::hasSettled);
        }
    }

    @Test
    void aBurstOfQuickJobsIsTakenWholeAndRunsEverWider() {
        for (int job = 0; job < 120; job++) {
            assertThat(offer("ann")).isTrue();
        }
        assertThat(running).hasSize(8);
        finishAllAfter(Duration.ofMillis(100));
        finishAllAfter(Duration.ofMillis(100));
        assertThat(running).hasSize(32);
    }

    @Test
    void slowJobsNarrowTheGateAndThoseThatWouldWaitLongAreRefusedWithATime() {
        for (int user = 0; user < 16; user++) {
            offer("user" + user);
        }
        finishAllAfter(Duration.ofSeconds(4));
        assertThat(running).hasSize(4);
        for (int user = 16; user < 100; user++) {
            offer("user" + user);
        }

        assertThat(gate.waiting()).isEqualTo(8);
        assertThat(refusals).hasSize(80).allSatisfy(refusal -> {
            assertThat(refusal.code()).isEqualTo(ErrorCode.OVERLOADED);
            assertThat(refusal.retryAfter()).contains(Duration.ofSeconds(5));
            assertThat(refusal).hasMessageContaining("Try again in 5 s");
        });
    }

    @Test
    void aScriptIsRefusedWhileAnotherUserGoesFirst() {
        for (int job = 0; job < 8; job++) {
            offer("script");
        }
        now = Duration.ofSeconds(2);
        while (offer("script")) {
            assertThat(gate.waiting()).isLessThanOrEqualTo(32);
        }
        assertThat(offer("ann")).isTrue();
        finishAllAfter(Duration.ZERO);
        assertThat(running.element().user()).isEqualTo("ann");
    }

    private void fillWithNewJobs() {
        for (int job = 0; job < 16; job++) {
            offer("user" + jobsMade);
        }
    }

    @Test
    void aRefusedJobThatKeepsComingBackGetsThePlaceThatNewOnesWouldTake() {
        fillWithNewJobs();
        now = Duration.ofSeconds(4);
        Duration firstTry = now;
        for (int round = 0; round < 3; round++) {
            assertThat(offer("ann", now.minus(firstTry))).isFalse();
            finishAllAfter(round == 0 ? Duration.ZERO : Duration.ofSeconds(4));
            fillWithNewJobs();
        }
        now = now.plusSeconds(2);

        assertThat(offer("ann")).isFalse();
        assertThat(offer("ann", now.minus(firstTry))).isTrue();
    }

    @Test
    void aJobThatHasAgedAtOtherNodesIsLetInAtItsFirstTryHereAndAgainIfThatTryFails() {
        fillWithNewJobs();
        now = Duration.ofSeconds(4);

        assertThat(offer("ann")).isFalse();
        assertThat(offer("ann", Duration.ofSeconds(50))).isTrue();
        assertThat(offer("ann", Duration.ofSeconds(55))).isTrue();
    }

    @Test
    void agedJobsLengthenTheLineOnlySoFarAndNoUserHasMoreOfIt() {
        fillWithNewJobs();
        finishAllAfter(Duration.ofSeconds(4));
        fillWithNewJobs();
        Duration firstTry = now;
        Runnable script = () -> IntStream.range(0, 40).forEach(_ -> offer("script", now.minus(firstTry)));
        Runnable crowd = () -> IntStream.range(0, 100).forEach(user -> offer("crowd" + user, now.minus(firstTry)));
        script.run();
        crowd.run();
        for (int round = 0; round < 3; round++) {
            finishAllAfter(Duration.ofSeconds(4));
            fillWithNewJobs();
        }
        assertThat(gate.waiting()).isEqualTo(8);

        script.run();
        assertThat(gate.waiting()).isEqualTo(8 + 32);
        crowd.run();
        // Only the first of the script's jobs is ahead of another user's.
        assertThat(gate.waiting()).isEqualTo(64 + 31);
    }

    @Test
    void jobsThatNeverEndDoNotKeepTheGateShut() {
        for (int job = 0; job < 8; job++) {
            offer("frozen");
        }
        offer("ann");
        now = Duration.ofSeconds(5);
        Threads.until(() -> running.size() == 9);
        assertThat(refusals).isEmpty();
    }

    @Test
    void aJobThatIsCancelledAsItWaitsLeavesTheLine() {
        for (int job = 0; job < 8; job++) {
            offer("ann");
        }
        Threads.cancel(threads.start(() -> gate.enter("bob", Duration.ZERO), () -> gate.waiting() == 1));
        assertThat(gate.waiting()).isZero();
    }
}
