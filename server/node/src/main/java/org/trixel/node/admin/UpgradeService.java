package org.trixel.node.admin;

import static org.trixel.node.auth.AccessRole.CLIENT;
import static org.trixel.node.auth.AccessRole.OPERATOR;

import java.time.Duration;
import org.trixel.catalog.Catalog;
import org.trixel.model.federation.Feature;
import org.trixel.node.rpc.RequestChecks;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.node.rpc.Witnesses;
import org.trixel.node.rpc.admission.RequestClass;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.UpgradeRequest;
import org.trixel.protocol.v1.UpgradeStatus;

/** Serves {@code trixel upgrade}. */
record UpgradeService(Catalog catalog, Witnesses witnesses) {
    void route(RpcRoutes routes) {
        routes.unary(ClientsGrpc.getShowUpgradeMethod(), CLIENT, request -> catalog.upgradeStatus(timeoutOf(request)))
                .limitedAs(RequestClass.SURVEY)
                .checkedBy(UpgradeService::check);
        routes.unary(ClientsGrpc.getFinalizeUpgradeMethod(), OPERATOR, this::finalizeUpgrade)
                .audited("upgrade finalize", _ -> "")
                .limitedAs(RequestClass.SURVEY)
                .checkedBy(UpgradeService::check);
    }

    private UpgradeStatus finalizeUpgrade(UpgradeRequest request) {
        boolean hadAudit = Feature.USERS.isIn(catalog.view().format());
        UpgradeStatus status = catalog.finalizeUpgrade(timeoutOf(request));
        if (!hadAudit) {
            catalog.access().note("finalize", timeoutOf(request));
        }
        witnesses.awaitSafe(timeoutOf(request));
        return status;
    }

    private static void check(UpgradeRequest request) {
        RequestChecks.checkTimeout(request.getTimeoutMillis());
    }

    private static Duration timeoutOf(UpgradeRequest request) {
        return Duration.ofMillis(request.getTimeoutMillis());
    }
}
