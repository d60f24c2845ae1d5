package org.trixel.catalog.raft.workarounds;

import java.util.Optional;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * A gRPC interceptor that keeps a follower's replies from claiming anything past its {@link FlushIndex}.
 *
 * <p>Whenever its commit index moves, Ratis reports the leader's instead. The catalog records the report as what the voter's
 * disk holds, and a log that ends before it costs the voter its seat. And once the log has failed, Ratis acknowledges
 * entries without writing them, if they replace others that were synced.
 *
 * @param log empty unless Ratis has it open
 */
public record ReportedIndices(Supplier<Optional<RaftLog>> log) implements ReplyInterceptor {
    @Override
    public Object beforeSending(Object reply) {
        return reply instanceof AppendEntriesReplyProto append ? capped(refusedUnlessSynced(append)) : reply;
    }

    private AppendEntriesReplyProto refusedUnlessSynced(AppendEntriesReplyProto reply) {
        long synced = log.get().map(RaftLog::getFlushIndex).orElse(RaftLog.INVALID_LOG_INDEX);
        return reply.getResult() != AppendResult.SUCCESS || reply.getMatchIndex() <= synced
                ? reply
                : reply.toBuilder()
                        .setServerReply(reply.getServerReply().toBuilder().setSuccess(false))
                        .setResult(AppendResult.INCONSISTENCY)
                        .setMatchIndex(RaftLog.INVALID_LOG_INDEX)
                        .setNextIndex(synced + 1)
                        .build();
    }

    private AppendEntriesReplyProto capped(AppendEntriesReplyProto reply) {
        long committed = log.get().map(RaftLog::getLastCommittedIndex).orElse(RaftLog.INVALID_LOG_INDEX);
        return reply.getFollowerCommit() <= committed
                ? reply
                : reply.toBuilder().setFollowerCommit(committed).build();
    }
}
