package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.catalog.TestFederation.await;

import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc.RaftServerProtocolServiceImplBase;
import org.apache.ratis.thirdparty.io.grpc.Server;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.placement.VoterSeat;

/** A voter is restored from a backup while a candidate holds its vote. */
class ConfirmedVotesTest {
    @TempDir
    Path root;

    @Test
    void aCandidateDoesNotCountAVoteThatHasBeenForgotten() throws Exception {
        ForgetfulVoter voter = new ForgetfulVoter();
        try (FakeLeader others = new FakeLeader(root, new VoterSeat("a1", "candidate"))) {
            Server server = others.listenAsRival(voter);
            try {
                await("it leads, or has stood three times", () -> voter.isLed || voter.terms.size() >= 3);
                assertThat(voter.isLed).isFalse();

                voter.forgets = false;
                await("it leads", () -> voter.isLed);
            } finally {
                server.shutdownNow();
            }
        }
    }

    @Test
    void aVoterConfirmsOnlyAVoteThatItRemembers() throws Exception {
        try (FakeLeader others = new FakeLeader(root, new VoterSeat("a1", "confirming"))) {
            assertThatThrownBy(others.confirmVote(0)::join).hasMessageContaining("no such vote");

            assertThat(others.askForVote(0).join().getServerReply().getSuccess())
                    .isTrue();
            others.restartVoter();

            await(
                    "it confirms",
                    () -> others.confirmVote(0)
                            .handle((reply, _) ->
                                    reply != null && reply.getServerReply().getSuccess())
                            .join());
        }
    }

    /** It grants every vote, and knows nothing of that when it is asked again. */
    private static final class ForgetfulVoter extends RaftServerProtocolServiceImplBase {
        final Set<Long> terms = ConcurrentHashMap.newKeySet();
        volatile boolean forgets = true;
        volatile boolean isLed;

        @Override
        public void requestVote(RequestVoteRequestProto request, StreamObserver<RequestVoteReplyProto> reply) {
            if (!request.getPreVote() && !terms.add(request.getCandidateTerm()) && forgets) {
                reply.onError(Status.ABORTED.asException());
                return;
            }
            RequestVoteReplyProto.Builder vote = RequestVoteReplyProto.newBuilder();
            vote.getServerReplyBuilder()
                    .setReplyId(request.getServerRequest().getReplyId())
                    .setSuccess(true);
            reply.onNext(vote.setTerm(request.getCandidateTerm()).build());
            reply.onCompleted();
        }

        @Override
        public StreamObserver<AppendEntriesRequestProto> appendEntries(StreamObserver<AppendEntriesReplyProto> reply) {
            isLed = true;
            return new FakeLeader.Reply<>();
        }
    }
}
