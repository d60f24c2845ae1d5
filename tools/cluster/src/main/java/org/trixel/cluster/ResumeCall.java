package org.trixel.cluster;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.trixel.catalog.v1.CatalogPeerGrpc;
import org.trixel.catalog.v1.ResumeReply;
import org.trixel.catalog.v1.ResumeRequest;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.node.NodeConfig;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.protocol.security.NodeCredentials;
import org.trixel.protocol.security.TlsContexts;

/**
 * Gives one node the operator's list of members. It calls with the copy of that node's key in the operator's folder, and
 * so needs no token: a node whose catalog may be an old one cannot know who is an operator now.
 */
final class ResumeCall implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final String node;
    private final Dialer.CloseableChannel channel;
    private final NodeCredentials credentials;
    private ResumeRequest request;

    ResumeCall(NodeConfig config, String host, List<Member> members) {
        this.node = config.name();
        this.credentials = config.credentials();
        this.request = ResumeRequest.newBuilder()
                .addAllMembers(members.stream().map(Member::name).toList())
                .build();
        try {
            this.channel = Dialer.with(TlsContexts.forPeer(config.credentials()))
                    .dial(host, config.self().port());
        } catch (IOException e) {
            throw new TrixelException(ErrorCode.BAD_FILE, "Cannot read the key of node %s: %s", node, e).causedBy(e);
        }
    }

    /** For a folder that may be an old copy. */
    void addJoinedNames() {
        request = request.toBuilder().addAllMembers(JoinedNames.of(credentials)).build();
    }

    String node() {
        return node;
    }

    /** May be repeated, to see how far the node has come. Empty if it does not answer. */
    Optional<ResumeReply> send() {
        try {
            return Optional.of(CatalogPeerGrpc.newBlockingStub(channel)
                    .withDeadlineAfter(TIMEOUT)
                    .resume(request));
        } catch (StatusRuntimeException e) {
            // A node of the release before needs no permit.
            return Optional.of(ResumeReply.newBuilder()
                            .setReady(true)
                            .setHasCatalog(true)
                            .build())
                    .filter(_ -> e.getStatus().getCode() == Status.Code.UNIMPLEMENTED);
        }
    }

    @Override
    public void close() {
        channel.close();
    }
}
