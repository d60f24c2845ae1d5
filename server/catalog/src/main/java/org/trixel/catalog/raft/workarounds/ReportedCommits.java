package org.trixel.catalog.raft.workarounds;

import java.util.Optional;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * A gRPC interceptor that makes a follower report its own commit index, which never passes its {@link FlushIndex}.
 * Whenever that moves, Ratis reports the leader's instead. The catalog records the report as what the voter's disk holds,
 * and a log that ends before it costs the voter its seat.
 *
 * @param log empty unless Ratis has it open
 */
public record ReportedCommits(Supplier<Optional<RaftLog>> log) implements ReplyInterceptor {
    @Override
    public Object beforeSending(Object reply) {
        return reply instanceof AppendEntriesReplyProto append ? capped(append) : reply;
    }

    private AppendEntriesReplyProto capped(AppendEntriesReplyProto reply) {
        long committed = log.get().map(RaftLog::getLastCommittedIndex).orElse(RaftLog.INVALID_LOG_INDEX);
        return reply.getFollowerCommit() <= committed
                ? reply
                : reply.toBuilder().setFollowerCommit(committed).build();
    }
}
