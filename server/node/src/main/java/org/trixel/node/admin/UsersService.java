package org.trixel.node.admin;

import static com.google.common.base.Preconditions.checkArgument;
import static org.trixel.node.auth.AccessRole.OPERATOR;
import static org.trixel.node.auth.AccessRole.WRITER;

import com.google.common.base.Ascii;
import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.trixel.catalog.Catalog;
import org.trixel.model.federation.Feature;
import org.trixel.model.user.UserNames;
import org.trixel.node.rpc.RequestChecks;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.node.rpc.Witnesses;
import org.trixel.protocol.v1.AuditPage;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.ListRequest;
import org.trixel.protocol.v1.RightsChange;
import org.trixel.protocol.v1.RightsReply;
import org.trixel.protocol.v1.RightsRequest;
import org.trixel.protocol.v1.UserChange;
import org.trixel.protocol.v1.UserList;
import org.trixel.protocol.v1.UserReply;
import org.trixel.protocol.v1.UserRequest;

/** Serves {@code trixel user}, {@code trixel audit}, and the commands that change the rights to a dataset. */
record UsersService(Catalog catalog, Witnesses witnesses) {
    private static final Pattern SHA_256 = Pattern.compile("[0-9a-f]{64}");
    private static final Duration MAX_TELLING_TIME = Duration.ofSeconds(5);

    void route(RpcRoutes routes) {
        routes.unary(ClientsGrpc.getChangeUserMethod(), OPERATOR, this::changeUser)
                .checkedBy(UsersService::check)
                .audited(
                        request -> "user "
                                + Ascii.toLowerCase(
                                        request.getChange().getKindCase().name()),
                        request -> request.getChange().getName());
        routes.unary(ClientsGrpc.getChangeRightsMethod(), WRITER, this::changeRights)
                .checkedBy(UsersService::check)
                .audited(UsersService::wordsOf, request -> request.getChange().getDataset());
        routes.unary(ClientsGrpc.getListUsersMethod(), OPERATOR, this::listUsers)
                .checkedBy(AdminRequests::check);
        routes.unary(ClientsGrpc.getReadAuditMethod(), OPERATOR, this::readAudit)
                .checkedBy(AdminRequests::check);
    }

    private UserReply changeUser(UserRequest request) {
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        catalog.requireFormat(Feature.USERS, "Adding or changing a user", timeout);
        long addedAt = witnesses.confirm(timeout, () -> catalog.access().change(request.getChange(), timeout));
        return UserReply.newBuilder().setAddedAt(addedAt).build();
    }

    /** The catalog sees to it that the caller owns the dataset. */
    private RightsReply changeRights(RightsRequest request) {
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        catalog.requireFormat(Feature.USERS, "Changing the rights to a dataset", timeout);
        witnesses.confirmDone(timeout, () -> catalog.access().change(request.getChange(), timeout));
        // A node asks the catalog before it delivers what it knows to be restricted, so only a new restriction must
        // reach it.
        return RightsReply.newBuilder()
                .addAllUnawareNodes(
                        request.getChange().getRestricted()
                                ? witnesses.awaitAllAware(Comparators.min(MAX_TELLING_TIME, timeout.dividedBy(4)))
                                : List.of())
                .build();
    }

    private UserList listUsers(ListRequest request) {
        catalog.sync(Duration.ofMillis(request.getTimeoutMillis()));
        return UserList.newBuilder().addAllUsers(catalog.access().users().all()).build();
    }

    private AuditPage readAudit(ListRequest request) {
        catalog.sync(Duration.ofMillis(request.getTimeoutMillis()));
        return AuditPage.newBuilder()
                .addAllEvents(catalog.access().eventsAfter(request.getAfter()))
                .build();
    }

    private static String wordsOf(RightsRequest request) {
        if (!request.getChange().hasGrant()) {
            return request.getChange().hasNewOwner() ? "dataset transfer" : "dataset restrict";
        }
        return request.getChange().getGrant().getRight() == RightsChange.Right.NONE
                ? "dataset revoke"
                : "dataset grant";
    }

    private static void check(UserRequest request) {
        RequestChecks.checkTimeout(request.getTimeoutMillis());
        UserNames.check(request.getChange().getName());
        if (request.getChange().hasAdd()) {
            UserChange.Add add = request.getChange().getAdd();
            checkToken(add.getTokenSha256());
            if (add.hasExpiresAfterMillis()) {
                checkExpiry(add.getExpiresAfterMillis());
            }
            checkArgument(add.getMaxDatasets() >= 0, "--datasets cannot be negative");
        } else if (request.getChange().hasRenew()) {
            check(request.getChange().getRenew());
        }
    }

    private static void check(UserChange.Renew renewal) {
        RequestChecks.checkId("id", renewal.getId());
        checkArgument(renewal.hasExpiresAfterMillis() || renewal.hasTokenSha256(), "it renews nothing");
        if (renewal.hasTokenSha256()) {
            checkToken(renewal.getTokenSha256());
        }
        if (renewal.hasExpiresAfterMillis()) {
            checkExpiry(renewal.getExpiresAfterMillis());
        }
    }

    static void checkToken(String sha256) {
        checkArgument(SHA_256.matcher(sha256).matches(), "'token_sha256' must be 64 hexadecimal digits");
    }

    private static void checkExpiry(long millis) {
        RequestChecks.checkDuration("--expires", millis);
        checkArgument(millis > 0, "--expires must be longer than 0s");
    }

    private static void check(RightsRequest request) {
        RequestChecks.checkTimeout(request.getTimeoutMillis());
        RequestChecks.checkId("id", request.getChange().getId());
        RequestChecks.checkName("dataset", request.getChange().getDataset());
        if (request.getChange().hasGrant()) {
            UserNames.check(request.getChange().getGrant().getUser());
        } else if (request.getChange().hasNewOwner()) {
            UserNames.check(request.getChange().getNewOwner());
        }
    }
}
