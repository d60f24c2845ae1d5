package org.trixel.bench.query;

import java.util.random.RandomGenerator;

/** A log-uniform range of job sizes, in driving cells. */
public record JobSizes(double min, double max) {
    public static final JobSizes SMALL = new JobSizes(1e5, 1e8);

    double next(RandomGenerator random) {
        return min * Math.pow(max / min, random.nextDouble());
    }

    /** The mean size, if no job can be larger than {@code cap}. */
    public double meanUpTo(double cap) {
        double top = Math.clamp(cap, min, max);
        return (top - min + cap * Math.log(max / top)) / Math.log(max / min);
    }
}
