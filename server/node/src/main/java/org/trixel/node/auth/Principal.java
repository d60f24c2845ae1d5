package org.trixel.node.auth;

import org.trixel.model.federation.Member;

/**
 * The authenticated caller of an RPC, as {@link AuthInterceptor} established it from the connection's certificate or
 * the call's tokens. Each route requires an {@link AccessRole}, so a handler meets only the principals that its role
 * admits.
 */
public sealed interface Principal {
    /** A member of the federation, known by its TLS certificate. A node that calls itself is its own peer. */
    record Peer(Member member) implements Principal {}

    /**
     * A program that showed the federation's access token. All clients share that token, so they have no names.
     *
     * @param isOperator it also showed the operator's token
     */
    record Client(boolean isOperator) implements Principal {}
}
