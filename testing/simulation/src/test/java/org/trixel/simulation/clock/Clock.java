package org.trixel.simulation.clock;

/** Virtual time. This class is put into {@code java.base}, so that the JDK's own timed waits can read it. */
public final class Clock {
    public static long nanos;

    private Clock() {}
}
