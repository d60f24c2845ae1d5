package org.trixel.catalog.peer;

import static com.google.common.base.Preconditions.checkState;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.trixel.catalog.migration.EarlierLog;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.raft.RaftVoter;
import org.trixel.catalog.state.tables.MemberRegistry;
import org.trixel.catalog.state.tables.StateFormat;
import org.trixel.catalog.v1.Bootstrap;
import org.trixel.catalog.v1.CatalogPeerGrpc;
import org.trixel.catalog.v1.CopyStateRequest;
import org.trixel.catalog.v1.DescribePeerRequest;
import org.trixel.catalog.v1.Description;
import org.trixel.catalog.v1.FollowReply;
import org.trixel.catalog.v1.FollowRequest;
import org.trixel.catalog.v1.LogTail;
import org.trixel.catalog.v1.ProposeReply;
import org.trixel.catalog.v1.ProposeRequest;
import org.trixel.catalog.v1.ReadByQuorumReply;
import org.trixel.catalog.v1.ReadByQuorumRequest;
import org.trixel.catalog.v1.ReadTailRequest;
import org.trixel.catalog.v1.ResumeReply;
import org.trixel.catalog.v1.ResumeRequest;
import org.trixel.catalog.v1.Standing;
import org.trixel.catalog.v1.StatePage;
import org.trixel.catalog.v1.SurveyRequest;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.protocol.Release;

/**
 * The gRPC service that answers other nodes' catalogs, apart from Raft's own messages. It describes this node, takes
 * proposals if this node leads and else forwards them, serves committed entries to learners by long polling, and streams the whole state to a
 * node that is too far behind. All calls but {@code Describe}, {@code Survey} and {@code Resume} are refused unless they name this node's bootstrap.
 */
public final class CatalogService extends CatalogPeerGrpc.CatalogPeerImplBase {
    /** The writer gives a proposal up sooner, or sends it again. */
    private static final Duration MAX_FORWARD_TIME = Duration.ofMinutes(2);

    static final Duration COPY_STALL = Duration.ofSeconds(20);

    private interface Handler {
        void run() throws Exception;
    }

    private final CatalogNodeContext node;
    private final CatalogPeerClient peers;
    private final LongPolls polls;
    private final QuorumReads quorumReads;
    private final Function<ResumeRequest, ResumeReply> resume;
    private final Executor threads;

    public CatalogService(
            CatalogNodeContext node,
            CatalogPeerClient peers,
            LongPolls polls,
            QuorumReads quorumReads,
            Function<ResumeRequest, ResumeReply> resume,
            Executor threads) {
        this.peers = peers;
        this.polls = polls;
        this.quorumReads = quorumReads;
        this.resume = resume;
        this.node = node;
        this.threads = threads;
    }

    @Override
    public void describe(DescribePeerRequest request, StreamObserver<Description> reply) {
        handleAtOnce(reply, () -> {
            checkAddressee(request.getAddressee());
            node.revocations().addAll(request.getRevocationsList());
            if (request.hasAskerAddress()) {
                node.noteCaller(MemberRegistry.memberOf(request.getAskerAddress()));
            }
            if (request.getOffersSeat()) {
                node.offer().renew();
            }
            if (request.getWithdrawsSeat()
                    && request.getStalledSeatsList()
                            .contains(node.identity().seat().id())) {
                node.offer().backOff();
            }
            node.noteProgressOf(request);
            node.blankCallers().note(request.getAsker().getNode(), request.getAskerIsBlank());
            complete(reply, describe(request));
        });
    }

    @Override
    public void propose(ProposeRequest request, StreamObserver<ProposeReply> reply) {
        CompletableFuture<Void> abandoned = new CompletableFuture<>();
        ((ServerCallStreamObserver<ProposeReply>) reply).setOnCancelHandler(() -> abandoned.complete(null));
        handleAtOnce(reply, () -> {
            checkBootstrap(request.getBootstrapId());
            CompletableFuture<ProposeReply> proposed = proposeOrForward(request);
            var _ = abandoned.thenRun(() -> proposed.cancel(false));
            var _ = proposed.whenComplete((answer, failure) -> {
                if (failure == null) {
                    complete(reply, answer);
                } else {
                    fail(reply, failure);
                }
            });
        });
    }

