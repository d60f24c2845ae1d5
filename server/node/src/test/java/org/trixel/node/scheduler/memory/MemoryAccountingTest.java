package org.trixel.node.scheduler.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.node.scheduler.Threads.LARGE;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.work.MemoryUse;
import org.trixel.node.scheduler.JobShare;
import org.trixel.node.scheduler.Threads;

class MemoryAccountingTest {
    private static final long MIB = 1 << 20;

    private final Threads threads = new Threads();
    private final MemoryBudget memory =
            new MemoryBudget(100 * MIB, ParentBudget.ofThisHeap(() -> 0), ParentBudget.Role.WORKER);
    private final JobShare share = new JobShare("ann", LARGE);

    @AfterEach
    void stop() {
        threads.close();
    }

    @Test
    void aTaskThatCannotFitAloneFailsWithTheRemedyForItsLargestUseAndFreesAll() {
        assertThatThrownBy(() -> memory.withAccount(share, MIB, account -> {
                    account.add(MemoryUse.OVERLAPS, 90 * MIB);
                    account.add(MemoryUse.GROUPS, 11 * MIB);
                }))
                .isInstanceOfSatisfying(
                        TrixelException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.LIMIT_EXCEEDED))
                .hasMessageContaining("Split the regions file");
        memory.with(share, 100 * MIB, () -> {});
    }

    @Test
    void whatWasReleasedOrOnlyRaisedToDoesNotAddUp() {
        memory.withAccount(share, 0, account -> {
            for (int tile = 0; tile < 10; tile++) {
                account.raiseTo(MemoryUse.LAYERS, 40 * MIB);
                account.add(MemoryUse.PATCHES, 40 * MIB);
                account.release(MemoryUse.PATCHES);
            }
        });
    }

    @Test
    void twoTasksThatEachOutgrowHalfTheBudgetTakeTurnsInsteadOfWaitingForEachOther() {
        CountDownLatch bothHoldSome = new CountDownLatch(2);
        AtomicInteger attempts = new AtomicInteger();
        AtomicInteger finished = new AtomicInteger();
        Runnable task = () -> memory.withAccount(share, 40 * MIB, account -> {
            attempts.incrementAndGet();
            bothHoldSome.countDown();
            Threads.await(bothHoldSome);
            account.add(MemoryUse.GROUPS, 80 * MIB);
            finished.incrementAndGet();
        });
        threads.start(task, () -> true);
        threads.start(task, () -> true);
        threads.awaitAll();
        assertThat(finished).hasValue(2);
        assertThat(attempts).hasValueBetween(3, 4);
    }

    /**
     * As when a node gathers a halo supplement from itself: the cutter hands over each part, and the gatherer charges
     * it.
     */
    @Test
    void aTaskWithoutRoomIsBegunAgainItselfAndNotTheTaskThatAnswersIt() {
        AtomicLong catalogBytes = new AtomicLong(1 << 30);
        ParentBudget parent = new ParentBudget(1 << 30, catalogBytes::get);
        MemoryBudget gatherers = MemoryBudget.forMaintenance(100 * MIB, parent, ParentBudget.Role.HOLDER);
        AtomicInteger gatherings = new AtomicInteger();
        AtomicInteger cuts = new AtomicInteger();

        gatherers.withAccount(share, 0, gathered -> {
            int attempt = gatherings.incrementAndGet();
            memory.withAccount(share, 0, _ -> {
                assertThat(cuts.incrementAndGet()).isEqualTo(attempt);
                try {
                    gathered.add(MemoryUse.HALOS, 40 * MIB);
                } finally {
                    catalogBytes.set(0);
                }
            });
        });

        assertThat(gatherings).hasValue(2);
    }

    @Test
    void aPoolCountsAnObjectOnceAndNeverShutsOutSmallOnes() {
        MemoryPool pool = new MemoryPool(10 * MIB, ParentBudget.ofThisHeap(() -> 0));
        Object plan = new Object();
        MemoryPool.Hold first = pool.tryHold(plan, 10 * MIB).orElseThrow();
        MemoryPool.Hold second = pool.tryHold(plan, 10 * MIB).orElseThrow();
        first.close();
        assertThat(pool.tryHold(new Object(), MIB)).isEmpty();
        assertThat(pool.tryHold(new Object(), 1000)).isPresent();
        second.close();
        assertThat(pool.tryHold(new Object(), MIB)).isPresent();
    }
}
