package org.trixel.simulation.network;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.trixel.simulation.world.Dice;
import org.trixel.simulation.world.Host;

/**
 * The state of the simulated network: which processes can reach which, with what delay, and how often connections
 * break. Each method that injects a fault returns the action that undoes it.
 */
public final class Links {
    private final Dice dice;
    private final List<BiPredicate<Host, Host>> cuts = new ArrayList<>();
    private final List<Runnable> waitingForRepair = new ArrayList<>();
    private double breaks;
    private double stalls;

    public Links(Dice dice) {
        this.dice = dice;
    }

    public boolean isOpen(Host from, Host to) {
        return from == to || cuts.stream().noneMatch(cut -> cut.test(from, to));
    }

    public Duration delay(Host from, Host to) {
        if (dice.chance(stalls)) {
            return dice.millis(300, 6000);
        }
        return from.site().equals(to.site()) ? dice.millis(0.1, 2) : dice.millis(20, 70);
    }

    /** Whether the next message is lost with its connection. */
    public boolean breaks() {
        return dice.chance(breaks);
    }

    /** Stops messages in the directions that match. */
    public Runnable cut(BiPredicate<Host, Host> directions) {
        cuts.add(directions);
        return () -> {
            cuts.remove(directions);
            List<Runnable> waiting = List.copyOf(waitingForRepair);
            waitingForRepair.clear();
            waiting.forEach(Runnable::run);
        };
    }

    public Runnable breakSome(double share) {
        breaks = share;
        return () -> breaks = 0;
    }

    /** Delays some messages by seconds, which makes healthy nodes suspect. */
    public Runnable stallSome(double share) {
        stalls = share;
        return () -> stalls = 0;
    }

    void afterNextRepair(Runnable action) {
        waitingForRepair.add(action);
    }
}
