package org.trixel.node.wan;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/** A link with one queue, and nodes that send on it by their real {@link WanLink}s, in a time of its own. */
final class SharedQueue {
    private static final long TICK_NANOS = 1_000_000;
    private static final int THREADS_PASSED = 4;

    private final double nanosPerByte;
    private final List<Sender> senders = new ArrayList<>();
    private final Random random = new Random(1);
    private long roundTripNanos;
    private long jitterNanos;
    private long starvedNanos;
    private long now;
    private long freeAt;

    /** @param waitMillis what a message of the catalog's would have waited, at each tick, in ascending order */
    record Outcome(List<Long> waitMillis) {
        long waitMillis(double quantile) {
            return waitMillis.get((int) (quantile * (waitMillis.size() - 1)));
        }
    }

    SharedQueue(double megabitsPerSecond, Duration roundTrip) {
        nanosPerByte = 8000 / megabitsPerSecond;
        roundTripNanos = roundTrip.toNanos();
    }

    /** Nodes that have been idle so far. */
    List<Sender> nodes(int count, TrafficClass trafficClass) {
        List<Sender> added = new ArrayList<>();
        while (added.size() < count) {
            added.add(new Sender(trafficClass, now + added.size() * WanLink.MAX_ROUND.toNanos() / count, count));
        }
        senders.addAll(added);
        return added;
    }

    void reroute(Duration roundTrip) {
        roundTripNanos = roundTrip.toNanos();
    }

    /** As busy machines do. */
    void delayPingsAtRandom(Duration mean) {
        jitterNanos = mean.toNanos();
    }

    /** As machines without a free processor do: every ping, a node's to itself too, waits for several threads. */
    void starveMachines(Duration mean) {
        starvedNanos = mean.toNanos();
    }

    private long starvation() {
        double waits = 0;
        for (int thread = 0; thread < THREADS_PASSED && starvedNanos > 0; thread++) {
            waits += random.nextExponential();
        }
        return (long) (starvedNanos * waits / THREADS_PASSED);
    }

    Outcome run(int seconds) {
        senders.forEach(sender -> sender.share = 0);
        List<Long> waits = new ArrayList<>();
        for (long end = now + seconds * 1_000_000_000L; now < end; now += TICK_NANOS) {
            senders.forEach(sender -> sender.tick(seconds));
            waits.add(queueNanos() / 1_000_000);
        }
        return new Outcome(waits.stream().sorted().toList());
    }

    private long queueNanos() {
        return Math.max(0, freeAt - now);
    }

    /** The real {@link LocalLatency} of one end of the link. */
    private final class Machine {
        private final LocalLatency lag = new LocalLatency(() -> Duration.ofNanos(now), this::pingSelf);
        private CompletableFuture<Long> ping = new CompletableFuture<>();
        private long answerAt;

        private CompletableFuture<?> pingSelf() {
            answerAt = now + starvation();
            ping = new CompletableFuture<>();
            return ping;
        }

        private void tick() {
            if (answerAt <= now && !ping.isDone()) {
                ping.complete(now);
            }
        }
    }

    final class Sender {
        private final Machine here = new Machine();
        private final Machine there = new Machine();
        private final WanLink link;
        private final TrafficClass trafficClass;
        private boolean busy;
        private int slice;
        private long sendsAt;
        private final long firstPingAt;
        private long answerAt = -1;
        private double share;

        private Sender(TrafficClass trafficClass, long firstPingAt, int siteSize) {
            link = new WanLink(() -> Duration.ofNanos(now), siteSize);
            this.trafficClass = trafficClass;
            this.firstPingAt = firstPingAt;
        }

        void start() {
            busy = true;
        }

        void stop() {
            busy = false;
        }

        List<String> report(Duration period) {
            return link.report(period);
        }

        /** Of the link, during the last run. */
        double share() {
            return share;
        }

        private void tick(int seconds) {
            here.tick();
            there.tick();
            while (busy && sendsAt <= now) {
                freeAt = Math.max(freeAt, now) + (long) (slice * nanosPerByte);
                share += slice * nanosPerByte / 1e9 / seconds;
                slice = link.sliceBytes(trafficClass);
                sendsAt = now + link.reserve(trafficClass, slice).toNanos();
            }
            if (now >= firstPingAt && link.isPingDue()) {
                link.pinged();
                answerAt = now + roundTripNanos + queueNanos() + (long) (jitterNanos * random.nextExponential());
                answerAt += starvation();
            } else if (answerAt >= 0 && answerAt <= now) {
                link.answered(here.lag.read(), there.lag.read());
                answerAt = -1;
            }
        }
    }
}
