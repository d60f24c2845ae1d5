package org.trixel.node.health;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.Deque;

/** The share of its cores that this whole process has lately had. For one thread. */
final class ProcessShare {
    private static final int READINGS = 6;

    private record Reading(long wallNanos, long processorNanos) {}

    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final Deque<Reading> readings = new ArrayDeque<>();

    void read() {
        if (readings.size() == READINGS) {
            readings.removeFirst();
        }
        readings.addLast(new Reading(System.nanoTime(), system.getProcessCpuTime()));
    }

    /** Over the last few readings, of which there must be one. */
    double get() {
        Reading first = readings.getFirst();
        Reading last = readings.getLast();
        return (double) (last.processorNanos - first.processorNanos)
                / Math.max(1, last.wallNanos - first.wallNanos)
                / Runtime.getRuntime().availableProcessors();
    }
}
