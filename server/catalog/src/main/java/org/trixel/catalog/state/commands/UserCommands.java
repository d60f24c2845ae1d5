package org.trixel.catalog.state.commands;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Optional;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.StateTransition;
import org.trixel.catalog.state.tables.UserTable;
import org.trixel.catalog.v1.Author;
import org.trixel.catalog.v1.UserRecord;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.user.UserNames;
import org.trixel.protocol.v1.User;
import org.trixel.protocol.v1.UserChange;

/**
 * Applies the commands that add, renew and revoke users. A name is used once and a revocation is final, so only a renewal
 * needs a request id, or could undo a later command.
 */
record UserCommands(StateTransition transition, UserTable users, Author author) {
    private static final int DEFAULT_MAX_DATASETS = 100;

    /** Every node keeps them in memory, the revoked ones too. */
    private static final int MAX_USERS = 20_000;

    /** Returns the index of the entry that added the user's token. */
    long change(UserChange change) {
        return switch (change.getKindCase()) {
            case ADD -> add(change.getName(), change.getAdd());
            case RENEW ->
                RequestIds.once(
                        transition, change.getRenew().getId(), () -> renew(change.getName(), change.getRenew()));
            case REVOKE -> revoke(change.getName());
            case KIND_NOT_SET -> throw new IllegalArgumentException("it changes nothing");
        };
    }

    private long add(String name, UserChange.Add add) {
        UserNames.check(name);
        checkArgument(!add.getTokenSha256().isEmpty(), "it has no token");
        Optional<UserRecord> earlier = users.withToken(add.getTokenSha256());
        if (earlier.isPresent()) {
            checkArgument(earlier.get().getUser().getName().equals(name), "another user has its token");
            return earlier.get().getAddedAt();
        }
        if (users.named(name).isPresent()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "There is or was a user '%s', and a name is never used twice. Choose another.",
                    name);
        }
        if (users.all().size() > MAX_USERS) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED, "A federation can have %,d users, counting the revoked ones.", MAX_USERS);
        }
        User.Builder user = User.newBuilder()
                .setName(name)
                .setRole(add.getRole())
                .setMaxDatasets(add.hasMaxDatasets() ? add.getMaxDatasets() : DEFAULT_MAX_DATASETS);
        if (add.hasExpiresAfterMillis()) {
            user.setExpiresMillis(Math.addExact(author.getTimeMillis(), add.getExpiresAfterMillis()));
        }
        return put(UserRecord.newBuilder()
                .setUser(user)
                .setTokenSha256(add.getTokenSha256())
                .setAddedAt(transition.head().getIndex()));
    }

    private long renew(String name, UserChange.Renew renewal) {
        UserRecord.Builder record = users.require(name).toBuilder();
        checkRenewal(record.build(), renewal);
        long index = transition.head().getIndex();
        if (renewal.hasExpiresAfterMillis()) {
            if (UserTable.hasExpired(record.getUser(), author.getTimeMillis())) {
                record.setRevivedAt(index);
            }
            record.getUserBuilder()
                    .setExpiresMillis(Math.addExact(author.getTimeMillis(), renewal.getExpiresAfterMillis()));
        }
        if (renewal.hasTokenSha256()) {
            checkArgument(users.withToken(renewal.getTokenSha256()).isEmpty(), "its token is in use");
            record.setTokenSha256(renewal.getTokenSha256()).setAddedAt(index);
        }
        return put(record.setRenewedAt(index));
    }

    private void checkRenewal(UserRecord record, UserChange.Renew renewal) {
        String name = record.getUser().getName();
        if (record.getUser().getIsRevoked()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "User '%s' has been revoked for good. Add a user of another name.", name);
        }
        if (name.equals(UserNames.SHARED)) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "The token of 'shared' never expires. docs/operations/operations.md says how to change it.");
        }
        // If the reply were lost, the repeat would be refused, and nobody would have the new token.
        if (renewal.hasTokenSha256() && name.equals(author.getUser())) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "You cannot replace your own token. Have another operator do it.");
        }
        if (!renewal.hasExpiresAfterMillis() && UserTable.hasExpired(record.getUser(), author.getTimeMillis())) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "User '%s' has expired. Give --expires too.", name);
        }
        if (record.getRenewedAt() > renewal.getSeenIndex()) {
            throw new TrixelException(
                    ErrorCode.WRITE_CONFLICT, "User '%s' was renewed meanwhile. Repeat the command if need be.", name);
        }
    }

    private long revoke(String name) {
        UserRecord.Builder record = users.require(name).toBuilder();
        if (record.getUser().getIsRevoked()) {
            return record.getAddedAt();
        }
        boolean needsSuccessor = name.equals(UserNames.SHARED)
                || (users.isSharedRevoked() && record.getUser().getRole() == User.Role.OPERATOR);
        if (needsSuccessor
                && users.operatorsAt(author.getTimeMillis())
                        .allMatch(user -> user.getName().equals(name))) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "Revoking '%s' would leave the federation without an operator. First run: trixel user add NAME --role operator",
                    name);
        }
        record.getUserBuilder().setIsRevoked(true);
        transition.noteAccessChanged();
        return put(record);
    }

    private long put(UserRecord.Builder record) {
        transition.head().setUsersChangedAt(transition.head().getIndex());
        transition
                .pendingWrites()
                .put(CatalogTable.USERS.key.and(record.getUser().getName()), record.build());
        return record.getAddedAt();
    }
}
