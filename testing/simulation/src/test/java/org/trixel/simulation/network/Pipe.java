package org.trixel.simulation.network;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.trixel.simulation.clock.Clock;
import org.trixel.simulation.world.Host;

/**
 * One direction of a {@link Call}. As with TCP, messages keep their order, and messages that meet a partition are
 * delivered when it heals.
 */
final class Pipe {
    private record Message(long dueNanos, Runnable arrival) {}

    private final Links links;
    private final Host from;
    private final Host to;
    private final Queue<Message> underWay = new ArrayDeque<>();

    Pipe(Links links, Host from, Host to) {
        this.links = links;
        this.from = from;
        this.to = to;
    }

    void send(Runnable arrival) {
        underWay.add(new Message(Clock.nanos + links.delay(from, to).toNanos(), arrival));
        if (underWay.size() == 1) {
            awaitFirst();
        }
    }

    private void awaitFirst() {
        to.after(Duration.ofNanos(underWay.element().dueNanos() - Clock.nanos), this::deliverFirst);
    }

    private void deliverFirst() {
        if (!links.isOpen(from, to)) {
            links.afterNextRepair(() -> to.after(links.delay(from, to), this::deliverFirst));
            return;
        }
        Message first = underWay.remove();
        if (!underWay.isEmpty()) {
            awaitFirst();
        }
        first.arrival().run();
    }
}
