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
 * Applies the commands that add and revoke users. A name is used once and a revocation is final, so neither needs a request
 * id, and neither can undo a later one.
 */
record UserCommands(StateTransition transition, UserTable users, Author author) {
    private static final int DEFAULT_MAX_DATASETS = 100;

    /** Every node keeps them in memory, the revoked ones too. */
    private static final int MAX_USERS = 20_000;

    /** Returns the index of the entry that added the user. */
    long change(UserChange change) {
        return switch (change.getKindCase()) {
            case ADD -> add(change.getName(), change.getAdd());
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
