package org.trixel.simulation.scenario;

import java.nio.file.Path;

/**
 * Plays {@link Scenario}s in which three events always meet: a change of members, any fault, and the return of several
 * old or empty disks at once. The usual schedules seldom draw them together.
 */
public final class Overlaps {
    private Overlaps() {}

    static void main(String[] arguments) {
        Path folder = Path.of(arguments[0]);
        Player.playEach(
                arguments,
                director -> new Scenario(
                                director, folder, Growth::drawWithChangeOfMembers, Nemesis::restoreDuringAFaultAt)
                        .play());
    }
}
