package org.trixel.catalog.raft.workarounds;

import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLSession;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.model.federation.Federation;
import org.trixel.protocol.security.TlsContexts;

/**
 * Access control for the Raft port, as a gRPC interceptor. Ratis serves every certificate that the authority ever signed, and its
 * own client and admin services too. This admits only the four calls that voters need of each other, only from members,
 * and only with a seat of the caller's own as their sender. Each message is checked, since a stream may outlast its
 * caller's membership. Thread-safe.
 *
 * <p>A voter that lags may not know the member that now leads, or the only one that can be elected. So a name that it
 * has never heard of is refused only while the catalog has a leader that it does know. Such a certificate is one that
 * may join in any case. A node that is known to have left, by the replica or by a revocation, is always refused.
 */
public final class CallerGuard implements ServerInterceptor {
    private static final Set<String> VOTERS_CALLS = Set.of(
            RaftServerProtocolServiceGrpc.getRequestVoteMethod().getFullMethodName(),
            RaftServerProtocolServiceGrpc.getStartLeaderElectionMethod().getFullMethodName(),
            RaftServerProtocolServiceGrpc.getAppendEntriesMethod().getFullMethodName(),
            RaftServerProtocolServiceGrpc.getInstallSnapshotMethod().getFullMethodName());

    /** The longest election timeout, unless a starved machine has stretched it. */
    private static final Duration LEADER_SILENCE = Duration.ofSeconds(2);

    private final Supplier<Federation> federation;
    private final Predicate<String> isRevoked;
    private final Supplier<Optional<RaftServer.Division>> division;
    private volatile long knownLeaderHeardNanos = System.nanoTime() - LEADER_SILENCE.toNanos();

    /** @param division empty unless Ratis runs */
    public CallerGuard(
            Supplier<Federation> federation,
            Predicate<String> isRevoked,
            Supplier<Optional<RaftServer.Division>> division) {
        this.federation = federation;
        this.isRevoked = isRevoked;
        this.division = division;
    }

    /** Whether a connection is of a node that is known to have left. */
    public boolean hasLeft(SSLSession session) {
        return TlsContexts.certifiedName(session)
                .filter(federation.get()::hasLeft)
                .isPresent();
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        Optional<String> caller = TlsContexts.certifiedName(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
        if (!VOTERS_CALLS.contains(call.getMethodDescriptor().getFullMethodName())) {
            call.close(Status.PERMISSION_DENIED.withDescription("This port serves only Raft itself"), new Metadata());
            return new ServerCall.Listener<>() {};
        }
        if (caller.filter(this::mayBeMember).isEmpty()) {
            call.close(notAMember(), new Metadata());
            return new ServerCall.Listener<>() {};
        }
        return new GuardedListener<>(call, next.startCall(call, headers), message -> check(caller.get(), message));
    }

    private Status check(String caller, Object message) {
        if (!mayBeMember(caller)) {
            return notAMember();
        }
        String sender = AddresseeGuard.header(message)
                .map(header -> header.getRequestorId().toStringUtf8())
                .orElse("");
        if (!VoterSeat.isIdOf(sender, caller)) {
            return Status.PERMISSION_DENIED.withDescription("The sender is no seat of " + caller);
        }
        if (message instanceof AppendEntriesRequestProto append
                && federation.get().find(caller).isPresent()
                && isCurrent(append.getLeaderTerm())) {
            knownLeaderHeardNanos = System.nanoTime();
        }
        return Status.OK;
    }

    /** A deposed leader that goes on sending must not keep its successor out. */
    private boolean isCurrent(long term) {
        return division.get()
                .filter(self -> term >= self.getInfo().getCurrentTerm())
                .isPresent();
    }

    private boolean mayBeMember(String caller) {
        Federation known = federation.get();
        return !isRevoked.test(caller)
                && known.find(caller).map(member -> !known.hasLeft(member)).orElseGet(() -> !hasKnownLeader());
    }

    private boolean hasKnownLeader() {
        return System.nanoTime() - knownLeaderHeardNanos < LEADER_SILENCE.toNanos()
                || division.get().filter(self -> self.getInfo().isLeaderReady()).isPresent();
    }

    /** As from a voter that is down, so that a new member tries again. */
    private static Status notAMember() {
        return Status.UNAVAILABLE.withDescription("This voter does not count the caller as a member");
    }
}
