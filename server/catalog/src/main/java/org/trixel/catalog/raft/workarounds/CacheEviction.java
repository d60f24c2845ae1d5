package org.trixel.catalog.raft.workarounds;

import com.google.common.util.concurrent.Uninterruptibles;
import org.apache.ratis.protocol.RaftGroupMemberId;

/**
 * The thread with which Ratis trims its cache of log entries. To close the log, Ratis takes the log's lock and then waits
 * for that thread to end. If the thread wants the lock just then, neither ever goes on. So it has to end earlier.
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
