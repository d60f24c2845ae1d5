package org.trixel.simulation.world;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** The seeded random number generator from which every random choice of one schedule is drawn. */
public final class Dice {
    private final SplittableRandom random;

    Dice(long seed) {
        random = new SplittableRandom(seed);
    }

    public long next() {
        return random.nextLong();
    }

    /** Both included. */
    public int between(int min, int max) {
        return random.nextInt(min, max + 1);
    }

    public boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    /** As likely in one order of magnitude as in another. */
    public Duration millis(double min, double max) {
        return Duration.ofNanos((long) (1e6 * min * StrictMath.pow(max / min, random.nextDouble())));
    }

    public <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    public <T> List<T> shuffled(Collection<T> items) {
        List<T> list = new ArrayList<>(items);
        Collections.shuffle(list, random);
        return list;
    }
}
