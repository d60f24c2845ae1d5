package org.trixel.node.rpc;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Straggler detection for hedged requests: a task is late when it has taken several times the median of the tasks of
 * its group that have finished. Of many tasks some are always slow, so their last tenth is late much sooner ({@code
 * journal/decisions/hedging-the-tail.md}). Brief tasks are cheap to do twice, so each has a timer instead ({@code
 * journal/decisions/no-tally-on-the-path.md}). A coordinator uses it for a job's chunks, and a merger for its scans.
 * Thread-safe.
 */
public final class StragglerDetector {
    /** Above a cold start or a collector's pause, so that a healthy federation does no work twice. */
    private static final Duration MIN_WAIT = Duration.ofSeconds(3);

    private static final int TIMES_THE_MEDIAN = 3;

    private static final int TASKS_A_TAIL_TASK = 10;
    private static final Duration MIN_TAIL_WAIT = Duration.ofMillis(250);
    private static final Duration MIN_TIMER = Duration.ofMillis(80);
    private static final int TIMES_THE_SLOWEST_SPEED = 10;

    private final Duration firstWait;
    private final boolean areBrief;
    private final BooleanSupplier allAreSlow;
    private final List<Duration> sorted = new ArrayList<>();

    private int started;

    /**
     * @param firstWait the time after which a task is late until half have finished: under load the first few say
     *     little of the rest
     * @param areBrief whether the tasks are a small job's
     */
    public StragglerDetector(Duration firstWait, boolean areBrief, BooleanSupplier allAreSlow) {
        this.areBrief = areBrief;
        this.allAreSlow = allAreSlow;
        this.firstWait = firstWait;
    }

    public StragglerDetector(Duration firstWait) {
        this(firstWait, /* areBrief= */ false, () -> false);
    }

    public synchronized void started() {
        started++;
    }

    public synchronized void finishedIn(Duration time) {
        int place = Collections.binarySearch(sorted, time);
        sorted.add(place < 0 ? -place - 1 : place, time);
    }

    /** Whether a first try is worth hedging within its site, though it may not be late yet. */
    public synchronized boolean isInTail(Duration waited) {
        return (areBrief ? isOverdue(waited) : lagsInLastTenth(waited)) && !allAreSlow.getAsBoolean();
    }

    /**
     * While most tasks still run, it is the job that is slow, and not a node. A lone task has no others to go by, so it is
     * allowed the whole job's time at a fair speed.
     */
    private boolean isOverdue(Duration waited) {
        Duration overTimer = waited.minus(MIN_TIMER);
        return halfHaveFinished()
                ? overTimer.compareTo(median().multipliedBy(2)) > 0
                : started == 1 && overTimer.compareTo(firstWait.dividedBy(TIMES_THE_SLOWEST_SPEED)) > 0;
    }

    /** Whether it is among the last tenth, and has taken a quarter longer than the slowest of the rest. */
    private boolean lagsInLastTenth(Duration waited) {
        int rest = started - started / TASKS_A_TAIL_TASK;
        if (rest == started || sorted.size() < rest) {
            return false;
        }
        Duration slowest = sorted.get(rest - 1);
        return waited.minus(slowest).compareTo(Comparators.max(MIN_TAIL_WAIT, slowest.dividedBy(4))) > 0;
    }

    private boolean halfHaveFinished() {
        return !sorted.isEmpty() && 2 * sorted.size() >= started;
    }

    private Duration median() {
        return sorted.get(sorted.size() / 2);
    }

    boolean areBrief() {
        return areBrief;
    }

    public synchronized boolean isLate(Duration waited) {
        Duration limit = halfHaveFinished() ? median().multipliedBy(TIMES_THE_MEDIAN) : firstWait;
        return waited.compareTo(limit) > 0 && waited.compareTo(MIN_WAIT) > 0 && !allAreSlow.getAsBoolean();
    }
}
