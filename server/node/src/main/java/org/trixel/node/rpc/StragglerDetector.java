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
 * journal/decisions/hedging-the-tail.md}). A coordinator uses it for a job's chunks, and a merger for its scans. Thread-safe.
 */
public final class StragglerDetector {
    /** Above a cold start or a collector's pause, so that a healthy federation does no work twice. */
    private static final Duration MIN_WAIT = Duration.ofSeconds(3);

    private static final int TIMES_THE_MEDIAN = 3;

    private static final int MIN_TASKS_WITH_A_TAIL = 20;
    private static final int TASKS_A_TAIL_TASK = 10;
    private static final Duration MIN_TAIL_WAIT = Duration.ofMillis(250);
    private static final Duration MIN_URGENT_WAIT = Duration.ofMillis(300);
    private static final int TIMES_THE_SLOWEST_SPEED = 10;

    private final Duration firstWait;
    private final BooleanSupplier allAreSlow;
    private final List<Duration> sorted = new ArrayList<>();

    private int started;
    private boolean isUrgent;

    /**
     * @param firstWait the time after which a task is late until half have finished: under load the first few say
     *     little of the rest
     */
    public StragglerDetector(Duration firstWait, BooleanSupplier allAreSlow) {
        this.allAreSlow = allAreSlow;
        this.firstWait = firstWait;
    }

    public StragglerDetector(Duration firstWait) {
        this(firstWait, () -> false);
    }

    /** Gives even a few tasks a tail. For brief work at a site that is so large that some node is always overloaded. */
    public synchronized StragglerDetector urgentIf(boolean isUrgent) {
        this.isUrgent = isUrgent;
        return this;
    }

    public synchronized void started() {
        started++;
    }

    public synchronized void finishedIn(Duration time) {
        int place = Collections.binarySearch(sorted, time);
        sorted.add(place < 0 ? -place - 1 : place, time);
    }

    /** Whether it is among the last tenth, and has taken a quarter longer than the slowest of the rest. */
    public synchronized boolean isInTail(Duration waited) {
        if (started < MIN_TASKS_WITH_A_TAIL) {
            return isUrgent && waited.compareTo(limitForOneOfFew()) > 0 && !allAreSlow.getAsBoolean();
        }
        int rest = started - started / TASKS_A_TAIL_TASK;
        if (sorted.size() < rest) {
            return false;
        }
        Duration slowest = sorted.get(rest - 1);
        return waited.minus(slowest).compareTo(Comparators.max(MIN_TAIL_WAIT, slowest.dividedBy(4))) > 0
                && !allAreSlow.getAsBoolean();
    }

    private Duration limitForOneOfFew() {
        Duration ownShare = firstWait.dividedBy((long) TIMES_THE_SLOWEST_SPEED * Math.max(1, started));
        return MIN_URGENT_WAIT.plus(Comparators.max(ownShare, sorted.isEmpty() ? Duration.ZERO : sorted.getLast()));
    }

    public synchronized boolean isLate(Duration waited) {
        Duration limit = sorted.isEmpty() || 2 * sorted.size() < started
                ? firstWait
                : sorted.get(sorted.size() / 2).multipliedBy(TIMES_THE_MEDIAN);
        return waited.compareTo(limit) > 0 && waited.compareTo(MIN_WAIT) > 0 && !allAreSlow.getAsBoolean();
    }
}
