package org.trixel.node.scheduler.memory;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.YieldPoint;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.protocol.rpc.IdleTimeout;

/**
 * Runs the tasks that make pieces from other pieces (cutting, compacting, copying out) on the {@link CpuScheduler},
 * within one memory budget. A task charges the current {@link MemoryAccount} as it goes, and its result stays charged
 * until it has been sent or stored. Thread-safe.
 *
 * <p>A task is begun again if the budget is full, so it must have no side effects. The code that uses its result may
 * wait for other nodes, but never for their {@code PieceTaskRunner}: that could deadlock.
 */
public final class PieceTaskRunner {
    /** Room for the largest piece twice over, its source's open blocks, and a parcel. */
    private static final long MIN_BUDGET_BYTES = 128 << 20;

    private static final long MAX_SLICE_BYTES = 4 << 20;
    private static final int MAX_SLICE_ITEMS = 256;

    /** Long, since each slice wakes two threads, which takes a starved machine tens of milliseconds. */
    private static final Duration MAX_SLICE_TIME = Duration.ofMillis(250);

    private final CpuScheduler cpu;
    private final MemoryBudget memory;

    public PieceTaskRunner(CpuScheduler cpu, ParentBudget parent) {
        this.cpu = cpu;
        this.memory = MemoryBudget.forMaintenance(
                Math.max(MIN_BUDGET_BYTES, parent.heapBytes() / 8), parent, ParentBudget.Role.WORKER);
    }

    /** Computes on the {@link CpuScheduler}, and uses the result on this thread. */
    public <T> void run(Supplier<T> work, Consumer<T> use) {
        memory.withAccount(
                cpu.maintenance(), 0, account -> use.accept(cpu.compute(cpu.maintenance(), () -> account.call(work))));
    }

    /** Does many small items in order, in shared slices, and hands each result to {@code use} on this thread. */
    public <T> void runEach(int count, IntFunction<T> work, ObjIntConsumer<T> use) {
        AtomicInteger next = new AtomicInteger();
        while (next.get() < count) {
            run(
                    () -> slice(next.get(), count, work),
                    results -> results.forEach(result -> use.accept(result, next.getAndIncrement())));
        }
    }

    /** Does the first item, and those after it that fit. Other work may have the core between two of them. */
    private static <T> List<T> slice(int first, int count, IntFunction<T> work) {
        List<T> results = new ArrayList<>();
        IdleTimeout time = new IdleTimeout(MAX_SLICE_TIME);
        do {
            YieldPoint.offer();
            results.add(work.apply(first + results.size()));
        } while (first + results.size() < count
                && results.size() < MAX_SLICE_ITEMS
                && !time.isOver()
                && MemoryAccount.current().total() < MAX_SLICE_BYTES);
        return results;
    }
}
