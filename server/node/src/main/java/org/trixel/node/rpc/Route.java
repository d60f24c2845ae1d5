package org.trixel.node.rpc;

import java.util.function.Consumer;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.node.auth.AccessRole;
import org.trixel.node.rpc.admission.RequestClass;

/**
 * What a call of one method must pass before its handler sees it: the caller's role, the limits of the request's size,
 * and the check of its form. The part that registers the method sets them, before the node starts to serve.
 */
public final class Route<Q> {
    private final AccessRole role;
    private RequestClass requestClass;
    private Consumer<Q> check = _ -> {};

    Route(AccessRole role) {
        this.role = role;
        requestClass = role == AccessRole.PEER ? RequestClass.PEER_CALL : RequestClass.COMMAND;
    }

    /** @param check throws {@link IllegalArgumentException} for a malformed request, as {@link RequestChecks} do */
    public Route<Q> checkedBy(Consumer<Q> check) {
        this.check = check;
        return this;
    }

    /** Replaces the default, which is {@link RequestClass#COMMAND} or {@link RequestClass#PEER_CALL}. */
    public Route<Q> limitedAs(RequestClass requestClass) {
        this.requestClass = requestClass;
        return this;
    }

    AccessRole role() {
        return role;
    }

    RequestClass requestClass() {
        return requestClass;
    }

    /** @throws TrixelException {@code BAD_ARGUMENT}, or what the model's own types refuse a value with */
    void check(Q request) {
        try {
            check.accept(request);
        } catch (IllegalArgumentException e) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "The request is not valid. %s.", e.getMessage());
        }
    }
}
