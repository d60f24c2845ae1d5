package org.trixel.simulation.scenario;

import java.nio.file.Path;
import java.util.List;
import org.trixel.simulation.machine.Cluster;

/** Plays the usual {@link Scenario}s at sites so large that calls between them are forwarded, and surveys form trees. */
public final class WideSites {
    private WideSites() {}

    static void main(String[] arguments) {
        Player.playEach(arguments, director -> {
            Cluster cluster = new Cluster(
                    director, Path.of(arguments[0]), director.world().dice().pick(List.of(8, 12)));
            new Scenario(cluster, Growth::draw, (nemesis, _) -> nemesis.strike()).playAndLoseMostOfASite();
        });
    }
}
