package org.trixel.catalog.state.tables;

import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.StoreReader;
import org.trixel.catalog.v1.UserRecord;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.user.UserNames;
import org.trixel.protocol.v1.User;

/**
 * The federation's users. Every call looks its token up here, so they are kept in memory. A revoked user's row stays, so
 * that the name is never used again. The user {@code shared} has none until it is revoked, since its token is in the
 * nodes' configuration. Immutable.
 */
public final class UserTable {

    private static final UserRecord SHARED = UserRecord.newBuilder()
            .setUser(User.newBuilder().setName(UserNames.SHARED).setRole(User.Role.WRITE))
            .build();

    private final SortedMap<String, UserRecord> byName = new TreeMap<>(Map.of(UserNames.SHARED, SHARED));
    private final Map<String, UserRecord> byToken = new HashMap<>();

    public UserTable(StoreReader store) {
        store.scan(CatalogTable.USERS.key, CatalogTable.USERS.key.end(), (_, row) -> {
            UserRecord record = KeyValueStore.parse(row, UserRecord.parser());
            byName.put(record.getUser().getName(), record);
            byToken.put(record.getTokenSha256(), record);
            return true;
        });
    }

    /** In order of name. */
    public List<User> all() {
        return byName.values().stream().map(UserRecord::getUser).toList();
    }

    public boolean hasOnlyShared() {
        return byName.size() == 1;
    }

    public Optional<UserRecord> named(String name) {
        return Optional.ofNullable(byName.get(name));
    }

    public UserRecord require(String name) {
        return named(name)
                .orElseThrow(() -> new TrixelException(
                        ErrorCode.BAD_ARGUMENT,
                        "There is no user '%s'. An operator can list them with 'trixel user list'.",
                        name));
    }

    public Optional<UserRecord> withToken(String sha256) {
        return Optional.ofNullable(byToken.get(sha256));
    }

    /** The users with the role of an operator whose tokens are good at a time. */
    public Stream<User> operatorsAt(long timeMillis) {
        return all().stream()
                .filter(user ->
                        user.getRole() == User.Role.OPERATOR && !user.getIsRevoked() && !hasExpired(user, timeMillis));
    }

    public boolean isSharedRevoked() {
        return require(UserNames.SHARED).getUser().getIsRevoked();
    }

    /** Refuses ({@code BAD_TOKEN}) a user who is unknown or revoked, or whose token has expired by a time. */
    public User active(String name, long timeMillis) {
        User user = named(name)
                .map(UserRecord::getUser)
                .filter(found -> !found.getIsRevoked())
                .orElseThrow(() -> new TrixelException(
                        ErrorCode.BAD_TOKEN,
                        "The token of user '%s' has been revoked. Ask the operator for a new one.",
                        name));
        if (hasExpired(user, timeMillis)) {
            throw new TrixelException(
                    ErrorCode.BAD_TOKEN,
                    "The token of user '%s' expired at %s. Ask an operator to renew it.",
                    name,
                    Instant.ofEpochMilli(user.getExpiresMillis()));
        }
        return user;
    }

    /** Likewise, and also a token that has been replaced. It is named by the index of the entry that added it. */
    public User active(String name, long tokenIndex, long timeMillis) {
        User user = active(name, timeMillis);
        if (require(name).getAddedAt() != tokenIndex) {
            throw new TrixelException(
                    ErrorCode.BAD_TOKEN, "This token of user '%s' has been replaced. Use the new one.", name);
        }
        return user;
    }

    /** Revoking {@code shared} revokes the operator's token too, except as the way back in if all operators have expired. */
    public boolean mayUseOperatorToken(String name, long timeMillis) {
        return name.equals(UserNames.SHARED)
                || (isSharedRevoked() && operatorsAt(timeMillis).findAny().isEmpty());
    }

    public static TrixelException noOperator() {
        return new TrixelException(
                ErrorCode.BAD_TOKEN,
                "Only an operator may do this, and the federation does not know this client as one. Nothing was"
                        + " changed. Use the token of a user with that role, or TRIXEL_OPERATOR_TOKEN beside the"
                        + " federation's own token, or ask the operator to do it.");
    }

    public static boolean hasExpired(User user, long timeMillis) {
        return user.hasExpiresMillis() && user.getExpiresMillis() <= timeMillis;
    }
}
