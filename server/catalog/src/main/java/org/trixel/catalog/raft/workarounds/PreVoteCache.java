package org.trixel.catalog.raft.workarounds;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.jspecify.annotations.Nullable;

/**
 * A gRPC interceptor that answers a repeated pre-vote request from a cache, if this voter has granted it before, so
 * that Ratis does not see it. Ratis restarts its election timer whenever it grants a pre-vote. So candidates that can
 * send but not receive, and ask again and again, would keep all other voters from standing. A pre-vote binds nobody, so
 * no answer here can harm the log.
 */
public final class PreVoteCache implements ServerInterceptor {
    private record Grant(RequestVoteRequestProto request, RequestVoteReplyProto reply) {}

    /** The pre-votes granted since a leader was last heard, by candidate. */
    private final Map<ByteString, Grant> grants = new ConcurrentHashMap<>();

    private final Supplier<Optional<RaftServer.Division>> division;

    /** @param division empty unless Ratis runs */
    public PreVoteCache(Supplier<Optional<RaftServer.Division>> division) {
        this.division = division;
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        Overheard<Q, R> overheard = new Overheard<>(call);
        return new SimpleForwardingServerCallListener<>(next.startCall(overheard, headers)) {
            @Override
            public void onMessage(Q message) {
                if (message instanceof AppendEntriesRequestProto) {
                    grants.clear();
                } else if (message instanceof RequestVoteRequestProto vote && vote.getPreVote()) {
                    overheard.preVote = vote;
                }
                super.onMessage(message);
            }

            // This is where Ratis would serve the request.
            @Override
            public void onHalfClose() {
                Optional.ofNullable(overheard.preVote)
                        .flatMap(PreVoteCache.this::repeat)
                        .ifPresentOrElse(reply -> answer(call, reply), super::onHalfClose);
            }
        };
    }

    private Optional<RequestVoteReplyProto> repeat(RequestVoteRequestProto request) {
        Grant grant = grants.get(request.getServerRequest().getRequestorId());
        if (grant == null || !grant.request().getCandidateLastEntry().equals(request.getCandidateLastEntry())) {
            return Optional.empty();
        }
        RequestVoteReplyProto.Builder reply = grant.reply().toBuilder();
        reply.getServerReplyBuilder().setCallId(request.getServerRequest().getCallId());
        return division.get()
                .filter(self -> !self.getInfo().isLeader() && endsAsItDid(self, grant.reply()))
                .map(self -> reply.setTerm(self.getInfo().getCurrentTerm()).build());
    }

    /** The log has grown if this voter has led meanwhile. */
    private static boolean endsAsItDid(RaftServer.Division self, RequestVoteReplyProto earlier) {
        TermIndex last = self.getRaftLog().getLastEntryTermIndex();
        return last == null || last.toProto().equals(earlier.getLastEntry());
    }

    @SuppressWarnings("unchecked")
    static <R> void answer(ServerCall<?, R> call, RequestVoteReplyProto reply) {
        call.sendHeaders(new Metadata());
        call.sendMessage((R) reply);
        call.close(Status.OK, new Metadata());
    }

    private final class Overheard<Q, R> extends SimpleForwardingServerCall<Q, R> {
        private volatile @Nullable RequestVoteRequestProto preVote;

        Overheard(ServerCall<Q, R> call) {
            super(call);
        }

        @Override
        public void sendMessage(R message) {
            RequestVoteRequestProto request = preVote;
            if (request != null
                    && message instanceof RequestVoteReplyProto reply
                    && reply.getServerReply().getSuccess()) {
                grants.put(request.getServerRequest().getRequestorId(), new Grant(request, reply));
            }
            super.sendMessage(message);
        }
    }
}