    private CompletableFuture<ProposeReply> proposeOrForward(ProposeRequest request) {
        Optional<Member> leader = request.getForward()
                ? node.federation().find(node.leader()).filter(other -> !other.equals(node.self()))
                : Optional.empty();
        if (leader.isEmpty()) {
            return node.propose(request.getProposal());
        }
        ProposeRequest direct = request.toBuilder().clearForward().build();
        return peers.call(leader.get(), MAX_FORWARD_TIME, (stub, reply) -> stub.propose(direct, reply));
    }

    @Override
    public void follow(FollowRequest request, StreamObserver<FollowReply> reply) {
        handleAtOnce(reply, () -> {
            checkBootstrap(request.getBootstrapId());
            checkState(
                    !EarlierLog.isFromEarlierRelease(node.identity().bootstrap().orElseThrow(), request),
                    "%s runs a later release",
                    node.self());
            polls.add(
                    request.getAfterIndex(),
                    news -> handleAtOnce(reply, () -> complete(reply, answer(request, news.get()))));
        });
    }

    private FollowReply answer(FollowRequest request, LongPolls.News news) {
        // This node may have joined a recovered catalog meanwhile.
        checkBootstrap(request.getBootstrapId());
        if (news.isAhead()) {
            checkMembers(request);
        }
        FollowReply.Builder answer = FollowReply.newBuilder()
                .addAllEntries(news.entries())
                .setTooFarBehind(news.isAhead() && news.entries().isEmpty())
                .setLeader(node.leader());
        if (answer.getTooFarBehind()) {
            node.replica().historyOf(request.getVersion()).ifPresent(answer::setVersionHistory);
        }
        return answer.build();
    }

    @Override
    public void readTail(ReadTailRequest request, StreamObserver<LogTail> reply) {
        handleAtOnce(reply, () -> {
            checkBootstrap(request.getBootstrapId());
            LogTail tail = quorumReads.ownTail(request.getSeatsList());
            checkBootstrap(request.getBootstrapId());
            complete(reply, tail);
        });
    }

    @Override
    public void readByQuorum(ReadByQuorumRequest request, StreamObserver<ReadByQuorumReply> reply) {
        handleAtOnce(reply, () -> {
            checkBootstrap(request.getBootstrapId());
            var _ = quorumReads
                    .runRound()
                    .thenAccept(answer -> handleAtOnce(reply, () -> {
                        checkBootstrap(request.getBootstrapId());
                        complete(reply, answer);
                    }));
        });
    }

    @Override
    public void copyState(CopyStateRequest request, StreamObserver<StatePage> reply) {
        ServerCallStreamObserver<StatePage> stream = (ServerCallStreamObserver<StatePage>) reply;
        Semaphore wakeUps = new Semaphore(0);
        stream.setOnReadyHandler(wakeUps::release);
        stream.setOnCancelHandler(wakeUps::release);
        handleApart(reply, () -> {
            checkBootstrap(request.getBootstrapId());
            node.replica().export(page -> {
                awaitRoom(stream, wakeUps);
                stream.onNext(page);
            });
            checkBootstrap(request.getBootstrapId());
            stream.onCompleted();
        });
    }

    @Override
    public void survey(SurveyRequest request, StreamObserver<Standing> reply) {
        handleAtOnce(reply, () -> {
            checkAddressee(request.getAddressee());
            queue(request, reply);
        });
    }

    @Override
    public void resume(ResumeRequest request, StreamObserver<ResumeReply> reply) {
        handleAtOnce(reply, () -> complete(reply, resume.apply(request)));
    }

    private void queue(SurveyRequest request, StreamObserver<Standing> reply) {
        CompletableFuture<Standing> standing = node.recovery().submit(request);
        ((ServerCallStreamObserver<Standing>) reply).setOnCancelHandler(() -> standing.cancel(false));
        var _ = standing.whenComplete((answer, failure) -> {
            if (failure == null) {
                complete(reply, answer);
            } else {
                fail(reply, failure);
            }
        });
    }

