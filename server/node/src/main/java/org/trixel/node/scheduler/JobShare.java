package org.trixel.node.scheduler;

import java.util.concurrent.atomic.AtomicLong;

/**
 * One job's identity in this node's schedulers for cores and memory: its user, whether it is small or large, and the
 * processor time that it has been charged. Maintenance and the verification of parcels each have one share too.
 */
public final class JobShare {
    private static final long SMALL_JOB_CELLS = 120_000_000;

    final WorkClass workClass;
    final CpuAccount account = new CpuAccount();
    private final String user;
    private final AtomicLong steps = new AtomicLong();

    public JobShare(String user, long jobCells) {
        this(user, jobCells <= SMALL_JOB_CELLS ? WorkClass.SMALL : WorkClass.LARGE);
    }

    JobShare(String user, WorkClass workClass) {
        this.user = user;
        this.workClass = workClass;
    }

    public String user() {
        return user;
    }

    /** Notes that the job has had a core, or that a line in which it waits has moved. */
    public void advanced() {
        steps.incrementAndGet();
    }

    /** A count that grows whenever the job has {@link #advanced}. */
    public long steps() {
        return steps.get();
    }

    public boolean isSmall() {
        return workClass == WorkClass.SMALL;
    }
}
