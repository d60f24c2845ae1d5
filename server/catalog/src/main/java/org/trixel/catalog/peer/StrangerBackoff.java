package org.trixel.catalog.peer;

import com.google.common.collect.Comparators;
import java.time.Duration;
import org.trixel.protocol.rpc.Stopwatch;

/**
 * Exponential backoff for a waiting node in a crowd, between its calls to contacts at random. Each costs a handshake, and
 * its own voters may be silent just because they have too many of those. Thread-safe.
 */
final class StrangerBackoff {
    private static final Duration MIN_PAUSE = Duration.ofSeconds(2);
    private static final Duration MIN_PAUSE_IN_COMPANY = Duration.ofSeconds(10);
    private static final Duration MAX_PAUSE = Duration.ofSeconds(30);

    private final Stopwatch sinceLast = new Stopwatch();
    private Duration pause = MIN_PAUSE;

    /** @param isLonely whether the node's own voters are silent */
    synchronized boolean takeTurn(boolean isLonely) {
        Duration due = isLonely ? pause : Comparators.max(pause, MIN_PAUSE_IN_COMPANY);
        if (sinceLast.elapsed().compareTo(due) < 0) {
            return false;
        }
        sinceLast.restart();
        pause = Comparators.min(due.multipliedBy(2), MAX_PAUSE);
        return true;
    }

    synchronized void reset() {
        pause = MIN_PAUSE;
    }
}
