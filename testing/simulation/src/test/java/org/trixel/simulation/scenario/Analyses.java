package org.trixel.simulation.scenario;

import java.nio.file.Path;

/** Plays the usual {@link Scenario}s, in which most jobs have stages or running values. */
public final class Analyses {
    private Analyses() {}

    static void main(String[] arguments) {
        Path folder = Path.of(arguments[0]);
        Player.playEach(
                arguments,
                director -> new Scenario(director, folder, Growth::draw, (nemesis, _) -> nemesis.strike())
                        .playWithAnalyses());
    }
}
