package org.trixel.bench.run;

import java.util.Collection;
import java.util.List;

/**
 * The median, 99th percentile and maximum of some latencies, in seconds, by nearest rank. All are 0 if there were none.
 */
public record Percentiles(int count, double p50, double p99, double max) {
    public static Percentiles of(Collection<Double> seconds) {
        List<Double> sorted = seconds.stream().sorted().toList();
        return new Percentiles(sorted.size(), rank(sorted, 50), rank(sorted, 99), rank(sorted, 100));
    }

    private static double rank(List<Double> sorted, int percent) {
        return sorted.isEmpty() ? 0 : sorted.get(Math.ceilDiv(percent * sorted.size(), 100) - 1);
    }
}
