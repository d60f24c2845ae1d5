package org.trixel.catalog.raft.workarounds;

import java.util.Optional;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/**
 * A gRPC interceptor that votes for a voter that has missed a change of seats. In Raft a vote depends on terms and logs
 * alone, and only the candidate's configuration says whose votes count. Ratis also wants the voter's configuration to
 * list them both, which it may come to do only once there is a leader. Where it does not, this class answers, by Raft's
 * rules and with Ratis's own record of terms and votes. A retired seat gains nothing by it, since its log is too short.
 */
public final class VotesAcrossChanges implements ServerInterceptor {
    private final Supplier<Optional<RaftServer.Division>> division;

    /** @param division empty unless Ratis runs */
    public VotesAcrossChanges(Supplier<Optional<RaftServer.Division>> division) {
        this.division = division;
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
            private Optional<RequestVoteRequestProto> request = Optional.empty();

            @Override
            public void onMessage(Q message) {
                if (message instanceof RequestVoteRequestProto vote) {
                    request = Optional.of(vote);
                }
                super.onMessage(message);
            }

            // This is where Ratis would serve the request.
            @Override
            public void onHalfClose() {
                request.flatMap(vote -> division.get().flatMap(voter -> answer(voter, vote)))
                        .ifPresentOrElse(reply -> PreVoteCache.answer(call, reply), super::onHalfClose);
            }
        };
    }

    /** Empty if the request is left to Ratis. */
    private static Optional<RequestVoteReplyProto> answer(RaftServer.Division voter, RequestVoteRequestProto request) {
        RaftRpcRequestProto header = request.getServerRequest();
        RaftPeerId candidate = RaftPeerId.valueOf(header.getRequestorId());
        if (!header.getRaftGroupId()
                .getId()
                .equals(voter.getMemberId().getGroupId().toByteString())) {
            return Optional.empty();
        }
        synchronized (voter) {
            if (!hasMissedChange(voter, candidate)) {
                return Optional.empty();
            }
            Object state = RatisInternals.get(voter, "state");
            TermIndex last = (TermIndex) RatisInternals.call(state, "getLastEntry");
            boolean granted = isAsRecent(TermIndex.valueOf(request.getCandidateLastEntry()), last)
                    && (request.getPreVote()
                            ? !followsAnother(voter.getInfo(), candidate)
                            : castVote(voter, state, candidate, request.getCandidateTerm()));
            return Optional.of(RequestVoteReplyProto.newBuilder()
                    .setServerReply(RaftRpcReplyProto.newBuilder()
                            .setRequestorId(header.getRequestorId())
                            .setReplyId(voter.getId().toByteString())
                            .setRaftGroupId(header.getRaftGroupId())
                            .setCallId(header.getCallId())
                            .setSuccess(granted))
                    .setTerm(voter.getInfo().getCurrentTerm())
                    .setLastEntry((last == null ? TermIndex.INITIAL_VALUE : last).toProto())
                    .build());
        }
    }

    /** A leader that has missed one soon finds that it has no majority, and steps down. */
    private static boolean hasMissedChange(RaftServer.Division voter, RaftPeerId candidate) {
        RaftConfiguration seats = voter.getRaftConf();
        boolean listsBoth =
                JointElections.includes(seats.getCurrentPeers(), candidate) && seats.getPeer(voter.getId()) != null;
        LifeCycle.State stage = voter.getInfo().getLifeCycleState();
        return stage == LifeCycle.State.STARTING
                || (stage == LifeCycle.State.RUNNING
                        && !listsBoth
                        && !voter.getInfo().isLeader());
    }

    private static boolean isAsRecent(TermIndex candidates, @Nullable TermIndex own) {
        return own == null || candidates.compareTo(own) >= 0;
    }

    /** A running voter forgets its leader at its election timeout. One that has yet to get its seat has no timer. */
    private static boolean followsAnother(DivisionInfo voter, RaftPeerId candidate) {
        return voter.getLifeCycleState() == LifeCycle.State.RUNNING
                // One whose elections are paused never forgets it.
                && !voter.isCandidate()
                && voter.getLeaderId() != null
                && !voter.getLeaderId().equals(candidate);
    }

    /** One vote a term, which is on the disk before it is sent. */
    private static boolean castVote(RaftServer.Division voter, Object state, RaftPeerId candidate, long term) {
        if (term > voter.getInfo().getCurrentTerm()) {
            RatisInternals.call(voter, "changeToFollowerAndPersistMetadata", term, false, "candidate:" + candidate);
        }
        Object votedFor = RatisInternals.call(state, "getVotedFor");
        if (term != voter.getInfo().getCurrentTerm()
                || !voter.getInfo().isFollower()
                || (votedFor != null && !votedFor.equals(candidate))) {
            return false;
        }
        RatisInternals.call(state, "grantVote", candidate);
        RatisInternals.call(state, "persistMetadata");
        return true;
    }
}
