package org.trixel.node.auth;

import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * The privilege that a caller needs for an RPC method. A role is named when the method is routed,
 * and {@link AuthInterceptor} enforces it.
 */
public enum AccessRole {
    /** Anyone who has the federation's access token, and the federation's own nodes. */
    CLIENT,
    /** A client that also has the operator's token. No node's certificate stands in for that. */
    OPERATOR,
    /** The federation's own nodes. */
    PEER;

    boolean admits(Principal caller) {
        return switch (this) {
            case CLIENT -> true;
            case OPERATOR -> caller instanceof Principal.Client client && client.isOperator();
            case PEER -> caller instanceof Principal.Peer;
        };
    }

    /** @throws TrixelException {@code BAD_TOKEN} unless this role admits the caller */
    public void check(Principal caller) {
        if (!admits(caller)) {
            throw new TrixelException(ErrorCode.BAD_TOKEN, "%s", refusal());
        }
    }

    /** What a caller that lacks this role is told. */
    String refusal() {
        return switch (this) {
            case CLIENT ->
                "The federation does not know this token. Check TRIXEL_TOKEN, or ask the operator for a new one.";
            case OPERATOR ->
                "Only an operator may do this, and the federation does not know this client as one. Nothing was"
                        + " changed. Check TRIXEL_OPERATOR_TOKEN, or ask the operator to do it.";
            case PEER -> "Only the federation's own nodes may make this call.";
        };
    }
}
