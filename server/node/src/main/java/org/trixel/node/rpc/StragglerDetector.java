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
        return (areBrief ? waited.compareTo(timer()) > 0 : lagsInLastTenth(waited)) && !allAreSlow.getAsBoolean();
    }

    /** Until half have finished, a task is also allowed its share of the whole at a fair speed. */
    private Duration timer() {
        Duration usual = sorted.isEmpty() ? Duration.ZERO : median().multipliedBy(2);
        Duration ownShare = firstWait.dividedBy((long) TIMES_THE_SLOWEST_SPEED * Math.max(1, started));
        return MIN_TIMER.plus(halfHaveFinished() ? usual : Comparators.max(usual, ownShare));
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
