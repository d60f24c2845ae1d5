package org.trixel.simulation.clock;

/**
 * The simulation's virtual time, in nanoseconds since the schedule began. This class is patched into {@code java.base},
 * so that the JDK's own timed waits can read it.
 */
public final class Clock {
    public static long nanos;

    private Clock() {}
}
