package org.trixel.model.work;

import java.util.Arrays;
import java.util.Comparator;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * Memory accounting for one task of a job, as in Trino or Spark. Code that is about to allocate an amount which a job
 * or a dataset controls charges it to the {@link #current} account first, outside its inner loops. The account draws on
 * a budget, and throws if the task cannot have that much. Amounts are estimates. Thread-safe.
 */
public final class MemoryAccount {
    private static final ScopedValue<MemoryAccount> CURRENT = ScopedValue.newInstance();

    /** The account of work that belongs to no job. It has no limit. */
    private static final MemoryAccount UNCOUNTED =
            new MemoryAccount(Long.MAX_VALUE, _ -> Long.MAX_VALUE, new CacheAllowance(new AtomicLong(Long.MAX_VALUE)));

    private final long limit;
    private final LongUnaryOperator budget;
    private final CacheAllowance caches;
    private final long[] bytesByUse = new long[MemoryUse.values().length];
    private long total;
    private long granted;

    /**
     * @param limit the most that the task could have, even with the node to itself
     * @param budget given a total within the limit, grants at least that and says how much, or throws
     */
    public MemoryAccount(long limit, LongUnaryOperator budget, CacheAllowance caches) {
        this.caches = caches;
        this.limit = limit;
        this.budget = budget;
    }

    /** The account of the task that runs on this thread. Other threads do not inherit it. */
    public static MemoryAccount current() {
        return CURRENT.orElse(UNCOUNTED);
    }

    /** The current one. If there is none, a new one that has this limit and draws on no budget. */
    public static MemoryAccount currentOrLimitedTo(long limit) {
        return CURRENT.isBound() ? CURRENT.get() : new MemoryAccount(limit, _ -> limit, UNCOUNTED.caches);
    }

    public CacheAllowance caches() {
        return caches;
    }

    /** Does work on this thread, with this as the current account. */
    public <T> T call(Supplier<T> work) {
        return ScopedValue.where(CURRENT, this).call(work::get);
    }

    public void run(Runnable work) {
        ScopedValue.where(CURRENT, this).run(work);
    }

    /** For memory that is kept until its use is {@link #release released}. */
    public void add(MemoryUse use, long bytes) {
        if (this != UNCOUNTED) {
            synchronized (this) {
                set(use, bytesByUse[use.ordinal()] + bytes);
            }
        }
    }

    /** For memory that is taken again and again, but only once at a time: the largest amount counts. */
    public void raiseTo(MemoryUse use, long bytes) {
        if (this != UNCOUNTED) {
            synchronized (this) {
                set(use, Math.max(bytesByUse[use.ordinal()], bytes));
            }
        }
    }

    /**
     * Sets the charges of these uses to 0. The account keeps its grant from the budget, for the task's next charges.
     */
    public synchronized void release(MemoryUse... uses) {
        for (MemoryUse use : uses) {
            set(use, 0);
        }
    }

    /** All that is charged now. */
    public synchronized long total() {
        return total;
    }

    private void set(MemoryUse use, long bytes) {
        total += bytes - bytesByUse[use.ordinal()];
        bytesByUse[use.ordinal()] = bytes;
        if (total > limit) {
            throw tooLarge();
        }
        if (total > granted) {
            granted = budget.applyAsLong(total);
        }
    }

    private TrixelException tooLarge() {
        MemoryUse largest = Arrays.stream(MemoryUse.values())
                .max(Comparator.comparingLong(use -> bytesByUse[use.ordinal()]))
                .orElseThrow();
        return new TrixelException(
                ErrorCode.LIMIT_EXCEEDED,
                "The job needs more than the %,d MiB of memory that a node can give one task, most of it for %s. %s",
                limit >> 20,
                largest.purpose,
                largest.remedy);
    }
}
