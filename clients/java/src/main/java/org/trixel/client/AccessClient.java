package org.trixel.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;
import org.trixel.protocol.security.AccessToken;
import org.trixel.protocol.v1.AuditEvent;
import org.trixel.protocol.v1.AuditPage;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.RightsChange;
import org.trixel.protocol.v1.RightsReply;
import org.trixel.protocol.v1.RightsRequest;
import org.trixel.protocol.v1.User;
import org.trixel.protocol.v1.UserChange;
import org.trixel.protocol.v1.UserReply;
import org.trixel.protocol.v1.UserRequest;

/** The requests about users, their rights to datasets, and the audit. docs/operations/users.md says who may make each. */
public final class AccessClient {
    private final FailoverNodes nodes;
    private final Duration timeout;
    private final Optional<AccessToken> ownToken;

    AccessClient(FailoverNodes nodes, Duration timeout, Optional<AccessToken> ownToken) {
        this.nodes = nodes;
        this.timeout = timeout;
        this.ownToken = ownToken;
    }

    /** Adds a user who never expires, and has the usual quota. */
    public AccessToken addUser(String name, User.Role role) {
        return addUser(name, role, Optional.empty(), OptionalInt.empty());
    }

    /** Returns the user's token. It is drawn here, and the federation keeps only its hash, so it cannot be had again. */
    public AccessToken addUser(String name, User.Role role, Optional<Duration> expiresAfter, OptionalInt maxDatasets) {
        AccessToken token = drawToken();
        UserChange.Add.Builder add = UserChange.Add.newBuilder().setRole(role).setTokenSha256(token.sha256());
        expiresAfter.map(Duration::toMillis).ifPresent(add::setExpiresAfterMillis);
        maxDatasets.ifPresent(add::setMaxDatasets);
        return token.withIndex(
                change(UserChange.newBuilder().setName(name).setAdd(add)).getAddedAt());
    }

    /** Makes a user's token good for so long from now, even if it has expired. */
    public void renewUser(String name, Duration expiresAfter) {
        renew(name, UserChange.Renew.newBuilder().setExpiresAfterMillis(expiresAfter.toMillis()));
    }

    /** Gives another user a new token in place of the old. Unless a time is given, it expires when that would have. */
    public AccessToken replaceToken(String name, Optional<Duration> expiresAfter) {
        AccessToken token = drawToken();
        UserChange.Renew.Builder renewal = UserChange.Renew.newBuilder().setTokenSha256(token.sha256());
        expiresAfter.map(Duration::toMillis).ifPresent(renewal::setExpiresAfterMillis);
        return token.withIndex(renew(name, renewal).getAddedAt());
    }

    /** For good: the name is never used again. The user's datasets stay. */
    public void revokeUser(String name) {
        change(UserChange.newBuilder().setName(name).setRevoke(UserChange.Revoke.getDefaultInstance()));
    }

    /** In order of name, the revoked ones too. */
    public List<User> users() {
        return nodes.list(ClientsGrpc.getListUsersMethod(), 0, timeout).getUsersList();
    }

    /** Oldest first. */
    public List<AuditEvent> audit() {
        return nodes.listAll(
                ClientsGrpc.getReadAuditMethod(), AuditPage::getEventsList, AuditEvent::getNumber, timeout);
    }

    /** Replaces the user's right to a dataset. {@code NONE} revokes it. */
    public void grant(String dataset, String user, RightsChange.Right right) {
        change(RightsChange.newBuilder()
                .setDataset(dataset)
                .setGrant(RightsChange.Grant.newBuilder().setUser(user).setRight(right)));
    }

    /**
     * Lets only its owner, operators and those granted read a dataset. Returns the nodes that could not be told. One that is
     * cut off still delivers earlier jobs.
     */
    @CanIgnoreReturnValue
    public List<String> restrict(String dataset) {
        return change(RightsChange.newBuilder().setDataset(dataset).setRestricted(true))
                .getUnawareNodesList();
    }

    public void unrestrict(String dataset) {
        change(RightsChange.newBuilder().setDataset(dataset).setRestricted(false));
    }

    /** Gives a dataset to another owner. Its grants stay, and the former owner gets none. */
    public void transfer(String dataset, String newOwner) {
        change(RightsChange.newBuilder().setDataset(dataset).setNewOwner(newOwner));
    }

    private AccessToken drawToken() {
        return ownToken.orElseThrow(() -> new IllegalStateException("This client was given no token"))
                .drawForUser();
    }

    private UserReply renew(String name, UserChange.Renew.Builder renewal) {
        renewal.setId(UUID.randomUUID().toString());
        return nodes.writeAtIndex(
                ClientsGrpc.getChangeUserMethod(),
                (millis, seen) -> UserRequest.newBuilder()
                        .setChange(UserChange.newBuilder().setName(name).setRenew(renewal.setSeenIndex(seen)))
                        .setTimeoutMillis(millis)
                        .build(),
                timeout);
    }

    private UserReply change(UserChange.Builder change) {
        return nodes.call(
                ClientsGrpc.getChangeUserMethod(),
                millis -> UserRequest.newBuilder()
                        .setChange(change)
                        .setTimeoutMillis(millis)
                        .build(),
                timeout);
    }

    private RightsReply change(RightsChange.Builder change) {
        change.setId(UUID.randomUUID().toString());
        return nodes.writeAtIndex(
                ClientsGrpc.getChangeRightsMethod(),
                (millis, seen) -> RightsRequest.newBuilder()
                        .setChange(change.setSeenIndex(seen))
                        .setTimeoutMillis(millis)
                        .build(),
                timeout);
    }
}
