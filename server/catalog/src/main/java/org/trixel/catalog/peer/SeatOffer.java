package org.trixel.catalog.peer;

import java.time.Duration;
import org.trixel.protocol.rpc.IdleTimeout;

/**
 * This node's record that the leader means to make it a voter. While the offer is valid the node runs Ratis, so that
 * the leader can add it to the configuration. The offer expires, since that leader may fail. A node that has stalled a
 * configuration change declines further offers, with exponential backoff. It keeps that count itself, since each
 * stalled change ends its leader's term. Thread-safe.
 */
public final class SeatOffer {
    private static final Duration LIFETIME = Duration.ofMinutes(1);
    private static final int MAX_DOUBLINGS = 4;

    private final Duration firstBackoff;
    private IdleTimeout validity = new IdleTimeout(Duration.ZERO);
    private IdleTimeout backoff = new IdleTimeout(Duration.ZERO);
    private int doublings;

    public SeatOffer(Duration firstBackoff) {
        this.firstBackoff = firstBackoff;
    }

    synchronized void renew() {
        validity = new IdleTimeout(LIFETIME);
    }

    /** A repeat changes nothing while the node declines. */
    synchronized void backOff() {
        if (!isDeclined()) {
            backoff = new IdleTimeout(firstBackoff.multipliedBy(1L << doublings));
            doublings = Math.min(doublings + 1, MAX_DOUBLINGS);
        }
    }

    synchronized boolean isDeclined() {
        return !backoff.isOver();
    }

    public synchronized boolean isValid() {
        return !validity.isOver();
    }

    /** For a node that has its seat. */
    public synchronized void forget() {
        validity = new IdleTimeout(Duration.ZERO);
        backoff = new IdleTimeout(Duration.ZERO);
        doublings = 0;
    }
}
