package org.trixel.protocol.rpc;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import com.google.common.base.Throwables;
import com.google.common.primitives.Longs;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.security.PinnedTrust;

/**
 * Converts a {@link TrixelException} to a gRPC status and back, so that its code and message cross a call intact. The
 * code travels in the trailer {@code trixel-error}, and any time to retry in {@code trixel-retry-after-millis}. A failure of the transport itself mostly becomes
 * {@code NODE_UNREACHABLE}, on which callers fail over.
 */
public final class RpcFailures {
    private static final Metadata.Key<String> CODE = Metadata.Key.of("trixel-error", Metadata.ASCII_STRING_MARSHALLER);
    private static final Metadata.Key<String> RETRY_AFTER =
            Metadata.Key.of("trixel-retry-after-millis", Metadata.ASCII_STRING_MARSHALLER);
    /** The message travels in a header, escaped, and headers are limited in size. */
    private static final int MAX_MESSAGE = 4000;

    private RpcFailures() {}

    public static StatusRuntimeException encode(TrixelException failure) {
        Metadata trailers = new Metadata();
        trailers.put(CODE, failure.code().name());
        failure.retryAfter().ifPresent(time -> trailers.put(RETRY_AFTER, Long.toString(time.toMillis())));
        Status status = switch (failure.code().kind()) {
            case BAD_INPUT, NOT_FOUND, REFUSED -> Status.INVALID_ARGUMENT;
            case UNAUTHENTICATED -> Status.UNAUTHENTICATED;
            case UNAVAILABLE -> Status.UNAVAILABLE;
            case ABORTED, INTERNAL -> Status.INTERNAL;
        };
        return status.withDescription(Ascii.truncate(String.valueOf(failure.getMessage()), MAX_MESSAGE, "..."))
                .asRuntimeException(trailers);
    }

    /** Ends an incoming call. */
    public static void close(ServerCall<?, ?> call, TrixelException failure) {
        StatusRuntimeException encoded = encode(failure);
        call.close(encoded.getStatus(), encoded.getTrailers());
    }

    static TrixelException decode(String node, Status status, @Nullable Metadata trailers) {
        String code = trailers == null ? null : trailers.get(CODE);
        // A node cancels its work only when it stops, which is no reason for its caller to give up.
        if (trailers != null && code != null && !code.equals(ErrorCode.CANCELLED.name())) {
            TrixelException failure = new TrixelException(
                    Enums.getIfPresent(ErrorCode.class, code).or(ErrorCode.INTERNAL), "%s", status.getDescription());
            return Optional.ofNullable(trailers.get(RETRY_AFTER))
                    .map(Longs::tryParse)
                    .map(millis -> failure.retryAfter(Duration.ofMillis(millis)))
                    .orElse(failure);
        }
        List<Throwable> causes = status.getCause() == null ? List.of() : Throwables.getCausalChain(status.getCause());
        if (causes.stream().anyMatch(PinnedTrust.ForeignAuthority.class::isInstance)) {
            return new TrixelException(
                    ErrorCode.BAD_TOKEN,
                    "The node at %s belongs to another federation than the token or key. Check TRIXEL_URL and TRIXEL_TOKEN, or --folder.",
                    node);
        }
        if (causes.stream()
                .anyMatch(cause -> cause instanceof CertificateExpiredException
                        || cause instanceof CertificateNotYetValidException)) {
            return new TrixelException(
                    ErrorCode.NODE_UNREACHABLE,
                    "The certificate of node %s is out of date (%s). Check this machine's clock. If that is right, the"
                            + " operator must renew it, with 'trixel certificate renew'.",
                    node,
                    causes.getLast().getMessage());
        }
        if (status.getCode() == Status.Code.RESOURCE_EXHAUSTED) {
            return new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "A message to or from %s is too large: %s",
                    node,
                    status.getDescription());
        }
        if (status.getCode() == Status.Code.UNIMPLEMENTED) {
            return new TrixelException(
                    ErrorCode.NODE_UNREACHABLE,
                    "Node %s runs an earlier release, which cannot serve this request. Upgrade it: see docs/operations/upgrades.md.",
                    node);
        }
        String reason =
                causes.isEmpty() ? status.getDescription() : causes.getLast().getMessage();
        return unreachable(node, reason);
    }

    static TrixelException unreachable(String node, @Nullable String reason) {
        return new TrixelException(ErrorCode.NODE_UNREACHABLE, "Node %s does not answer (%s).", node, reason);
    }
}
