package org.trixel.catalog.raft.workarounds;

import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;

/**
 * A gRPC interceptor that keeps a voter from committing an entry that it has not compared with its leader's. An append
 * with no previous entry proves a match only for the entries in it, but Ratis counts one more. So a heartbeat would
 * commit whatever first entry a deposed leader had left, which could then never be replaced. The guard lowers the
 * commit index of such a request to its last entry.
 */
public final class CommitIndexGuard implements RequestInterceptor {
    @Override
    public Object beforeServing(Object request) {
        return request instanceof AppendEntriesRequestProto append ? guarded(append) : request;
    }

    private static AppendEntriesRequestProto guarded(AppendEntriesRequestProto append) {
        long compared = append.hasPreviousLog() ? Long.MAX_VALUE : append.getEntriesCount() - 1;
        return append.getLeaderCommit() <= compared
                ? append
                : append.toBuilder().setLeaderCommit(compared).build();
    }
}
