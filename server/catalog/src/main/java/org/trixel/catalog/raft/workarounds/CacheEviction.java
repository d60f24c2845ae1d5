package org.trixel.catalog.raft.workarounds;

import com.google.common.util.concurrent.Uninterruptibles;
import org.apache.ratis.protocol.RaftGroupMemberId;

/**
 * Avoids a deadlock as Ratis closes its log, by first stopping the thread with which Ratis evicts cached entries. Ratis
 * takes the log's lock and then waits for that thread to end; if the thread wants the lock just then, neither ever goes
 * on. {@code RatisStateMachine} calls this as it closes.
 */
public final class CacheEviction {
    private CacheEviction() {}

    /** Ratis gives no handle on the thread, only a name. */
    public static void stop(RaftGroupMemberId voter) {
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            if (thread.getName().startsWith(voter + "-cacheEviction")) {
                thread.interrupt();
                Uninterruptibles.joinUninterruptibly(thread);
            }
        }
    }
}
