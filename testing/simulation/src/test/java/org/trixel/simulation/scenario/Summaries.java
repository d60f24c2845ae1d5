package org.trixel.simulation.scenario;

import java.nio.file.Path;

/** Plays the usual {@link Scenario}s, in which nodes keep summaries of all that they scan, and users ask the same again. */
public final class Summaries {
    private Summaries() {}

    static void main(String[] arguments) {
        Path folder = Path.of(arguments[0]);
        Player.playEach(
                arguments,
                director -> new Scenario(director, folder, Growth::draw, (nemesis, _) -> nemesis.strike())
                        .playWithSummaries());
    }
}
