package org.trixel.catalog.raft.workarounds;

import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;

/**
 * Ends a transfer of the lead that failed at once, as one to a voter without an appender does. Ratis fails the request but
 * leaves it pending, with no timeout, and refuses all writes while one is.
 */
public final class FailedTransfers {
    private FailedTransfers() {}

    /** To be called once a request has its outcome, whichever that is. */
    public static void end(RaftServer.Division division, TransferLeadershipRequest request) {
        Object transfers = RatisInternals.get(division, "transferLeadership");
        clear((AtomicReference<?>) RatisInternals.get(transfers, "pending"), request.getCallId());
    }

    private static <T> void clear(AtomicReference<T> pending, long call) {
        T transfer = pending.get();
        if (transfer != null
                && ((TransferLeadershipRequest) RatisInternals.get(transfer, "request")).getCallId() == call) {
            pending.compareAndSet(transfer, null);
        }
    }
}
