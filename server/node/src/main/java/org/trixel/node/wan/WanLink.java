package org.trixel.node.wan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.EvictingQueue;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.trixel.node.metrics.MetricSink;
import org.trixel.protocol.rpc.InterruptibleWaits;

/**
 * Delay-based congestion control, as in LEDBAT, for this node's traffic to one other site. No node knows the link's
 * capacity, nor what the site's other nodes send. But all of them see the link's queueing delay: the round trip's
 * excess over the shortest recent one, less the delay that busy machines add. A {@link RoundTripProbe} supplies the
 * round trips, and each traffic class's {@link CongestionController} sets its rate by them. Thread-safe.
 */
final class WanLink {
    /** A round lasts from one ping to the next. */
    static final Duration MIN_ROUND = Duration.ofMillis(50);

    static final Duration MAX_ROUND = Duration.ofSeconds(2);

    /**
     * Once the link is known, a node that sends little has no use for more frequent pings: they would be most of an
     * idle node's work.
     */
    private static final Duration QUIET_ROUND = Duration.ofSeconds(8);

    /** What must have been sent for a round to end early. */
    private static final int ROUND_BYTES = 16 << 10;
    /**
     * The baseline round trip is the shortest in this window. For this long, a route that has become longer is taken
     * for a queue.
     */
    private static final Duration BASELINE_WINDOW = Duration.ofSeconds(30);
    /** A busy machine delays some pings, and a full link all of them. */
    private static final int ROUNDS_TO_BELIEVE = 4;
    /** Only the least delayed pings are believed, and they met less than the mean lag. */
    private static final double LAG_SHARE = 0.75;

    private record Sample(long atNanos, long roundTripNanos) {}

    private final Supplier<Duration> clock;
    private final Map<TrafficClass, CongestionController> controllers = new EnumMap<>(TrafficClass.class);
    /** A sliding-window minimum: the recent round trips that no later one has beaten, so the shortest is first. */
    private final Deque<Sample> shortest = new ArrayDeque<>();

    private final Queue<Long> lastQueues = EvictingQueue.create(ROUNDS_TO_BELIEVE);

    private final Semaphore roundFilled = new Semaphore(0);

    private final Map<TrafficClass, Long> bytesSent = new EnumMap<>(TrafficClass.class);
    private long usualNanos = MAX_ROUND.toNanos();
    private long queueNanos;
    private long bytesThisRound;
    private long pingedAtNanos;
    private boolean isPinging;

    WanLink(Supplier<Duration> clock, int siteSize) {
        this.clock = clock;
        for (TrafficClass trafficClass : TrafficClass.values()) {
            controllers.put(trafficClass, new CongestionController(trafficClass, siteSize));
        }
    }

    synchronized int sliceBytes(TrafficClass trafficClass) {
        return controllerOf(trafficClass).sliceBytes();
    }

    /** Says how long to wait before sending a slice. */
    synchronized Duration reserve(TrafficClass trafficClass, int bytes) {
        if (bytesThisRound < ROUND_BYTES && bytesThisRound + bytes >= ROUND_BYTES) {
            roundFilled.release();
        }
        bytesThisRound += bytes;
        bytesSent.merge(trafficClass, (long) bytes, Long::sum);
        long now = clock.get().toNanos();
        long overdue = isPinging ? now - pingedAtNanos - usualNanos : 0;
        return Duration.ofNanos(controllerOf(trafficClass).reserve(bytes, now, stretch(Math.max(queueNanos, overdue))));
    }

    synchronized boolean isPingDue() {
        return !isPinging && !untilPingIsDue().isPositive();
    }

    /** Returns at once if one is due, and may return early. For one thread. */
    void awaitPingDue() {
        var _ = InterruptibleWaits.tryAcquire(roundFilled, untilPingIsDue());
        roundFilled.drainPermits();
    }

    private synchronized Duration untilPingIsDue() {
        Duration quietRound = lastQueues.size() < ROUNDS_TO_BELIEVE ? MAX_ROUND : QUIET_ROUND;
        Duration round = bytesThisRound < ROUND_BYTES ? quietRound : MIN_ROUND;
        return round.plusNanos(pingedAtNanos).minus(clock.get());
    }

    synchronized void pinged() {
        pingedAtNanos = clock.get().toNanos();
        isPinging = true;
    }

    /** Dead nodes say nothing about the link. */
    synchronized void unanswered() {
        isPinging = false;
    }

    /** Takes the {@link LocalLatency} of each end. Each did half of the work that a ping to itself takes. */
    synchronized void answered(Duration lagHere, Duration lagThere) {
        long lagNanos = (long) (LAG_SHARE * lagHere.plus(lagThere).toNanos() / 2);
        long now = clock.get().toNanos();
        long roundTrip = now - pingedAtNanos;
        shortest.removeIf(old -> old.roundTripNanos >= roundTrip || now - old.atNanos > BASELINE_WINDOW.toNanos());
        shortest.add(new Sample(now, roundTrip));
        usualNanos = shortest.getFirst().roundTripNanos;
        queueNanos = Math.max(0, roundTrip - usualNanos - lagNanos);
        lastQueues.add(queueNanos);
        long standing = Collections.min(lastQueues);
        controllers
                .values()
                .forEach(congestionController -> congestionController.adjust(standing, stretch(standing), queueNanos));
        bytesThisRound = 0;
        isPinging = false;
    }

    /** Says which classes the pace has held back during so long a time, which ends now. */
    synchronized List<String> report(Duration period) {
        return controllers.values().stream()
                .flatMap(controller -> controller.report(period.toNanos()).stream())
                .map(words -> "%s, with a round trip of %d ms and a queue of %d ms"
                        .formatted(words, usualNanos / 1_000_000, queueNanos / 1_000_000))
                .toList();
    }

    synchronized void report(String site, MetricSink metrics) {
        for (TrafficClass each : TrafficClass.values()) {
            metrics.counter(
                    "trixel_link_sent_bytes",
                    "What this node has sent to another site.",
                    bytesSent.getOrDefault(each, 0L),
                    "to",
                    site,
                    "class",
                    each.name().toLowerCase(Locale.ROOT));
        }
        if (!shortest.isEmpty()) {
            metrics.seconds(
                    "trixel_link_round_trip_seconds",
                    "The shortest recent round trip.",
                    Duration.ofNanos(usualNanos),
                    "to",
                    site);
            metrics.seconds(
                    "trixel_link_queue_seconds",
                    "How much longer the last one took.",
                    Duration.ofNanos(queueNanos),
                    "to",
                    site);
        }
    }

    private CongestionController controllerOf(TrafficClass trafficClass) {
        return requireNonNull(controllers.get(trafficClass));
    }

    private double stretch(long queue) {
        return 1 + (double) queue / Math.max(usualNanos, 2 * MIN_ROUND.toNanos());
    }
}
