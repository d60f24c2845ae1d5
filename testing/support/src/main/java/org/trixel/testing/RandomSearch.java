package org.trixel.testing;

import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * How random tests draw their cases. They draw the same ones in every run, unless {@code TRIXEL_TEST_SEED} asks for
 * others, or {@code TRIXEL_TEST_EFFORT} for so many times more.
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
