package org.trixel.node.auth;

import java.time.Duration;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.state.tables.UserTable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.user.UserNames;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.security.AccessToken;
import org.trixel.protocol.security.TokenHashes;
import org.trixel.protocol.v1.User;

/**
 * Finds the user of a bearer token, for gRPC and HTTP alike. It looks only at this node's memory, so a false token costs the
 * federation nothing. Thread-safe.
 */
public final class Authenticator {
    /** No log reaches this index, and all but one in millions of random tokens claim a later one. */
    private static final long MAX_INDEX = 1L << 40;

    /** A new token may be used at once, at a node that hears of its user a moment later. */
    private static final Duration NEWS_DELAY = Duration.ofSeconds(1);

    private final TokenHashes hashes;
    private final Catalog catalog;

    public Authenticator(TokenHashes hashes, Catalog catalog) {
        this.hashes = hashes;
        this.catalog = catalog;
    }

    /**
     * @param token without the word {@code Bearer}; empty if the caller gave none
     * @param operatorToken likewise
     * @throws TrixelException {@code BAD_TOKEN} if it is missing, false, expired or revoked; {@code NODE_UNREACHABLE} if this
     *     node is too far behind to tell
     */
    public Principal.Client authenticate(String token, String operatorToken) {
        Principal.Client client =
                userNamed(AccessToken.matches(token, hashes.token()) ? UserNames.SHARED : nameOf(token));
        return !operatorToken.isEmpty()
                        && AccessToken.matches(operatorToken, hashes.operatorToken())
                        && mayUseOperatorToken(client)
                ? new Principal.Client(client.user(), User.Role.OPERATOR)
                : client;
    }

    /** For a caller who is known in another way, as by a signed address. Refuses as {@link #authenticate} does. */
    public Principal.Client userNamed(String name) {
        return new Principal.Client(
                name,
                catalog.access()
                        .users()
                        .active(name, System.currentTimeMillis())
                        .getRole());
    }

    /** Revoking {@code shared} revokes the operator's token too, except as the way back in if all operators have expired. */
    private boolean mayUseOperatorToken(Principal.Client client) {
        UserTable users = catalog.access().users();
        return client.user().equals(UserNames.SHARED)
                || (users.isSharedRevoked()
                        && users.operatorsAt(System.currentTimeMillis())
                                .findAny()
                                .isEmpty());
    }

    private String nameOf(String text) {
        AccessToken token = AccessToken.tryParse(text)
                .filter(parsed -> parsed.index() >= 0 && parsed.index() < MAX_INDEX)
                .orElseThrow(AccessRole.CLIENT::refusal);
        String sha256 = token.withIndex(0).sha256();
        if (catalog.access().users().withToken(sha256).isEmpty()) {
            awaitIndex(token.index());
        }
        return catalog.access()
                .users()
                .withToken(sha256)
                .filter(record -> record.getAddedAt() == token.index())
                .orElseThrow(AccessRole.CLIENT::refusal)
                .getUser()
                .getName();
    }

    private void awaitIndex(long index) {
        for (IdleTimeout wait = new IdleTimeout(NEWS_DELAY); catalog.view().index() < index; ) {
            if (wait.isOver() || !catalog.isReady()) {
                throw new TrixelException(
                        ErrorCode.NODE_UNREACHABLE,
                        "The node has not heard of this token's user yet. If the federation was restored from a backup that is"
                                + " older than the token, ask the operator for a new one.");
            }
            InterruptibleWaits.sleep(NEWS_DELAY.dividedBy(50));
        }
    }
}
