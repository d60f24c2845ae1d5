package org.trixel.catalog.raft.workarounds;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.MemoizedSupplier;

/**
 * Lets Ratis stop although the thread that applies entries fails just then, for whatever reason. Stopping waits until that
 * thread has applied all that is committed. After a failure it applies nothing more, and would spin for ever.
 */
public final class FailedApplier {
    private static final Duration PAUSE = Duration.ofMillis(50);

    private FailedApplier() {}

    /** To be called just before Ratis is closed. It watches in the background, until that thread has ended. */
    public static void letStop(RaftServer.Division division) {
        var lazy =
                (MemoizedSupplier<?>) RatisInternals.get(RatisInternals.get(division, "state"), "stateMachineUpdater");
        if (lazy.isInitialized()) {
            Object applier = lazy.get();
            Thread thread = (Thread) RatisInternals.get(applier, "updater");
            Thread.startVirtualThread(() -> watch(applier, thread));
        }
    }

    private static void watch(Object applier, Thread thread) {
        try {
            while (thread.isAlive() && !thread.join(PAUSE)) {
                // Unless another waits for it, the thread may be closing Ratis itself, and would then wait for itself.
                boolean isWaitedFor = ((AtomicReference<?>) RatisInternals.get(applier, "stopIndex")).get() != null;
                if (isWaitedFor
                        && RatisInternals.get(applier, "state").toString().equals("EXCEPTION")) {
                    RatisInternals.call(applier, "stop");
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
