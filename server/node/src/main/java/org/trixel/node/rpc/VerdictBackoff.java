package org.trixel.node.rpc;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Exponential backoff for a site's verdicts of silence. Nodes seldom freeze, so many verdicts mean a saturated site, where
 * each would add calls and hedges, and so bring on more. Every node hears every verdict, so all back off together.
 * Thread-safe.
 */
final class VerdictBackoff {
    private static final Duration FIRST_REST = Duration.ofSeconds(1);
    private static final Duration MAX_REST = Duration.ofMinutes(1);
    private static final Duration FORGOTTEN_AFTER = Duration.ofSeconds(20);

    private final Supplier<Duration> clock;
    private Duration rest = Duration.ZERO;
    private Duration restEnds = Duration.ZERO;

    VerdictBackoff(Supplier<Duration> clock) {
        this.clock = clock;
    }

    synchronized void heardVerdict() {
        Duration now = clock.get();
        boolean isRepeat = rest.isPositive() && now.compareTo(restEnds.plus(FORGOTTEN_AFTER)) < 0;
        rest = isRepeat ? Comparators.min(MAX_REST, rest.multipliedBy(2)) : FIRST_REST;
        restEnds = now.plus(rest);
    }

    synchronized boolean isResting() {
        return clock.get().compareTo(restEnds) < 0;
    }
}
