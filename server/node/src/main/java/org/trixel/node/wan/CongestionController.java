package org.trixel.node.wan;

import java.util.Locale;
import java.util.Optional;

/**
 * Sets the rate at which one {@link TrafficClass} may send from this node to one site, and paces its slices to that
 * rate. The rate grows ever faster while the link's queueing delay is short, and is cut multiplicatively when the delay
 * passes the class's target. A cut takes the link below its capacity, so the queue empties now and then.
 *
 * <p>The rate is that for an empty queue. As with TCP's window, only a round trip's worth is in flight at any time, so
 * sending slows by itself as the round trip grows. Without that, a late cut would come after a flood. Not thread-safe:
 * its {@link WanLink} guards it.
 */
final class CongestionController {
    /** A sender that wakes late may use this much of the idle time behind it. */
    private static final long CREDIT_NANOS = 5_000_000;

    /**
     * A message this small overtakes the slices that wait, unless a flood of them has put the class too far in debt.
     */
    private static final int SMALL_BYTES = 1024;

    private static final long MAX_DEBT_NANOS = 100_000_000;
    private static final double SLICE_SECONDS = 0.004;
    private static final int MIN_SLICE = 4 << 10;
    private static final int MAX_SLICE = 128 << 10;
    private static final double MAX_GROWTH = 0.5;
    private static final double MIN_BACKOFF_FACTOR = 0.5;

    /**
     * So many nodes' minimum rates come to 400 Mbit/s. A larger site shares out their minimum and initial rates, or it
     * could never yield its link.
     */
    private static final int NODES_AT_FULL_RATES = 60;

    private final TrafficClass trafficClass;
    private final double minRate;
    private double rate;
    private double growth = MAX_GROWTH;
    private long freeAtNanos;
    private boolean hasSent;
    private boolean wasHeld;
    private boolean wasCut;
    private long bytesSinceReport;
    private long pacedNanosSinceReport;

    /** @param siteSize how many nodes share the link at this end */
    CongestionController(TrafficClass trafficClass, int siteSize) {
        double share = (double) NODES_AT_FULL_RATES / Math.max(NODES_AT_FULL_RATES, siteSize);
        minRate = share * trafficClass.minRate;
        this.trafficClass = trafficClass;
        rate = share * trafficClass.initialRate;
    }

    int sliceBytes() {
        return Math.clamp((long) (rate * SLICE_SECONDS), MIN_SLICE, MAX_SLICE);
    }

    /**
     * Returns how many nanoseconds to wait before sending the bytes.
     *
     * @param stretch how many times its usual length the round trip is now
     */
    long reserve(int bytes, long nowNanos, double stretch) {
        long start = Math.max(freeAtNanos, nowNanos - CREDIT_NANOS);
        freeAtNanos = start + (long) (bytes * 1e9 / Math.max(minRate, rate / stretch));
        bytesSinceReport += bytes;
        pacedNanosSinceReport += freeAtNanos - start;
        if (bytes <= SMALL_BYTES && start - nowNanos < MAX_DEBT_NANOS) {
            return 0;
        }
        hasSent = true;
        wasHeld |= start > nowNanos;
        return Math.max(0, start - nowNanos);
    }

    /**
     * Adjusts the rate at the end of a round, which lasts from one ping to the next.
     *
     * @param queueNanos the least queueing delay that any of the last few pings met
     * @param stretch of the round trip, by that queue
     * @param latestNanos the delay that the last ping met, which may have been only a busy machine
     */
    void adjust(long queueNanos, double stretch, long latestNanos) {
        long maxDelay = trafficClass.maxQueueDelay.toNanos();
        if (wasCut) {
            // This round's ping met the queue from before the cut.
            wasCut = false;
        } else if (queueNanos > maxDelay) {
            cut(stretch);
        } else if (latestNanos <= maxDelay) {
            grow(queueNanos > maxDelay / 4);
        }
        hasSent = false;
        wasHeld = false;
    }

    /** In words, if the pace has taken up over a quarter of the time since the last report. */
    Optional<String> report(long periodNanos) {
        Optional<String> words = Optional.of("%s traffic: %.1f MB/s, paced for %d%% of the time"
                        .formatted(
                                trafficClass.name().toLowerCase(Locale.ROOT),
                                1e3 * bytesSinceReport / periodNanos,
                                Math.min(100, 100 * pacedNanosSinceReport / periodNanos)))
                .filter(_ -> 4 * pacedNanosSinceReport > periodNanos);
        bytesSinceReport = 0;
        pacedNanosSinceReport = 0;
        return words;
    }

    private void cut(double stretch) {
        growth = 0;
        if (hasSent) {
            rate = Math.max(minRate, rate * Math.max(MIN_BACKOFF_FACTOR, trafficClass.backoffFactor / stretch));
            wasCut = true;
        }
    }

    private void grow(boolean nearlyFull) {
        growth = nearlyFull ? 0 : Math.min(MAX_GROWTH, growth + trafficClass.acceleration);
        if (wasHeld) {
            // The second term favours slow senders, and so evens out the shares.
            rate += rate * growth + Math.sqrt(rate * minRate) / 8;
        }
    }
}
