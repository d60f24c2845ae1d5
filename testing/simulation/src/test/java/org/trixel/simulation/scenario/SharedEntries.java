package org.trixel.simulation.scenario;

import java.nio.file.Path;

/** Plays the usual {@link Scenario}s, in which the leader merges the confirmations of many nodes into one entry. */
public final class SharedEntries {
    private SharedEntries() {}

    static void main(String[] arguments) {
        Path folder = Path.of(arguments[0]);
        Player.playEach(
                arguments,
                director -> new Scenario(director, folder, Growth::draw, (nemesis, _) -> nemesis.strike())
                        .playWithSharedConfirmations());
    }
}
