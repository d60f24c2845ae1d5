package org.trixel.protocol.rpc;

import java.time.Duration;

/**
 * Local health awareness, as in Lifeguard (Dadgar et al., 2018): a process whose own timers are late is short of
 * processor time, and must not blame its peers for late answers. So it stretches the timeouts by which it judges them.
 * So does one that many neighbours answer late at once: its own sockets are then the likelier cause, and timers do not
 * show that. On a machine that keeps up, they stay as they are. Thread-safe.
 */
public final class LocalHealth {
    /** The most by which a timeout is multiplied, so that a dead peer is noticed however busy this machine is. */
    static final int MAX_STRETCH = 3;

    /** A few busy threads on a core delay a timer by less. Timeouts grow in proportion to any greater lateness. */
    private static final Duration TOLERATED_LATENESS = Duration.ofMillis(5);

    /** One long pause, of the collector or of the whole process, says nothing of the seconds after it. */
    private static final Duration MAX_SAMPLE = Duration.ofMillis(100);

    private static final Duration SAMPLING_PERIOD = Duration.ofMillis(200);
    /** A process that has just started is the busiest, and must learn that from fewer samples. */
    private static final int MIN_SAMPLES_AVERAGED = 8;

    private static final int MAX_SAMPLES_AVERAGED = 32;

    /** Bursts of traffic come back within this time. */
    private static final Duration CONGESTION_LASTS = Duration.ofSeconds(15);

    private static final int MANY_LATE = 20;

    private static final class ProcessHolder {
        static final LocalHealth HEALTH = new LocalHealth();

        static {
            Thread.ofPlatform().daemon().name("local-health").start(HEALTH::sampleForEver);
        }
    }

    private volatile long meanLatenessNanos;
    private volatile IdleTimeout congestion = new IdleTimeout(Duration.ZERO);
    private volatile int lateNeighbours;
    private int samplesAveraged = MIN_SAMPLES_AVERAGED;

    /** Healthy, until it is told of late timers. */
    public LocalHealth() {}

    /** Begins to watch this process's timers at the first call. */
    public static LocalHealth ofProcess() {
        return ProcessHolder.HEALTH;
    }

    public boolean isStarved() {
        return meanLatenessNanos > TOLERATED_LATENESS.toNanos();
    }

    /** By how much timeouts are stretched: 1 while healthy. */
    public double factor() {
        return isCongested()
                ? MAX_STRETCH
                : Math.clamp((double) meanLatenessNanos / TOLERATED_LATENESS.toNanos(), 1, MAX_STRETCH);
    }

    /** @param count how many, at once */
    public synchronized void neighboursAreLate(int count) {
        lateNeighbours = Math.max(count, lateNeighbours());
        congestion = new IdleTimeout(CONGESTION_LASTS);
    }

    /** The most that have been late at once during this spell of congestion, if there is one. */
    int lateNeighbours() {
        return isCongested() ? lateNeighbours : 0;
    }

    /** Whether many neighbours have lately been late at once, so that no one's silence says anything of that one. */
    public boolean isCongested() {
        return !congestion.isOver();
    }

    /** Whether so many were late at once, which takes a large site, that this node's sockets must be far behind. */
    public boolean isSwamped() {
        return lateNeighbours() >= MANY_LATE;
    }

    public Duration stretch(Duration timeout) {
        return stretch(timeout, factor());
    }

    /** By another process's {@link #factor}, kept within the same limits. */
    public static Duration stretch(Duration timeout, double factor) {
        return Duration.ofMillis(Math.round(timeout.toMillis() * Math.clamp(factor, 1, MAX_STRETCH)));
    }

    public synchronized void timerWasLate(Duration lateness) {
        long mean = meanLatenessNanos;
        meanLatenessNanos = mean + (Math.clamp(lateness.toNanos(), 0, MAX_SAMPLE.toNanos()) - mean) / samplesAveraged;
        samplesAveraged = Math.min(samplesAveraged + 1, MAX_SAMPLES_AVERAGED);
    }

    private void sampleForEver() {
        while (true) {
            Stopwatch slept = new Stopwatch();
            InterruptibleWaits.sleep(SAMPLING_PERIOD);
            timerWasLate(slept.elapsed().minus(SAMPLING_PERIOD));
        }
    }
}
