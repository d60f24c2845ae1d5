package org.trixel.cli.terminal;

import com.google.common.base.Ticker;
import java.time.Duration;

/**
 * Words the progress of a long task, with the time that is left at its pace so far. The pace counts from the first
 * progress, since what comes before that does not recur. For one thread at a time.
 */
public final class TimeLeft {
    private static final Duration SETTLING = Duration.ofSeconds(3);

    private final Ticker clock;
    private long firstNanos;
    private double firstFraction;

    public TimeLeft(Ticker clock) {
        this.clock = clock;
    }

    /** As in {@code 37%, about 4 min left}. */
    public String at(double fraction) {
        if (firstFraction == 0) {
            firstFraction = fraction;
            firstNanos = clock.read();
        }
        long elapsed = clock.read() - firstNanos;
        String percent = (int) (100 * fraction) + "%";
        if (elapsed < SETTLING.toNanos() || fraction <= firstFraction || fraction >= 1) {
            return percent;
        }
        long seconds = (long) Math.ceil(elapsed / 1e9 * (1 - fraction) / (fraction - firstFraction));
        long minutes = Math.round(seconds / 60.0);
        String left = seconds < 90
                ? seconds + " s"
                : minutes < 90 ? minutes + " min" : "%d h %d min".formatted(minutes / 60, minutes % 60);
        return "%s, about %s left".formatted(percent, left);
    }
}
