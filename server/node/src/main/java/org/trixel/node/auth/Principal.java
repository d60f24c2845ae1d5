package org.trixel.node.auth;

import com.google.common.base.Ascii;
import java.util.function.Supplier;
import org.trixel.catalog.state.Authorship;
import org.trixel.catalog.v1.Author;
import org.trixel.model.federation.Member;
import org.trixel.model.user.UserNames;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.User;

/**
 * The authenticated caller of an RPC, as {@link AuthInterceptor} established it from the connection's certificate or
 * the call's tokens. Each route requires an {@link AccessRole}, so a handler meets only the principals that its role
 * admits.
 */
public sealed interface Principal {
    /** A member of the federation, known by its TLS certificate. A node that calls itself is its own peer. */
    record Peer(Member member) implements Principal {}

    /** A program that has the key of the certificate authority. It is no user, and can only ping and recover. */
    record Authority() implements Principal {}

    /**
     * A program that showed a user's token.
     *
     * @param role the user's own, or that of an operator if the operator's token came with it
     * @param tokenIndex that of the log entry which added the token
     * @param timeMillis when the call began. A token that expires later is good for the rest of it.
     * @param age of the call
     */
    record Client(String user, User.Role role, long tokenIndex, long timeMillis, Stopwatch age) implements Principal {
        private static final int MAX_TARGET_LENGTH = 256;

        @Override
        public boolean isOperator() {
            return role == User.Role.OPERATOR;
        }

        @Override
        public <T> T acting(String action, String target, Supplier<T> change) {
            Author.Builder author = Author.newBuilder()
                    .setUser(user)
                    .setIsOperator(isOperator())
                    .setTokenIndex(tokenIndex)
                    .setTimeMillis(System.currentTimeMillis())
                    .setAction(action)
                    .setTarget(Ascii.truncate(target, MAX_TARGET_LENGTH, "..."));
            return Authorship.as(author.build(), change);
        }
    }

    /** Whose rights the caller has. A node that makes a client's call has those of {@code shared}. */
    default String user() {
        return UserNames.SHARED;
    }

    default boolean isOperator() {
        return false;
    }

    /**
     * Makes a change under the caller's {@link Authorship}. It must write to the catalog on this thread.
     *
     * @param action the command's words, for the audit; empty to leave the change out of it
     * @param target its first argument, which is the dataset's name if it makes a version
     */
    default <T> T acting(String action, String target, Supplier<T> change) {
        return change.get();
    }
}
