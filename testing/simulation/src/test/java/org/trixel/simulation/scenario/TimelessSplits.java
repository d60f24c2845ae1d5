package org.trixel.simulation.scenario;

import java.nio.file.Path;

/**
 * Plays {@link Scenario}s in which timeless tiles are split and moved, with the buckets of the same trixels, and most
 * requests concern the mask or long steps. At the end, the worst loss strikes while such a split is pending.
 */
public final class TimelessSplits {
    private TimelessSplits() {}

    static void main(String[] arguments) {
        Path folder = Path.of(arguments[0]);
        Player.playEach(
                arguments,
                director -> new Scenario(director, folder, Growth::drawWithSplits, (nemesis, _) -> nemesis.strike())
                        .playWithTimelessSplits());
    }
}
