package org.trixel.node.work;

import java.time.Duration;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/** Bounds the jobs that one node coordinates. Some run, more wait their user's turn, and the rest are refused. */
public final class JobQueue {
    static final int MOST_WAITING = 1024;
    static final int MOST_WAITING_A_USER = 256;

    private static final int LARGE_JOBS_A_CORE = 4;
    private static final int SMALL_JOBS_A_CORE = 32;
    /** A job runs on its whole site, so even a node with one core needs several to keep that busy. */
    private static final int FEWEST_CORES = 2;

    /** Running jobs may last for hours, or wait for a frozen client. So one more starts when none has for this long. */
    private static final Duration STANDSTILL = Duration.ofSeconds(10);

    private static final int LOOKS_A_STANDSTILL = 4;

    private final FairQueue small;
    private final FairQueue large;
    private final Duration standstill;

    public JobQueue(int cores) {
        this(cores, STANDSTILL);
    }

    JobQueue(int cores, Duration standstill) {
        this.standstill = standstill;
        small = new FairQueue(SMALL_JOBS_A_CORE * Math.max(cores, FEWEST_CORES));
        large = new FairQueue(LARGE_JOBS_A_CORE * Math.max(cores, FEWEST_CORES));
    }

    public void run(Share share, Runnable job) {
        FairQueue line = share.isSmall() ? small : large;
        try (FairQueue.Ticket ticket = join(line, share.user())) {
            while (!ticket.await(standstill.dividedBy(LOOKS_A_STANDSTILL))) {
                line.nudge(standstill);
            }
            job.run();
        }
    }

    int waiting() {
        return small.waiting() + large.waiting();
    }

    private synchronized FairQueue.Ticket join(FairQueue line, String user) {
        if (line.waiting() >= MOST_WAITING || line.waitingOf(user) >= MOST_WAITING_A_USER) {
            throw new TrixelException(
                    ErrorCode.OVERLOADED,
                    "The federation is too busy: %,d such jobs are waiting at this node, %,d of them yours. Try again"
                            + " later, run fewer at once, or allow a longer --timeout.",
                    line.waiting(),
                    line.waitingOf(user));
        }
        return line.join(user, 1);
    }
}
