package org.trixel.catalog.raft;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.trixel.catalog.raft.workarounds.GuardedListener;
import org.trixel.catalog.v1.VoterState;

/**
 * Makes an unproven disk behave as if it had the most that it may have forgotten: its <i>floor</i>, which is the newest
 * term and the longest log among the voters. It never votes in that term again, nor follows a leader of an earlier one.
 * Until its own log has reached the floor, it does not stand for election, and votes only for a log that has.
 * Thread-safe.
 */
final class VoteFloor implements ServerInterceptor {
    private volatile VoterState floor;

    /** @param floor {@link VoterStates#EMPTY} for a disk that is proven */
    VoteFloor(VoterState floor) {
        this.floor = floor;
    }

    /** Any floor that a survey has found will do. The node with an earlier one's log may be gone for good. */
    void replace(VoterState floor) {
        this.floor = floor;
    }

    boolean isReachedBy(VoterState state) {
        return VoterStates.BY_LOG.compare(state, floor) >= 0;
    }

    /** Before Ratis loads its term. A vote for itself that it never asks others to join is a vote for nobody. */
    void raiseTerm(RaftStorage storage, RaftPeerId self) throws IOException {
        RaftStorageMetadata vote = storage.getMetadataFile().getMetadata();
        boolean mayVote =
                vote.getVotedFor() == null || vote.getVotedFor().toString().isEmpty();
        if (floor.getTerm() > vote.getTerm() || (floor.getTerm() == vote.getTerm() && floor.getTerm() > 0 && mayVote)) {
            storage.getMetadataFile().persist(RaftStorageMetadata.valueOf(floor.getTerm(), self));
        }
    }

    /** Ratis offers this only once it runs, when it may have stood already. So it takes reflection. */
    static void pauseElections(RaftServer.Division division, boolean paused) {
        try {
            Field field = division.getClass().getDeclaredField("role");
            field.setAccessible(true);
            Method pause = field.getType().getDeclaredMethod("setLeaderElectionPause", boolean.class);
            pause.setAccessible(true);
            pause.invoke(field.get(division), paused);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("This version of Ratis pauses its elections in another way", e);
        }
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        return new GuardedListener<>(call, next.startCall(call, headers), this::check);
    }

    private Status check(Object message) {
        return message instanceof RequestVoteRequestProto vote && !isReachedBy(logOf(vote))
                ? Status.UNAVAILABLE.withDescription("A voter has a longer log")
                : Status.OK;
    }

    private static VoterState logOf(RequestVoteRequestProto vote) {
        return VoterState.newBuilder()
                .setLastTerm(vote.getCandidateLastEntry().getTerm())
                .setLastIndex(vote.getCandidateLastEntry().getIndex())
                .build();
    }
}
