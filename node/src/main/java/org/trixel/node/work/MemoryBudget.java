package org.trixel.node.work;

import java.util.concurrent.Semaphore;
import org.trixel.protocol.rpc.Waits;

/** Makes work wait its turn for heap, so that overload means queueing rather than a dead node. */
public final class MemoryBudget {
    private static final int UNIT_BYTES = 1 << 20;

    private final int units;
    private final Semaphore free;

    public MemoryBudget(long bytes) {
        units = (int) Math.max(1, bytes / UNIT_BYTES);
        free = new Semaphore(units, true);
    }

    /** Work that needs under a megabyte never waits; work that needs more than the budget runs alone. */
    public void with(long bytes, Runnable work) {
        int needed = (int) Math.min(units, bytes / UNIT_BYTES);
        if (needed > 0) {
            Waits.acquire(free, needed);
        }
        try {
            work.run();
        } finally {
            free.release(needed);
        }
    }
}
