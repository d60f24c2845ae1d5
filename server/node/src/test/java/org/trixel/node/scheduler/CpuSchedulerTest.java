package org.trixel.node.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.node.scheduler.memory.PieceTaskRunner;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;

class CpuSchedulerTest {
    private static final long LARGE = 10_000_000_000L;

    /** Keeps the one core busy with large jobs, and counts their slices while the work runs. */
    private static long largeSlicesDuring(Consumer<CpuScheduler> work) {
        AtomicLong slices = new AtomicLong();
        try (CpuScheduler cpu = new CpuScheduler(1, System::nanoTime, Duration.ofMillis(200));
                TaskGroup jobs = new TaskGroup(Integer.MAX_VALUE)) {
            for (int job = 0; job < 50; job++) {
                JobShare share = new JobShare("user" + job, LARGE);
                jobs.start(() -> {
                    while (true) {
                        cpu.run(share, () -> {
                            InterruptibleWaits.sleep(Duration.ofMillis(2));
                            slices.incrementAndGet();
                        });
                    }
                });
            }
            while (slices.get() < 100) {
                InterruptibleWaits.sleep(Duration.ofMillis(10));
            }
            long before = slices.get();
            work.accept(cpu);
            return slices.get() - before;
        }
    }

    @Test
    void aSmallJobKeepsItsCoreBetweenTiles() {
        JobShare small = new JobShare("user", 1);
        long slices = largeSlicesDuring(cpu -> {
            for (int tile = 0; tile < 40; tile++) {
                var _ = cpu.compute(small, 0, /* isFollowed= */ true, () -> true);
            }
            // The core comes free though no tile has followed.
            cpu.run(new JobShare("other", LARGE), () -> {});
        });
        assertThat(slices).isLessThan(39);
    }

    @Test
    void aJobsSlicesOfLowerRankGoFirst() {
        JobShare share = new JobShare("user", LARGE);
        List<Integer> order = new ArrayList<>();
        try (CpuScheduler cpu = new CpuScheduler(1);
                TaskGroup slices = new TaskGroup(Integer.MAX_VALUE)) {
            cpu.run(share, () -> {
                Stream.of(3, 0, 4, 2, 1)
                        .forEach(rank -> slices.start(() -> cpu.compute(share, rank, () -> order.add(rank))));
                while (cpu.slicesWaiting() < 5) {
                    InterruptibleWaits.sleep(Duration.ofMillis(1));
                }
            });
            slices.awaitAll();
        }
        assertThat(order).containsExactly(0, 1, 2, 3, 4);
    }

    @Test
    void aRefillDoesNotWaitItsTurnForEachPiece() {
        ParentBudget parent = new ParentBudget(1 << 30, () -> 0);
        List<Integer> sent = new ArrayList<>();
        long slices = largeSlicesDuring(cpu -> new PieceTaskRunner(cpu, parent)
                .runEach(5000, item -> item, (result, item) -> {
                    assertThat(result).isEqualTo(item);
                    sent.add(item);
                }));
        assertThat(sent).isEqualTo(IntStream.range(0, 5000).boxed().toList());
        // A turn for each piece would let at least one large slice pass for each.
        assertThat(slices).isLessThan(2500);
    }
}
