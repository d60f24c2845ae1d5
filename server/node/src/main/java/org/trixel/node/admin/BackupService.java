package org.trixel.node.admin;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.trixel.catalog.Catalog;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.node.auth.AccessRole;
import org.trixel.node.auth.Principal;
import org.trixel.node.rpc.DuplexStream;
import org.trixel.node.rpc.RequestChecks;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.node.rpc.admission.RequestClass;
import org.trixel.protocol.v1.BackupPart;
import org.trixel.protocol.v1.BackupRequest;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.RecoverFromReply;
import org.trixel.protocol.v1.RecoverFromRequest;
import org.trixel.protocol.v1.RecoverRequest;
import org.trixel.protocol.v1.ReleaseBackupsReply;
import org.trixel.protocol.v1.ReleaseBackupsRequest;

/** Serves {@code trixel backup} and {@code trixel recover --from}. */
record BackupService(Catalog catalog, LossSurvey losses) {
    private static final Duration MAX_UPLOAD_STALL = Duration.ofMinutes(1);

    void route(RpcRoutes routes) {
        routes.stream(ClientsGrpc.getBackupMethod(), AccessRole.OPERATOR, this::backUp)
                .limitedAs(RequestClass.LARGE_SURVEY)
                .checkedBy(request -> RequestChecks.checkTimeout(request.getTimeoutMillis()));
        routes.unary(ClientsGrpc.getReleaseBackupsMethod(), AccessRole.OPERATOR, this::release)
                .audited("backup --release", _ -> "")
                .checkedBy(request -> RequestChecks.checkTimeout(request.getTimeoutMillis()));
        routes.duplex(ClientsGrpc.getRecoverFromMethod(), AccessRole.OPERATOR, this::recover)
                .limitedAs(RequestClass.LARGE_COMMAND)
                .checkedBy(request -> {
                    if (!request.hasPart()) {
                        AdminRequests.check(request.getRequest());
                    }
                });
    }

    private void backUp(Principal caller, BackupRequest request, Consumer<BackupPart> parts) {
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        UUID id = UUID.randomUUID();
        catalog.requireFormat(7, "A backup", timeout);
        catalog.backups().noteBegun(id, timeout);
        catalog.export(part -> {
            if (part.getFile().isEmpty()) {
                var _ = caller.acting("backup", "", () -> {
                    catalog.backups().noteTaken(id, timeout);
                    return true;
                });
            }
            parts.accept(part);
        });
    }

    private ReleaseBackupsReply release(ReleaseBackupsRequest request) {
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        if (request.hasSeenIndex()) {
            catalog.backups().release(request.getSeenIndex(), timeout);
        } else {
            catalog.sync(timeout);
        }
        return ReleaseBackupsReply.newBuilder()
                .setLogIndex(catalog.view().index())
                .build();
    }

    private void recover(Principal caller, DuplexStream<RecoverFromRequest, RecoverFromReply> stream) {
        AtomicReference<RecoverRequest> request = new AtomicReference<>(RecoverRequest.getDefaultInstance());
        RecoverFromReply reply = catalog.recoverFrom(() -> {
            RecoverFromRequest next = stream.poll(MAX_UPLOAD_STALL)
                    .orElseThrow(() -> new TrixelException(
                            ErrorCode.CANCELLED, "The backup stopped arriving. Nothing was changed."));
            request.set(next.getRequest());
            return next;
        });
        RecoverRequest asked = requireNonNull(request.get());
        Duration timeout = Duration.ofMillis(asked.getTimeoutMillis());
        audit(caller, asked.getId(), timeout);
        stream.reply(losses.addTo(reply, timeout));
    }

    private void audit(Principal caller, String request, Duration timeout) {
        try {
            var _ = caller.acting("recover", "", () -> {
                catalog.access().note(request, timeout);
                return true;
            });
        } catch (TrixelException e) {
            // Without a catalog only the federation's own token is known, and the backup may have revoked that.
            if (e.code() != ErrorCode.BAD_TOKEN) {
                throw e;
            }
        }
    }
}
