package org.trixel.simulation.probe;

import java.time.Duration;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.simulation.scenario.Player;

/**
 * A deliberately non-deterministic script, which tests that a divergence is detected and traced to its code: only the
 * first schedule in a JVM starts a thread.
 */
public final class StaticState {
    private static boolean hasStarted;

    private StaticState() {}

    static void main(String[] arguments) {
        Player.playEach(arguments, _ -> {
            InterruptibleWaits.sleep(Duration.ofSeconds(1));
            if (!hasStarted) {
                hasStarted = true;
                Thread.startVirtualThread(() -> {});
            }
            InterruptibleWaits.sleep(Duration.ofSeconds(1));
        });
    }
}
