package org.trixel.node.admin;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.state.Authorship;
import org.trixel.catalog.state.tables.UserTable;
import org.trixel.catalog.v1.Author;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.user.UserNames;
import org.trixel.node.auth.AccessRole;
import org.trixel.node.rpc.DuplexStream;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.node.rpc.admission.RequestClass;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.RecoverFromReply;
import org.trixel.protocol.v1.RecoverFromRequest;
import org.trixel.protocol.v1.RecoverReply;
import org.trixel.protocol.v1.RecoverRequest;
import org.trixel.protocol.v1.User;
import org.trixel.protocol.v1.UserChange;

/** Serves {@code trixel recover}. No catalog has a say in who may call it, since this node's may be stale or empty. */
record RecoveryService(Catalog catalog, LossSurvey losses) {
    private static final Duration MAX_UPLOAD_STALL = Duration.ofMinutes(1);

    void route(RpcRoutes routes) {
        routes.unary(ClientsGrpc.getRecoverMethod(), AccessRole.AUTHORITY, this::recover)
                .limitedAs(RequestClass.SURVEY)
                .checkedBy(AdminRequests::check);
        routes.duplex(ClientsGrpc.getRecoverFromMethod(), AccessRole.AUTHORITY, (_, stream) -> recoverFrom(stream))
                .limitedAs(RequestClass.LARGE_COMMAND)
                .checkedBy(request -> {
                    if (!request.hasPart()) {
                        AdminRequests.check(request.getRequest());
                    }
                });
    }

    private RecoverReply recover(RecoverRequest request) {
        RecoverReply reply = catalog.recover(request);
        audit(request);
        RecoverReply recovered = withOperator(reply, request);
        return request.getRestored()
                ? losses.addTo(recovered, Duration.ofMillis(request.getTimeoutMillis()))
                : recovered;
    }

    private void recoverFrom(DuplexStream<RecoverFromRequest, RecoverFromReply> stream) {
        AtomicReference<RecoverRequest> request = new AtomicReference<>(RecoverRequest.getDefaultInstance());
        RecoverFromReply reply = catalog.recoverFrom(() -> {
            RecoverFromRequest next = stream.poll(MAX_UPLOAD_STALL)
                    .orElseThrow(() -> new TrixelException(
                            ErrorCode.CANCELLED, "The backup stopped arriving. Nothing was changed."));
            request.set(next.getRequest());
            return next;
        });
        RecoverRequest asked = Objects.requireNonNull(request.get());
        audit(asked);
        stream.reply(losses.addTo(
                reply.toBuilder()
                        .setRecovered(withOperator(reply.getRecovered(), asked))
                        .build(),
                Duration.ofMillis(asked.getTimeoutMillis())));
    }

    /**
     * The tokens of the kept operators may all have been replaced since, and no revoked one may come back. It waits for no
     * witnesses, who may be too few: only a further recovery can lose this operator, and that adds its own.
     */
    private RecoverReply withOperator(RecoverReply reply, RecoverRequest request) {
        if (!catalog.access().users().isSharedRevoked()
                || request.getOperatorTokenSha256().isEmpty()) {
            return reply;
        }
        UserTable users = catalog.access().users();
        // A command that finishes an interrupted one has a token of its own.
        String name = users.withToken(request.getOperatorTokenSha256())
                .map(added -> added.getUser().getName())
                .orElseGet(() -> LongStream.iterate(reply.getNextVersion(), number -> number + 1)
                        .mapToObj(number -> "recovery-" + number)
                        .filter(free -> users.named(free).isEmpty())
                        .findFirst()
                        .orElseThrow());
        UserChange change = UserChange.newBuilder()
                .setName(name)
                .setAdd(UserChange.Add.newBuilder()
                        .setRole(User.Role.OPERATOR)
                        .setTokenSha256(request.getOperatorTokenSha256()))
                .build();
        Supplier<Long> add = () -> catalog.access().change(change, Duration.ofMillis(request.getTimeoutMillis()));
        long addedAt = knowsAuthority()
                ? Authorship.as(author(UserNames.AUTHORITY, "user add", change.getName()), add)
                : add.get();
        return reply.toBuilder()
                .setOperator(change.getName())
                .setOperatorAddedAt(addedAt)
                .build();
    }

    private boolean knowsAuthority() {
        return Feature.AUTHOR_RIGHTS.isIn(catalog.view().format());
    }

    private static Author author(String user, String action, String target) {
        return Author.newBuilder()
                .setUser(user)
                .setTimeMillis(System.currentTimeMillis())
                .setAction(action)
                .setTarget(target)
                .build();
    }

    /** Before format 8 a note's author must be a user, so there is none if {@code shared} is revoked. */
    private void audit(RecoverRequest request) {
        if (!knowsAuthority() && catalog.access().users().isSharedRevoked()) {
            return;
        }
        Author author = author(knowsAuthority() ? UserNames.AUTHORITY : UserNames.SHARED, "recover", "");
        var _ = Authorship.as(author, () -> {
            catalog.access().note(request.getId(), Duration.ofMillis(request.getTimeoutMillis()));
            return true;
        });
    }
}
