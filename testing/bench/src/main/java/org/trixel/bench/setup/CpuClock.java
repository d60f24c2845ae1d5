package org.trixel.bench.setup;

import java.time.Duration;

/** A stopwatch of processor time: the time that all threads of this process have used since the clock was made. */
public final class CpuClock {
    private final Duration start = total();

    public double seconds() {
        return total().minus(start).toNanos() / 1e9;
    }

    private static Duration total() {
        return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    }
}
