package org.trixel.node.health;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.List;
import java.util.OptionalDouble;
import java.util.function.Supplier;

/**
 * Outlier detection with hysteresis, of this node among its neighbours. It is slow once its slowness is three times
 * their median, and stays so until a trial gives less than twice that. A node that seems well only while it is spared
 * would flap, so each relapse doubles the time to the first trial. For one thread.
 */
final class SlownessJudge {
    private static final double TIMES_TO_BEGIN = 3;
    private static final double TIMES_TO_LAST = 2;
    private static final int MIN_NEIGHBOURS = 2;

    /** A process that gets more of its cores is only busy: its own sockets and compilers hold its scans up. */
    private static final double MAX_SHARE_OF_CORES = 0.4;

    /** On a machine that many nodes share, all are slow, and would ask each other all the time. */
    private static final Duration BETWEEN_COMPARISONS = Duration.ofSeconds(2);

    private static final Duration MIN_REST = Duration.ofSeconds(10);
    private static final Duration MAX_REST = Duration.ofMinutes(5);

    /** Each gives slownesses, as {@link org.trixel.node.scheduler.CoreUse} defines them. */
    interface Gauges {
        /** Zero if it is not known. */
        double own();

        /** That the whole process has lately had, from 0 to 1. */
        double shareOfCores();

        /** Of those that know theirs. */
        List<Double> neighbours();

        /** Measures this node's anew, without any job. */
        double trial();
    }

    private final Gauges gauges;
    private final Supplier<Duration> clock;
    private Duration nextLook = Duration.ZERO;
    private Duration rest = Duration.ZERO;
    private Duration recoveredAt = Duration.ZERO;
    private double verdict;

    SlownessJudge(Gauges gauges, Supplier<Duration> clock) {
        this.gauges = gauges;
        this.clock = clock;
    }

    /** Returns how many times slower than its neighbours the node was found, or 0 if it is not slow. */
    double judge() {
        if (clock.get().compareTo(nextLook) >= 0) {
            if (verdict > 0) {
                retry();
            } else {
                compare();
            }
        }
        return verdict;
    }

    private void compare() {
        double own = gauges.own();
        if (own < TIMES_TO_BEGIN || gauges.shareOfCores() > MAX_SHARE_OF_CORES) {
            return;
        }
        double times = own / usual().orElse(own);
        if (times >= TIMES_TO_BEGIN) {
            verdict = times;
            boolean isRelapse = clock.get().minus(recoveredAt).compareTo(MAX_REST) < 0;
            rest = Comparators.min(MAX_REST, Comparators.max(MIN_REST, isRelapse ? rest.multipliedBy(2) : MIN_REST));
        }
        nextLook = clock.get().plus(verdict > 0 ? rest : BETWEEN_COMPARISONS);
    }

    private void retry() {
        if (gauges.trial() < TIMES_TO_LAST * usual().orElse(1)) {
            verdict = 0;
            recoveredAt = clock.get();
        } else {
            nextLook = clock.get().plus(MIN_REST);
        }
    }

    private OptionalDouble usual() {
        List<Double> sorted = gauges.neighbours().stream().sorted().toList();
        return sorted.size() < MIN_NEIGHBOURS
                ? OptionalDouble.empty()
                : OptionalDouble.of(sorted.get(sorted.size() / 2));
    }
}
