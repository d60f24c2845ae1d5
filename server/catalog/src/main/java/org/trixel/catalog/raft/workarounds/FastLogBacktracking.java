package org.trixel.catalog.raft.workarounds;

import java.util.Optional;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Fast log backtracking, as a gRPC interceptor. Where this voter's log conflicts with the leader's, it rewrites the
 * reply so that the leader goes back at once to the voter's last committed entry. Ratis would go back one entry a round
 * trip, sending all later ones each time, and a leader that was cut off under load leaves dozens. The index in such a
 * reply is only a hint: every append is still checked.
 */
public final class FastLogBacktracking implements ReplyInterceptor {
    private final Supplier<Optional<RaftLog>> log;

    /** @param log empty unless Ratis has it open */
    public FastLogBacktracking(Supplier<Optional<RaftLog>> log) {
        this.log = log;
    }

    @Override
    public Object beforeSending(Object reply) {
        return reply instanceof AppendEntriesReplyProto append ? hinted(append) : reply;
    }

    private AppendEntriesReplyProto hinted(AppendEntriesReplyProto reply) {
        RaftLog open =
                reply.getResult() == AppendResult.INCONSISTENCY ? log.get().orElse(null) : null;
        // A log that is merely short says where it ends.
        if (open == null || reply.getNextIndex() >= open.getNextIndex()) {
            return reply;
        }
        long agreed = Math.max(open.getLastCommittedIndex(), open.getSnapshotIndex());
        return reply.toBuilder()
                .setNextIndex(Math.min(reply.getNextIndex(), agreed + 1))
                .build();
    }
}
