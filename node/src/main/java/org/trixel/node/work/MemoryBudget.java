package org.trixel.node.work;

/** Makes work wait its turn for heap, so that overload means queueing rather than a dead node. */
public final class MemoryBudget {
    private static final int UNIT_BYTES = 1 << 20;

    /** Small jobs have this much again, and a line of their own: large ones hold their memory for minutes. */
    private static final double RESERVE = 0.25;

    private static final int LEAST_RESERVE_UNITS = 16;

    private final FairQueue common;
    private final FairQueue reserve;

    public MemoryBudget(long bytes) {
        common = new FairQueue((int) Math.max(1, bytes / UNIT_BYTES));
        reserve = new FairQueue(Math.max(LEAST_RESERVE_UNITS, (int) (RESERVE * common.capacity())));
    }

    /** Work that needs under a megabyte never waits; work that needs more than the budget runs alone. */
    public void with(Share share, long bytes, Runnable work) {
        int needed = (int) Math.min(common.capacity(), bytes / UNIT_BYTES);
        if (needed == 0) {
            work.run();
            return;
        }
        FairQueue line = share.isSmall() && needed <= reserve.capacity() ? reserve : common;
        try (FairQueue.Ticket ticket = line.join(share.user(), needed)) {
            ticket.await();
            work.run();
        }
    }

    int waiting() {
        return common.waiting() + reserve.waiting();
    }
}
