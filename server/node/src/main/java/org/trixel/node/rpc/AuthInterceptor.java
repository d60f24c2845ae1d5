package org.trixel.node.rpc;

import io.grpc.Attributes;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.trixel.catalog.v1.CatalogPeerGrpc;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.RpcFailures;
import org.trixel.protocol.security.AccessToken;
import org.trixel.protocol.security.TlsContexts;
import org.trixel.protocol.security.TokenHashes;
import org.trixel.protocol.v1.ClientsGrpc;

/** Lets a call in before its request is read. A member's certificate opens every service; a token only the clients',
 * where the calls that take ready-cut pieces need the loader's token as well. */
public final class AuthInterceptor implements ServerInterceptor {
    public static final Context.Key<Member> CALLER = Context.key("caller");

    private static final Set<String> LOADER_CALLS = Set.of(
            ClientsGrpc.getReplicateMethod().getFullMethodName(),
            ClientsGrpc.getMergeSealsMethod().getFullMethodName(),
            ClientsGrpc.getRenewMethod().getFullMethodName(),
            ClientsGrpc.getAbandonMethod().getFullMethodName(),
            ClientsGrpc.getCommitMethod().getFullMethodName());

    private final Supplier<Federation> members;
    private final Member self;
    private final TokenHashes tokens;

    public AuthInterceptor(Supplier<Federation> members, Member self, TokenHashes tokens) {
        this.members = members;
        this.self = self;
        this.tokens = tokens;
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        Optional<String> name = nameOf(call.getAttributes());
        MethodDescriptor<Q, R> method = call.getMethodDescriptor();
        if (name.isEmpty() && !ClientsGrpc.SERVICE_NAME.equals(method.getServiceName())) {
            return refuse(call, ErrorCode.BAD_TOKEN, "Only the federation's own nodes may make this call.");
        }
        if (name.isEmpty() && !hasToken(headers)) {
            return refuse(
                    call,
                    ErrorCode.BAD_TOKEN,
                    "The federation does not know this token. Check TRIXEL_TOKEN, or ask the operator for a new one.");
        }
        if (name.isEmpty() && LOADER_CALLS.contains(method.getFullMethodName()) && !hasLoaderToken(headers)) {
            return refuse(
                    call,
                    ErrorCode.BAD_TOKEN,
                    "Only a bulk loader may send pieces that it has cut itself, and the federation does not know this"
                            + " client as one. Check TRIXEL_LOADER_TOKEN, or ask the operator for the loader's token.");
        }
        Federation federation = members.get();
        Optional<Member> peer = name.flatMap(federation::find);
        if (name.isPresent() && !isOpenTo(peer, federation, method)) {
            // Not a refusal of the request: to a caller that has just joined, this node is behind, and another will do.
            return refuse(
                    call,
                    ErrorCode.NODE_UNREACHABLE,
                    "Node %s does not count %s as a member.".formatted(self, name.get()));
        }
        return Contexts.interceptCall(Context.current().withValue(CALLER, peer.orElse(self)), call, headers, next);
    }

    /** A newcomer needs the catalog in order to join. A node that has left may only ask, and is told so. */
    private static boolean isOpenTo(Optional<Member> peer, Federation federation, MethodDescriptor<?, ?> method) {
        return peer.map(known -> !federation.hasLeft(known)
                        || method.getFullMethodName()
                                .equals(CatalogPeerGrpc.getDescribeMethod().getFullMethodName()))
                .orElseGet(() -> CatalogPeerGrpc.SERVICE_NAME.equals(method.getServiceName()));
    }

    /** The name in the certificate that a connection's caller showed, if any. */
    public static Optional<String> nameOf(Attributes connection) {
        SSLSession session = connection.get(Grpc.TRANSPORT_ATTR_SSL_SESSION);
        try {
            return session == null
                    ? Optional.empty()
                    : Optional.of(session.getPeerPrincipal().getName().substring("CN=".length()));
        } catch (SSLPeerUnverifiedException _) {
            return Optional.empty();
        }
    }

    private boolean hasToken(Metadata headers) {
        String header = headers.get(TlsContexts.AUTHORIZATION);
        return header != null
                && header.startsWith(TlsContexts.BEARER)
                && AccessToken.matches(header.substring(TlsContexts.BEARER.length()), tokens.token());
    }

    private boolean hasLoaderToken(Metadata headers) {
        String header = headers.get(TlsContexts.LOADER_TOKEN);
        return header != null && AccessToken.matches(header, tokens.loaderToken());
    }

    private static <Q> ServerCall.Listener<Q> refuse(ServerCall<Q, ?> call, ErrorCode code, String reason) {
        RpcFailures.close(call, new TrixelException(code, "%s", reason));
        return new ServerCall.Listener<>() {};
    }
}
