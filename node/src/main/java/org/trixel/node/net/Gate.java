package org.trixel.node.net;

import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.StatusRuntimeException;
import java.util.HashMap;
import java.util.Map;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.Failures;
import org.trixel.protocol.security.Tls;
import org.trixel.protocol.security.Token;
import org.trixel.protocol.v1.ClientsGrpc;

/** Lets a call in before its request is read. A node's certificate opens every service; a token only the clients'. */
final class Gate implements ServerInterceptor {
    static final Context.Key<Member> CALLER = Context.key("caller");

    private final Map<String, Member> membersBySubject = new HashMap<>();
    private final Member self;
    private final String tokenSha256;

    Gate(Federation federation, Member self, String tokenSha256) {
        federation.members().forEach(member -> membersBySubject.put("CN=" + member.name(), member));
        this.self = self;
        this.tokenSha256 = tokenSha256;
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        Member peer = peerOf(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
        if (peer == null
                && !ClientsGrpc.SERVICE_NAME.equals(call.getMethodDescriptor().getServiceName())) {
            return refuse(call, "Only the federation's own nodes may make this call.");
        }
        if (peer == null && !hasToken(headers)) {
            return refuse(
                    call,
                    "The federation does not know this token. Check TRIXEL_TOKEN, or ask the operator for a new one.");
        }
        return Contexts.interceptCall(
                Context.current().withValue(CALLER, peer == null ? self : peer), call, headers, next);
    }

    private @Nullable Member peerOf(@Nullable SSLSession session) {
        try {
            return session == null
                    ? null
                    : membersBySubject.get(session.getPeerPrincipal().getName());
        } catch (SSLPeerUnverifiedException _) {
            return null;
        }
    }

    private boolean hasToken(Metadata headers) {
        String header = headers.get(Tls.AUTHORIZATION);
        return header != null
                && header.startsWith(Tls.BEARER)
                && Token.matches(header.substring(Tls.BEARER.length()), tokenSha256);
    }

    private static <Q> ServerCall.Listener<Q> refuse(ServerCall<Q, ?> call, String reason) {
        StatusRuntimeException refusal = Failures.encode(new TrixelException(ErrorCode.BAD_TOKEN, "%s", reason));
        call.close(refusal.getStatus(), refusal.getTrailers());
        return new ServerCall.Listener<>() {};
    }
}
