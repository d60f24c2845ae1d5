package org.trixel.simulation.world;

import java.time.Duration;
import java.util.List;

/** Tuning parameters that are drawn anew for each schedule, so that tiny jobs take the code paths of large ones. */
public record Knobs(
        int cores,
        int groupsPerChunk,
        int groupsPerBand,
        Duration sweepAfter,
        Duration removalDelay,
        boolean hasLargeResults) {
    static Knobs draw(Dice dice) {
        return new Knobs(
                dice.between(1, 3),
                dice.pick(List.of(4, 8, 8, Integer.MAX_VALUE)),
                dice.pick(List.of(2, 4, Integer.MAX_VALUE)),
                dice.millis(5000, 30_000),
                dice.chance(0.3) ? dice.millis(500, 3000) : Duration.ZERO,
                dice.chance(0.4));
    }

    /** Whether the timeless mask counts as large. It takes no draw of its own. */
    public boolean placesMasks() {
        return cores > 1;
    }
}
