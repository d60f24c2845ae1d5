package org.trixel.catalog.raft.workarounds;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Lets Ratis stop although the thread that applies entries fails just then. Stopping waits until that thread has applied
 * all that is committed. After a failure it applies nothing more, and would spin for ever.
 */
public final class FailedApplier {
    private FailedApplier() {}

    /** To be called by that thread, as it fails. */
    public static void letStop(RaftServer.Division division) {
        Object state = RatisInternals.get(division, "state");
        Object applier = requireNonNull(RatisInternals.call(state, "getStateMachineUpdater"));
        @SuppressWarnings("unchecked")
        AtomicReference<Long> lastToApply = (AtomicReference<Long>) RatisInternals.get(applier, "stopIndex");
        lastToApply.set(RaftLog.INVALID_LOG_INDEX);
    }
}
