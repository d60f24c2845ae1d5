package org.trixel.node.admin;

import static org.trixel.node.auth.AccessRole.CLIENT;
import static org.trixel.node.auth.AccessRole.OPERATOR;

import java.time.Duration;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.v1.Command;
import org.trixel.model.federation.Feature;
import org.trixel.node.rpc.RequestChecks;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.node.rpc.Witnesses;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.ListRequest;
import org.trixel.protocol.v1.TagList;
import org.trixel.protocol.v1.TagRequest;
import org.trixel.protocol.v1.VersionPage;
import org.trixel.protocol.v1.VersionTag;

/** Serves {@code trixel versions} and {@code trixel tag}. */
record VersionsService(Catalog catalog, Witnesses witnesses) {
    void route(RpcRoutes routes) {
        routes.unary(ClientsGrpc.getListVersionsMethod(), CLIENT, this::listVersions)
                .checkedBy(AdminRequests::check);
        routes.unary(ClientsGrpc.getListTagsMethod(), CLIENT, this::listTags).checkedBy(AdminRequests::check);
        routes.unary(ClientsGrpc.getChangeTagMethod(), OPERATOR, this::changeTag)
                .checkedBy(VersionsService::check)
                .audited(request -> request.getRemove() ? "tag remove" : "tag add", TagRequest::getName);
    }

    private VersionPage listVersions(ListRequest request) {
        catalog.sync(Duration.ofMillis(request.getTimeoutMillis()));
        return VersionPage.newBuilder()
                .addAllVersions(catalog.versions().readableAfter(request.getAfter()))
                .build();
    }

    private TagList listTags(ListRequest request) {
        catalog.sync(Duration.ofMillis(request.getTimeoutMillis()));
        return TagList.newBuilder().addAllTags(catalog.versions().tags()).build();
    }

    private VersionTag changeTag(TagRequest request) {
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        catalog.requireFormat(Feature.TAGS, "A tag", timeout);
        Command.ChangeTag.Builder change = Command.ChangeTag.newBuilder()
                .setRequest(request.getId())
                .setSeenIndex(request.getSeenIndex())
                .setName(request.getName())
                .setRemove(request.getRemove());
        if (!request.getSnapshot().isEmpty()) {
            change.setVersion(catalog.resolveSnapshot(request.getSnapshot(), timeout));
        }
        long version = witnesses.confirm(timeout, () -> catalog.versions().change(change.build(), timeout));
        return VersionTag.newBuilder()
                .setName(request.getName())
                .setSnapshot(version)
                .build();
    }

    private static void check(TagRequest request) {
        RequestChecks.checkTimeout(request.getTimeoutMillis());
        RequestChecks.checkId("id", request.getId());
        RequestChecks.checkName("name", request.getName());
    }
}
