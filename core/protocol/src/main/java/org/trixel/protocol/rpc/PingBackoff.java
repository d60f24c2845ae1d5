package org.trixel.protocol.rpc;

import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * How long a node may be silent before it is pinged. Pings back off when their answers are late, since that means busy
 * machines, which more pings would only make busier. A long route alone is not lateness. Thread-safe.
 */
final class PingBackoff {
    static final Duration MAX_SILENCE = Duration.ofSeconds(2);

    private static final int SILENCE_PER_LATENESS = 10;

    private Duration shortest = Duration.ofDays(1);
    private Duration lateness = Duration.ZERO;

    synchronized void answeredIn(Duration roundTrip) {
        shortest = Comparators.min(shortest, roundTrip);
        lateness = roundTrip.minus(shortest);
    }

    synchronized Duration toleratedSilence() {
        return Comparators.min(
                MAX_SILENCE, Comparators.max(NodeConnection.QUIET, lateness.multipliedBy(SILENCE_PER_LATENESS)));
    }
}
