package org.trixel.node.scheduler;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.trixel.model.work.CacheAllowance;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.YieldPoint;
import org.trixel.protocol.rpc.Stopwatch;

/**
 * An optimistic fast path around the {@link CpuScheduler}, for work that nearly always takes less time than it would
 * wait for a core, but that a stored dataset can make long. The work is first tried on the calling thread. It is
 * abandoned there, and begun again on the scheduler, if it proves long, since a virtual thread is never preempted; or
 * if it proves large, since no memory budget covers it there.
 */
public final class InlineAttempt {
    private static final Duration MAX_INLINE_TIME = Duration.ofMillis(20);
    private static final long MAX_INLINE_BYTES = 4 << 20;

    private InlineAttempt() {}

    /**
     * @param work must offer a {@link YieldPoint} as it goes, and leave nothing half done if that throws
     * @param scheduled does the same work in its turn
     */
    public static <T> T orElse(Supplier<T> work, Supplier<T> scheduled) {
        Stopwatch taken = new Stopwatch();
        MemoryAccount account =
                new MemoryAccount(Long.MAX_VALUE, InlineAttempt::grant, new CacheAllowance(new AtomicLong()));
        try {
            return YieldPoint.alsoDuring(() -> account.call(work), () -> {
                if (taken.elapsed().compareTo(MAX_INLINE_TIME) > 0) {
                    throw new Abandoned();
                }
            });
        } catch (Abandoned _) {
            return scheduled.get();
        }
    }

    private static long grant(long bytes) {
        if (bytes > MAX_INLINE_BYTES) {
            throw new Abandoned();
        }
        return MAX_INLINE_BYTES;
    }

    private static final class Abandoned extends RuntimeException {}
}
