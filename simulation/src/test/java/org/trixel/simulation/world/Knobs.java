package org.trixel.simulation.world;

import java.util.List;

/** Sizes that differ from schedule to schedule, so that tiny jobs take the paths of large ones. */
public record Knobs(int cores, int groupsPerChunk) {
    static Knobs draw(Dice dice) {
        return new Knobs(dice.between(1, 3), dice.pick(List.of(4, 8, 8, Integer.MAX_VALUE)));
    }
}
