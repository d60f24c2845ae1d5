package org.trixel.simulation.probe;

import java.time.Duration;
import org.trixel.protocol.rpc.Waits;
import org.trixel.simulation.scenario.Player;

/** A planted lapse of determinism: only the first schedule in a JVM starts a thread. */
public final class StaticState {
    private static boolean hasStarted;

    private StaticState() {}

    static void main(String[] arguments) {
        Player.playEach(arguments, _ -> {
            Waits.sleep(Duration.ofSeconds(1));
            if (!hasStarted) {
                hasStarted = true;
                Thread.startVirtualThread(() -> {});
            }
            Waits.sleep(Duration.ofSeconds(1));
        });
    }
}
