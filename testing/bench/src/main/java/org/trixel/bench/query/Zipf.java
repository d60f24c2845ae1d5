package org.trixel.bench.query;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * Draws ranks from Zipf's distribution with exponent 1: rank r, counted from 0, has a probability proportional to 1 /
 * (r + 1).
 */
public final class Zipf {
    private final double[] cumulative;

    public Zipf(int ranks) {
        cumulative = new double[ranks];
        Arrays.setAll(cumulative, rank -> (rank == 0 ? 0 : cumulative[rank - 1]) + 1.0 / (rank + 1));
    }

    public int next(RandomGenerator random) {
        int found = Arrays.binarySearch(cumulative, random.nextDouble(cumulative[cumulative.length - 1]));
        return found < 0 ? -found - 1 : found;
    }
}
