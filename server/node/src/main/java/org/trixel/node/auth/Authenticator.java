package org.trixel.node.auth;

import java.time.Duration;
import java.util.OptionalLong;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.state.tables.UserTable;
import org.trixel.catalog.v1.UserRecord;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.result.JobId;
import org.trixel.model.user.UserNames;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.Stopwatch;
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
        UserRecord record = AccessToken.matches(token, hashes.token())
                ? catalog.access().users().require(UserNames.SHARED)
                : recordOf(token);
        return clientOf(
                record.getUser().getName(),
                record.getAddedAt(),
                !operatorToken.isEmpty() && AccessToken.matches(operatorToken, hashes.operatorToken()));
    }

    /**
     * For a caller who has shown a token earlier, as for a signed address. Refuses as {@link #authenticate} does.
     *
     * @param tokenIndex as in {@link Principal.Client}. Without it, the user must have had one token since the job began.
     */
    public Principal.Client userNamed(String name, OptionalLong tokenIndex, JobId job) {
        return clientOf(name, tokenIndex.orElseGet(() -> onlyTokenSince(job, name)), /* hasOperatorToken= */ false);
    }

    /** What a job's signed address says of its token. Nothing, if that will do while the node may go back to a release that cannot read it. */
    public OptionalLong tokenToSign(Principal.Client client, JobId job) {
        return !Feature.TOKENS_IN_ADDRESSES.isIn(catalog.view().format())
                        && onlyTokenSince(job, client.user()) == client.tokenIndex()
                ? OptionalLong.empty()
                : OptionalLong.of(client.tokenIndex());
    }

    /** Gives -1, which no token has, if the user's may have been replaced. */
    private long onlyTokenSince(JobId job, String user) {
        return catalog.access()
                .users()
                .named(user)
                .filter(record -> record.getRenewedAt() == 0
                        || record.getAddedAt() < catalog.jobs().listedAt(job).orElse(0L))
                .map(UserRecord::getAddedAt)
                .orElse(-1L);
    }

    /** Whether this is what the node keeps of some token. It shows that the caller has had one, and names no user. */
    boolean knowsHash(String sha256) {
        return sha256.equals(hashes.token())
                || catalog.access().users().withToken(sha256).isPresent();
    }

    private Principal.Client clientOf(String name, long tokenIndex, boolean hasOperatorToken) {
        UserTable users = catalog.access().users();
        long now = System.currentTimeMillis();
        User.Role own = users.active(name, tokenIndex, now).getRole();
        User.Role role = hasOperatorToken && users.mayUseOperatorToken(name, now) ? User.Role.OPERATOR : own;
        return new Principal.Client(name, role, tokenIndex, now, new Stopwatch());
    }

    private UserRecord recordOf(String text) {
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
                .orElseThrow(AccessRole.CLIENT::refusal);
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
