package org.trixel.node.admin;

import java.time.Duration;
import java.util.UUID;
import java.util.function.Consumer;
import org.trixel.catalog.Catalog;
import org.trixel.model.federation.Feature;
import org.trixel.node.auth.AccessRole;
import org.trixel.node.auth.Principal;
import org.trixel.node.rpc.RequestChecks;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.node.rpc.Witnesses;
import org.trixel.node.rpc.admission.RequestClass;
import org.trixel.protocol.v1.BackupPart;
import org.trixel.protocol.v1.BackupRequest;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.ReleaseBackupsReply;
import org.trixel.protocol.v1.ReleaseBackupsRequest;

/** Serves {@code trixel backup}. */
record BackupService(Catalog catalog, Witnesses witnesses) {

    void route(RpcRoutes routes) {
        routes.stream(ClientsGrpc.getBackupMethod(), AccessRole.OPERATOR, this::backUp)
                .limitedAs(RequestClass.LARGE_SURVEY)
                .checkedBy(request -> RequestChecks.checkTimeout(request.getTimeoutMillis()));
        routes.unary(ClientsGrpc.getReleaseBackupsMethod(), AccessRole.OPERATOR, this::release)
                .identifiedBy(ReleaseBackupsRequest::getId)
                .audited("backup --release", _ -> "")
                .checkedBy(request -> RequestChecks.checkTimeout(request.getTimeoutMillis()));
    }

    private void backUp(Principal caller, BackupRequest request, Consumer<BackupPart> parts) {
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        UUID id = UUID.randomUUID();
        catalog.requireFormat(Feature.BACKUPS, "A backup", timeout);
        catalog.backups().noteBegun(id, timeout);
        catalog.export(part -> {
            if (part.getFile().isEmpty()) {
                var _ = caller.acting("backup", "", () -> {
                    catalog.backups().noteTaken(id, timeout);
                    return true;
                });
                // A further recovery must not forget that the pieces are held.
                witnesses.awaitSafe(timeout);
            }
            parts.accept(part);
        });
    }

    private ReleaseBackupsReply release(ReleaseBackupsRequest request) {
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        if (request.hasSeenIndex()) {
            catalog.backups().release(request.getSeenIndex(), timeout);
            witnesses.awaitSafe(timeout);
        } else {
            catalog.sync(timeout);
        }
        return ReleaseBackupsReply.newBuilder()
                .setLogIndex(catalog.view().index())
                .build();
    }
}
