package org.trixel.node.scheduler;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Map;
import java.util.function.Supplier;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.node.metrics.MetricSink;
import org.trixel.protocol.rpc.IdleTimeout;

/**
 * Bounds the number of jobs that one node coordinates at once. Further jobs wait in a queue that is fair to their
 * users, and are refused as {@code OVERLOADED} when that is full. Small and large jobs have separate queues, so small
 * ones never wait behind large ones. Thread-safe.
 */
public final class JobQueue {
    static final int MAX_WAITING = 1024;
    static final int MAX_WAITING_A_USER = 256;

    private static final int LARGE_JOBS_A_CORE = 4;
    private static final int STRIPES_A_LARGE_JOB = 16;
    private static final int SMALL_JOBS_A_CORE = 32;
    /** A job runs on its whole site, so even a node with one core needs several to keep that busy. */
    private static final int MIN_CORES = 2;

    /** Running jobs may last for hours, or wait for a frozen client. So one more starts when none has for this long. */
    private static final Duration STANDSTILL = Duration.ofSeconds(10);

    private static final int POLLS_A_STANDSTILL = 4;

    private final FairSemaphore small;
    private final FairSemaphore large;
    private final FairSemaphore ahead;
    private final FairSemaphore stripes;
    private final Duration standstill;

    public JobQueue(int cores) {
        this(cores, STANDSTILL);
    }

    JobQueue(int cores, Duration standstill) {
        this.standstill = standstill;
        small = new FairSemaphore(SMALL_JOBS_A_CORE * Math.max(cores, MIN_CORES));
        large = new FairSemaphore(LARGE_JOBS_A_CORE * Math.max(cores, MIN_CORES));
        ahead = new FairSemaphore(large.capacity());
        stripes = new FairSemaphore(STRIPES_A_LARGE_JOB * large.capacity());
    }

    /** @param timeout how long it may wait while its line does not move */
    public void run(JobShare share, Duration timeout, Runnable job) {
        run(lineOf(share), share, timeout, job);
    }

    /** For a part of a job that has had its turn at another node. One job has stripes at many, so they queue apart. */
    public void runStripe(JobShare share, Duration timeout, Runnable stripe) {
        run(stripes, share, timeout, stripe);
    }

    private void run(FairSemaphore line, JobShare share, Duration timeout, Runnable job) {
        try (FairSemaphore.Ticket ticket = join(line, share.user())) {
            IdleTimeout own = new IdleTimeout(timeout);
            long stepsSeen = line.steps();
            while (!ticket.await(Comparators.min(timeout, standstill).dividedBy(POLLS_A_STANDSTILL))) {
                line.nudge(standstill);
                if (line.steps() != stepsSeen) {
                    stepsSeen = line.steps();
                    share.advanced();
                }
                if (own.isOver() && line.stillFor().compareTo(timeout) >= 0) {
                    throw overloaded(line, share.user());
                }
            }
            job.run();
        }
    }

    /**
     * Nobody waits for a job that is computed ahead, so only a few may compete with the others at
     * once.
     */
    public void runAhead(String user, Runnable job) {
        try (FairSemaphore.Ticket ticket = join(ahead, user)) {
            ticket.await();
            job.run();
        }
    }

    /** Refuses a job as {@link #run} would now. Its share is asked for only if it matters. */
    public void checkRoom(String user, Supplier<JobShare> share) {
        if (isFull(small, user) || isFull(large, user)) {
            checkRoom(lineOf(share.get()), user);
        }
    }

    private FairSemaphore lineOf(JobShare share) {
        return share.isSmall() ? small : large;
    }

    public void report(MetricSink metrics) {
        Map.of("small_jobs", small, "large_jobs", large, "submitted_jobs", ahead, "stripes", stripes)
                .forEach((name, line) -> {
                    metrics.queue(name, line.waiting());
                    metrics.gauge(
                            "trixel_queue_running",
                            "Work that has had its turn, and not yet ended.",
                            line.held(),
                            "queue",
                            name);
                });
    }

    int waiting() {
        return small.waiting() + large.waiting();
    }

    private synchronized FairSemaphore.Ticket join(FairSemaphore line, String user) {
        checkRoom(line, user);
        return line.join(user, 1);
    }

    private static void checkRoom(FairSemaphore line, String user) {
        if (isFull(line, user)) {
            throw overloaded(line, user).retryAfter(STANDSTILL);
        }
    }

    private static boolean isFull(FairSemaphore line, String user) {
        return line.isFullFor(user, MAX_WAITING, MAX_WAITING_A_USER) || line.waitingOf(user) >= MAX_WAITING_A_USER;
    }

    private static TrixelException overloaded(FairSemaphore line, String user) {
        return new TrixelException(
                ErrorCode.OVERLOADED,
                "The federation is too busy: %,d such jobs are waiting at this node, %,d of them yours. Try again"
                        + " later, run fewer at once, or allow a longer --timeout.",
                line.waiting(),
                line.waitingOf(user));
    }
}
