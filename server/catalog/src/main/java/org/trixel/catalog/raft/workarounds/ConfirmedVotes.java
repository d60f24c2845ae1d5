package org.trixel.catalog.raft.workarounds;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.ratis.grpc.server.GrpcServices;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.jspecify.annotations.Nullable;

/**
 * A second round in each election, since a voter may be restored from a backup while a candidate holds its vote. Once a
 * majority has voted, the candidate asks just those voters whether they still remember, and counts only these answers.
 * So there was a moment at which the whole majority had the term on its disks, and the survey of any voter that forgets
 * later finds it. The argument is in journal/bugs/b01a-frozen-leader.md. This is the candidate's side, a proxy for Ratis's
 * transport. Thread-safe.
 */
public final class ConfirmedVotes implements InvocationHandler {
    /** Marks a request of the second round. Ratis counts its own calls upwards from 0. */
    private static final long CONFIRMATION = -1;

    private final RaftServer server;
    private final GrpcServices transport;
    private final Set<RaftPeerId> voters = new HashSet<>();
    private long term;
    private boolean areMajority;

    private ConfirmedVotes(RaftServer server, GrpcServices transport) {
        this.server = server;
        this.transport = transport;
    }

    public static GrpcServices around(GrpcServices transport, RaftServer server) {
        return (GrpcServices) Proxy.newProxyInstance(
                GrpcServices.class.getClassLoader(),
                new Class<?>[] {GrpcServices.class},
                new ConfirmedVotes(server, transport));
    }

    /** Ratis's own transport, for the code that needs more than its interface. */
    public static GrpcServicesImpl transportOf(RaftServer server) {
        return (GrpcServicesImpl) ((ConfirmedVotes) Proxy.getInvocationHandler(server.getServerRpc())).transport;
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] arguments) throws Throwable {
        if (arguments != null && arguments[0] instanceof RequestVoteRequestProto request && !request.getPreVote()) {
            return askTwice(request);
        }
        try {
            return method.invoke(transport, arguments);
        } catch (InvocationTargetException e) {
            throw e.getCause();
        }
    }

    private RequestVoteReplyProto askTwice(RequestVoteRequestProto request) throws IOException {
        RequestVoteReplyProto vote = transport.requestVote(request);
        if (!vote.getServerReply().getSuccess()) {
            return vote;
        }
        awaitMajorityWith(request);
        RequestVoteRequestProto.Builder again = request.toBuilder();
        again.getServerRequestBuilder().setCallId(CONFIRMATION);
        return transport.requestVote(again.build());
    }

    /** Ratis has a thread for each voter, which it interrupts when the election ends. */
    private synchronized void awaitMajorityWith(RequestVoteRequestProto granted) throws IOException {
        if (granted.getCandidateTerm() > term) {
            term = granted.getCandidateTerm();
            voters.clear();
            areMajority = false;
        }
        if (granted.getCandidateTerm() < term || areMajority) {
            throw new IOException("This vote has come too late to be counted");
        }
        voters.add(RaftPeerId.valueOf(granted.getServerRequest().getReplyId()));
        RaftServer.Division candidate = server.getDivision(
                RaftGroupId.valueOf(granted.getServerRequest().getRaftGroupId().getId()));
        areMajority = Boolean.TRUE.equals(
                RatisInternals.call(candidate.getRaftConf(), "hasMajority", voters, candidate.getId()));
        notifyAll();
        try {
            while (term == granted.getCandidateTerm() && !areMajority) {
                wait();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("The election has ended", e);
        }
        if (term != granted.getCandidateTerm()) {
            throw new IOException("The election has ended");
        }
    }

    /**
     * The voter's side. A request of the second round casts no new vote: it reaches Ratis only as a repeat.
     *
     * @param division empty unless Ratis runs
     */
    public record Guard(Supplier<Optional<RaftServer.Division>> division) implements ServerInterceptor {
        @Override
        public <Q, R> ServerCall.Listener<Q> interceptCall(
                ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
            return new GuardedListener<>(call, next.startCall(call, headers), this::check);
        }

        private Status check(Object message) {
            boolean isForgotten = message instanceof RequestVoteRequestProto request
                    && request.getServerRequest().getCallId() == CONFIRMATION
                    && division.get()
                            .filter(voter -> hasGranted(voter, request))
                            .isEmpty();
            return isForgotten ? Status.ABORTED.withDescription("This voter has no such vote") : Status.OK;
        }

        private static boolean hasGranted(RaftServer.Division voter, RequestVoteRequestProto request) {
            synchronized (voter) {
                return voter.getInfo().getCurrentTerm() == request.getCandidateTerm()
                        && RaftPeerId.valueOf(request.getServerRequest().getRequestorId())
                                .equals(RatisInternals.call(RatisInternals.get(voter, "state"), "getVotedFor"));
            }
        }
    }
}
