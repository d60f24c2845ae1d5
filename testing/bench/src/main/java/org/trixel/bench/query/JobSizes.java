package org.trixel.bench.query;

import java.util.random.RandomGenerator;

/** A log-uniform range of job sizes, in driving cells. */
public record JobSizes(double least, double most) {
    public static final JobSizes SMALL = new JobSizes(1e5, 1e8);

    double next(RandomGenerator random) {
        return least * Math.pow(most / least, random.nextDouble());
    }

    /** The mean size, if no job can be larger than {@code cap}. */
    public double meanUpTo(double cap) {
        double top = Math.clamp(cap, least, most);
        return (top - least + cap * Math.log(most / top)) / Math.log(most / least);
    }
}
