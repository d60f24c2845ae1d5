package org.trixel.node.admin;

import static org.trixel.node.auth.AccessRole.OPERATOR;

import java.time.Duration;
import java.util.UUID;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.state.RetentionRegistry;
import org.trixel.model.federation.Feature;
import org.trixel.model.time.RetentionPolicy;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.node.rpc.Witnesses;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.Committed;
import org.trixel.protocol.v1.DropRequest;
import org.trixel.protocol.v1.RestoreRequest;
import org.trixel.protocol.v1.RetainRequest;
import org.trixel.protocol.v1.RetentionStatus;

/**
 * Serves {@code trixel dataset drop}, and {@code trixel retention}, which shows or changes how long versions and jobs
 * are kept. Both only write to the catalog: garbage collection frees the space later.
 */
record RetentionService(Catalog catalog, Witnesses witnesses) {
    void route(RpcRoutes routes) {
        routes.unary(ClientsGrpc.getRestoreDatasetMethod(), OPERATOR, this::restore)
                .audited("dataset restore", RestoreRequest::getDataset)
                .checkedBy(AdminRequests::check);
        routes.unary(ClientsGrpc.getDropDatasetMethod(), OPERATOR, this::drop)
                .audited("dataset drop", DropRequest::getDataset)
                .checkedBy(AdminRequests::check);
        routes.settings(ClientsGrpc.getRetainMethod(), RetainRequest::hasWanted, this::retain)
                .identifiedBy(RetainRequest::getId)
                .audited("retention", _ -> "")
                .checkedBy(AdminRequests::check);
    }

    private Committed drop(DropRequest request) {
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        if (!request.getPurge()) {
            catalog.requireFormat(Feature.RESTORABLE_DROPS, "A drop without --purge", timeout);
        }
        long version = witnesses.confirm(
                timeout,
                () -> catalog.retention()
                        .drop(
                                UUID.fromString(request.getId()),
                                request.getDataset(),
                                request.getSeenVersion(),
                                request.getPurge(),
                                timeout));
        return Committed.newBuilder().setVersion(version).build();
    }

    private Committed restore(RestoreRequest request) {
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        return Committed.newBuilder()
                .setVersion(witnesses.confirm(timeout, () -> catalog.retention().restore(request, timeout)))
                .build();
    }

    private RetentionStatus retain(RetainRequest request) {
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        if (request.hasWanted()) {
            RetentionStatus wanted = request.getWanted();
            RetentionPolicy policy = new RetentionPolicy(
                    Duration.ofMillis(wanted.getVersionsMillis()), Duration.ofMillis(wanted.getJobsMillis()));
            witnesses.confirmDone(timeout, () -> catalog.retention().setPolicy(policy, wanted.getChanges(), timeout));
        } else {
            catalog.sync(timeout);
        }
        RetentionRegistry.State state = catalog.retention().state();
        return RetentionStatus.newBuilder()
                .setVersionsMillis(state.policy().versions().toMillis())
                .setJobsMillis(state.policy().jobs().toMillis())
                .setChanges(state.changes())
                .setOldestVersion(state.oldestVersion())
                .setNewestVersion(state.newestVersion())
                .build();
    }
}
