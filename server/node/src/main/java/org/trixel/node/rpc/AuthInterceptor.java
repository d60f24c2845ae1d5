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
import java.util.Objects;
import java.util.Optional;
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

/**
 * Authenticates each incoming call and authorises it, before its request is read. A node is known by its TLS
 * certificate, a client by the access token, and a bulk loader by the loader's token as well. The resulting {@link
 * Principal} must be admitted by the {@link AccessRole} that the method was registered with in {@link RpcRoutes}. This
 * is the one place where that is checked.
 */
public final class AuthInterceptor implements ServerInterceptor {
    private static final Context.Key<Principal> CALLER = Context.key("caller");

    private final Supplier<Federation> members;
    private final Member self;
    private final TokenHashes tokens;
    private final RpcRoutes routes;

    public AuthInterceptor(Supplier<Federation> members, Member self, TokenHashes tokens, RpcRoutes routes) {
        this.members = members;
        this.self = self;
        this.tokens = tokens;
        this.routes = routes;
    }

    /** Returns the caller of the call that this thread is starting. Not for the catalog's calls. */
    public static Principal caller() {
        return Objects.requireNonNull(CALLER.get(), "The call was not authenticated");
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        MethodDescriptor<Q, R> method = call.getMethodDescriptor();
        Optional<String> name = nameOf(call.getAttributes());
        Optional<Principal> caller;
        if (name.isEmpty()) {
            caller = clientOf(headers);
        } else {
            Federation federation = members.get();
            Optional<Member> peer = federation.find(name.get());
            if (!isOpenTo(peer, federation, method)) {
                // Not a refusal of the request: to a caller that has just joined, this node is behind, and another
                // will do.
                return refuse(
                        call,
                        ErrorCode.NODE_UNREACHABLE,
                        "Node %s does not count %s as a member.".formatted(self, name.get()));
            }
            if (peer.isEmpty()) {
                // A newcomer is no principal yet, and reaches only the catalog, which asks for none.
                return next.startCall(call, headers);
            }
            caller = peer.map(Principal.Peer::new);
        }
        AccessRole role = routes.roleOf(method);
        if (caller.isEmpty() || !role.admits(caller.get())) {
            return refuse(call, ErrorCode.BAD_TOKEN, refusal(role, caller));
        }
        return Contexts.interceptCall(Context.current().withValue(CALLER, caller.get()), call, headers, next);
    }

    private Optional<Principal> clientOf(Metadata headers) {
        if (!hasToken(headers)) {
            return Optional.empty();
        }
        return Optional.of(hasLoaderToken(headers) ? new Principal.BulkLoader() : new Principal.Client());
    }

    private static String refusal(AccessRole role, Optional<Principal> caller) {
        if (role == AccessRole.PEER) {
            return "Only the federation's own nodes may make this call.";
        }
        return caller.isEmpty()
                ? "The federation does not know this token. Check TRIXEL_TOKEN, or ask the operator for a new one."
                : "Only a bulk loader may send pieces that it has cut itself, and the federation does not know this"
                        + " client as one. Check TRIXEL_LOADER_TOKEN, or ask the operator for the loader's token.";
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
