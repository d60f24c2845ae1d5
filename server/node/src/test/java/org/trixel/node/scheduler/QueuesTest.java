package org.trixel.node.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.node.scheduler.Threads.LARGE;
import static org.trixel.node.scheduler.Threads.SMALL;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.node.scheduler.memory.MemoryBudget;
import org.trixel.node.scheduler.memory.ParentBudget;

@Timeout(120)
class QueuesTest {
    private static final Duration FOR_EVER = Duration.ofDays(1);
    private static final long MIB = 1 << 20;

    private final Threads threads = new Threads();
    private final List<String> begun = new CopyOnWriteArrayList<>();
    private final MemoryBudget memory =
            new MemoryBudget(100 * MIB, ParentBudget.ofThisHeap(() -> 0), ParentBudget.Role.WORKER);
    private JobQueue jobs = new JobQueue(1, Duration.ofDays(1));

    @AfterEach
    void stop() {
        threads.close();
    }

    private Runnable endless(String user) {
        return () -> {
            begun.add(user);
            Threads.untilCancelled();
        };
    }

    private int arrived() {
        return begun.size() + memory.waiting() + jobs.waiting();
    }

    private Thread take(String user, long cells, long mebibytes) {
        int before = arrived();
        return threads.start(
                () -> memory.with(new JobShare(user, cells), mebibytes * MIB, endless(user)), () -> arrived() > before);
    }

    private List<Thread> submit(String user, long cells, int count) {
        int before = arrived();
        List<Thread> callers = new ArrayList<>();
        for (int job = 0; job < count; job++) {
            callers.add(threads.start(() -> jobs.run(new JobShare(user, cells), FOR_EVER, endless(user)), () -> true));
        }
        Threads.until(() -> arrived() == before + count);
        return callers;
    }

    @Test
    void smallJobsPassLargeOnesThatWaitForMemoryButAreBoundedToo() {
        take("holds", LARGE, 100);
        take("waits", LARGE, 10);
        take("passes", SMALL, 20);
        take("one too many", SMALL, 20);
        assertThat(begun).containsExactly("holds", "passes");
    }

    @Test
    void aLargeRequestForMemoryIsNotPassedForEverAndItsCancellationFreesTheLine() {
        take("ann", LARGE, 50);
        Thread whole = take("bob", LARGE, 1000);
        take("eve", LARGE, 10);
        assertThat(begun).containsExactly("ann");
        Threads.cancel(whole);
        Threads.until(() -> begun.contains("eve"));
    }

    @Test
    void aUserWithManyWaitingTakesTurnsWithThoseWhoCameLater() {
        Thread first = take("ann", LARGE, 100);
        take("ann", LARGE, 100);
        take("bob", LARGE, 100);
        Threads.cancel(first);
        Threads.until(() -> begun.size() == 2);
        assertThat(begun).containsExactly("ann", "bob");
    }

    @Test
    void cancellingFreesMemoryForTheUserWhoHasLeast() {
        Thread first = take("ann", LARGE, 50);
        take("ann", LARGE, 50);
        take("ann", LARGE, 50);
        take("bob", LARGE, 50);
        Threads.cancel(first);
        Threads.until(() -> begun.size() == 3);
        assertThat(begun).containsExactly("ann", "ann", "bob");
    }

    @Test
    void fewLargeJobsRunAtOnceAndNeitherSmallOnesNorOtherUsersWaitBehindTheRest() {
        List<Thread> running = submit("ann", LARGE, 8);
        submit("ann", LARGE, 20);
        submit("bob", LARGE, 1);
        submit("eve", SMALL, 1);
        assertThat(begun).hasSize(9).endsWith("eve");
        Threads.cancel(running.getFirst());
        Threads.until(() -> begun.size() == 10);
        assertThat(begun).endsWith("bob");
    }

    @Test
    void aFullQueueRefusesClearlyAndOneUserCannotFillIt() {
        submit("ann", LARGE, 8 + JobQueue.MAX_WAITING_A_USER);
        assertRefused("ann");
        for (int user = 1; user < JobQueue.MAX_WAITING / JobQueue.MAX_WAITING_A_USER; user++) {
            submit("user" + user, LARGE, JobQueue.MAX_WAITING_A_USER);
        }
        assertRefused("bob");
        submit("bob", SMALL, 1);
        assertThat(begun).endsWith("bob");
    }

    @Test
    void aJobGivesUpWhenItsLineStandsStillForItsTimeout() {
        submit("ann", LARGE, 8);
        assertThatThrownBy(() -> jobs.run(new JobShare("bob", LARGE), Duration.ofMillis(20), () -> begun.add("bob")))
                .hasMessageContaining("too busy");
        assertThat(jobs.waiting()).isZero();
        assertThat(begun).doesNotContain("bob");
    }

    @Test
    void onlyAFullLineTurnsAJobAwayBeforehand() {
        submit("ann", LARGE, 8 + JobQueue.MAX_WAITING_A_USER);
        assertThatThrownBy(() -> jobs.checkRoom("ann", () -> new JobShare("ann", LARGE)))
                .hasMessageContaining("too busy");
        jobs.checkRoom("ann", () -> new JobShare("ann", SMALL));
        jobs.checkRoom("bob", () -> new JobShare("bob", LARGE));
    }

    private void assertRefused(String user) {
        assertThatThrownBy(() -> jobs.run(new JobShare(user, LARGE), FOR_EVER, () -> {}))
                .isInstanceOfSatisfying(
                        TrixelException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.OVERLOADED))
                .hasMessageContaining("Try again later");
    }

    @Test
    void jobsThatNeverEndDoNotHoldUpTheQueueForEver() {
        jobs = new JobQueue(1, Duration.ofMillis(20));
        submit("frozen", LARGE, 8);
        jobs.run(new JobShare("bob", LARGE), FOR_EVER, () -> begun.add("bob"));
        assertThat(begun).endsWith("bob");
    }
}
