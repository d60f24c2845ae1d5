package org.trixel.catalog.peer;

import com.google.common.collect.Comparators;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.trixel.protocol.rpc.IdleTimeout;

/**
 * Exponential backoff for one write of a {@link CommandWriter}, while the same leader keeps failing it. A new leader,
 * or a new way to it, is tried at once.
 */
final class LeaderBackoff {
    private static final Duration MIN_PAUSE = Duration.ofMillis(50);
    private static final Duration MAX_PAUSE = Duration.ofMillis(800);

    private @Nullable WriteRoute failing;
    private Duration pause = MIN_PAUSE;
    private IdleTimeout rest = new IdleTimeout(Duration.ZERO);

    boolean allows(WriteRoute route) {
        return !route.equals(failing) || rest.isOver();
    }

    void failed(WriteRoute route) {
        pause = route.equals(failing) ? Comparators.min(pause.multipliedBy(2), MAX_PAUSE) : MIN_PAUSE;
        failing = route;
        rest = new IdleTimeout(pause);
    }
}
