package org.trixel.node.auth;

import org.trixel.catalog.state.tables.UserTable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.v1.User;

/**
 * The privilege that a caller needs for an RPC method. A role is named when the method is routed,
 * and {@link AuthInterceptor} enforces it.
 */
public enum AccessRole {
    /** Any user, and the federation's own nodes. */
    CLIENT,
    /** Any of those but a user with the role {@code read}. */
    WRITER,
    /** A user with that role, or with the operator's token. No node's certificate stands in for that. */
    OPERATOR,
    /** Whoever has the key of the certificate authority. For calls that are made when nobody can say whether a token still holds. */
    AUTHORITY,
    /** The federation's own nodes. */
    PEER;

    private boolean admits(Principal caller) {
        return switch (this) {
            case CLIENT -> true;
            case WRITER -> !(caller instanceof Principal.Client client && client.role() == User.Role.READ);
            case OPERATOR -> caller.isOperator();
            case AUTHORITY -> caller instanceof Principal.Authority;
            case PEER -> caller instanceof Principal.Peer;
        };
    }

    /** @throws TrixelException unless this role admits the caller */
    public void check(Principal caller) {
        if (!admits(caller)) {
            throw refusal();
        }
    }

    /** What a caller that lacks this role is told. */
    TrixelException refusal() {
        return switch (this) {
            case CLIENT ->
                new TrixelException(
                        ErrorCode.BAD_TOKEN,
                        "The federation does not know this token. Check TRIXEL_TOKEN, or ask the operator for a new one.");
            case WRITER ->
                new TrixelException(
                        ErrorCode.FORBIDDEN,
                        "This token has the role 'read', which changes no dataset. Ask the operator for one with the role 'write'.");
            case AUTHORITY ->
                new TrixelException(
                        ErrorCode.BAD_TOKEN,
                        "No token is enough to recover the catalog. Nothing was changed. Run this release's 'trixel recover"
                                + " --folder F', where F is the folder from 'trixel configure', or a local cluster's --dir.");
            case OPERATOR -> UserTable.noOperator();
            case PEER ->
                new TrixelException(ErrorCode.BAD_TOKEN, "Only the federation's own nodes may make this call.");
        };
    }
}
