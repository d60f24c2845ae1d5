package org.trixel.catalog.raft.workarounds;

import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;

/**
 * A gRPC interceptor that makes the vote of a voter with an empty log count. Ratis discards it, since the disk may have
 * been wiped. Here a wiped disk has no seat, so this is a first voter that has yet to get an entry. Ratis does count a
 * vote that says nothing of its log.
 */
public final class EmptyLogVotes implements ReplyInterceptor {
    @Override
    public Object beforeSending(Object reply) {
        return reply instanceof RequestVoteReplyProto vote
                        && vote.getLastEntry().getTerm() <= 0
                ? vote.toBuilder().clearLastEntry().build()
                : reply;
    }
}
