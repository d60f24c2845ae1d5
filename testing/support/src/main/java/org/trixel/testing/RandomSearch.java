package org.trixel.testing;

import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The seed and the number of tries for all randomised tests. By default every run draws the same cases. The environment
 * variable {@code TRIXEL_TEST_SEED} chooses other cases, and {@code TRIXEL_TEST_EFFORT} multiplies their number.
 */
public final class RandomSearch {
    static final int SEED = setting("TRIXEL_TEST_SEED");
    private static final int EFFORT = setting("TRIXEL_TEST_EFFORT");

    private RandomSearch() {}

    public static Random random() {
        return new Random(SEED);
    }

    public static int tries(int usual) {
        return Math.multiplyExact(usual, EFFORT);
    }

    /** One for each try, so that a failure can name its own. */
    public static IntStream seeds(int usualCount) {
        return new SplittableRandom(SEED).ints(tries(usualCount));
    }

    private static int setting(String name) {
        return Integer.parseInt(System.getenv().getOrDefault(name, "1"));
    }
}