    private Description describe(DescribePeerRequest request) {
        NodeIdentity identity = node.identity();
        // Before the index, so that the answer has no removal from beyond that.
        Federation federation = node.federation();
        Optional<Bootstrap> bootstrap = identity.bootstrap();
        String seat =
                new VoterSeat(request.getAsker().getNode(), request.getAsker().getDisk()).id();
        long heard = node.voter()
                .filter(RaftVoter::isAlive)
                .map(voter -> voter.acknowledged().get(seat))
                .orElse(-1L);
        Description.Builder description = Description.newBuilder()
                .setDisk(identity.seat().disk())
                .setBootstrapId(bootstrap.map(Bootstrap::getId).orElse(""))
                .setIndex(node.replica().index())
                .setHoldsPieces(node.pieces().exist())
                .setLeader(node.leader())
                .setRegistered(node.replica().isRegistered(identity.registration()))
                .setStart(identity.registration())
                .setRelease(Release.NAME)
                .setNewestFormat(StateFormat.NEWEST)
                .addAllRevocations(node.revocations().beyond(request.getRevokedList()))
                .addAllRevokedOnDisk(node.revocations().namesOnDisk())
                .putAllRoundTripMicros(node.distances().bySite())
                .setRunsRaft(node.voter().isPresent())
                .setDeclinesSeat(node.offer().isDeclined())
                .setAskerHasLeft(federation
                        .find(request.getAsker().getNode())
                        .filter(federation::hasLeft)
                        .isPresent())
                .setAskerIsRolledBack(node.replica().isRolledBack(request.getAsker()))
                .setAskerAcknowledged(Math.max(heard, node.replica().head().getAcknowledgedOrDefault(seat, -1)));
        federation.formerMembers().forEach(former -> description.addFormerMembers(former.name()));
        bootstrap.map(CatalogLineage::origin).ifPresent(description::setOrigin);
        bootstrap
                .filter(own -> CatalogLineage.ORDER.compare(own.getRecovery(), request.getRecovery()) > 0)
                .ifPresent(description::setSuccessor);
        node.testimony()
                .filter(testimony -> testimony.getDisk().equals(description.getDisk()))
                .ifPresent(description::setTestimony);
        if (request.getWantsBootstrap()) {
            // A node stops unless its bootstrap's federation is its own.
            Bootstrap.Builder known = bootstrap
                    .map(Bootstrap::toBuilder)
                    .orElseGet(() -> Bootstrap.newBuilder().addAllFederation(node.federationText()));
            boolean isSame = request.hasFederationHash() && request.getFederationHash() == node.federationHash();
            description.setHasSameFederation(isSame).setBootstrap(isSame ? known.clearFederation() : known);
        }
        if (request.getWantsBlankCallers()) {
            description.addAllBlankCallers(node.blankCallers().names());
        }
        return description.build();
    }

    /** A new node may have been given the address of a lost one. What it says of its disk must not pass for that one's. */
    private void checkAddressee(String name) {
        checkState(name.isEmpty() || name.equals(node.self().name()), "This is %s, not %s", node.self(), name);
    }

    /** A log that is ahead of the asker's, and lacks one of its changes of members, is another. It would stop the asker. */
    private void checkMembers(FollowRequest request) {
        Federation federation = node.federation();
        checkState(
                request.getFormerMembersList().stream().allMatch(federation::hasLeft),
                "%s lacks a removal, so its log is false",
                node.self());
        String newest = request.getNewestMember();
        checkState(
                newest.isEmpty() || federation.find(newest).isPresent(),
                "%s has never had the member %s, so one of the two has another history, as after a restore",
                node.self(),
                newest);
    }

    private void checkBootstrap(String id) {
        checkState(
                !id.isEmpty() && id.equals(node.identity().bootstrapId()),
                "%s is not part of that catalog",
                node.self());
    }

    private static void awaitRoom(ServerCallStreamObserver<?> stream, Semaphore wakeUps) {
        try {
            while (!stream.isReady()) {
                checkState(
                        !stream.isCancelled() && wakeUps.tryAcquire(COPY_STALL.toMillis(), TimeUnit.MILLISECONDS),
                        "The reader is gone");
            }
        } catch (InterruptedException e) {
            throw TrixelException.interrupted();
        }
    }

    private static void handleAtOnce(StreamObserver<?> reply, Handler handler) {
        try {
            handler.run();
        } catch (Exception e) {
            fail(reply, e);
        }
    }

    /** For a copy of the state, which waits for its reader. */
    private void handleApart(StreamObserver<?> reply, Handler handler) {
        try {
            threads.execute(() -> handleAtOnce(reply, handler));
        } catch (RejectedExecutionException closed) {
            fail(reply, closed);
        }
    }

    private static <R> void complete(StreamObserver<R> reply, R answer) {
        reply.onNext(answer);
        reply.onCompleted();
    }

    private static void fail(StreamObserver<?> reply, Throwable failure) {
        reply.onError(Status.UNAVAILABLE.withDescription(failure.toString()).asException());
    }
}
