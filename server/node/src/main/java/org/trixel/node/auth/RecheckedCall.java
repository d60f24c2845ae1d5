package org.trixel.node.auth;

import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.ServerCall;
import java.util.function.BooleanSupplier;
import org.trixel.catalog.v1.DescribePeerRequest;

/**
 * Checks a node's call again as each request arrives, and at their end. A call can be opened, and its request held back
 * until long after its caller has been removed.
 */
final class RecheckedCall<Q> extends SimpleForwardingServerCallListener<Q> {
    private final String caller;
    private final BooleanSupplier isStillOpen;
    private final Runnable refuse;
    private boolean refused;

    RecheckedCall(ServerCall.Listener<Q> handler, String caller, BooleanSupplier isStillOpen, Runnable refuse) {
        super(handler);
        this.caller = caller;
        this.isStillOpen = isStillOpen;
        this.refuse = refuse;
    }

    @Override
    public void onMessage(Q request) {
        if (passes(isStillOpen.getAsBoolean() && isUnderOwnName(request))) {
            super.onMessage(request);
        }
    }

    @Override
    public void onHalfClose() {
        if (passes(isStillOpen.getAsBoolean())) {
            super.onHalfClose();
        }
    }

    /** The callee will call that address, and believe whoever answers unless that name is known to have left. */
    private boolean isUnderOwnName(Q request) {
        return !(request instanceof DescribePeerRequest question)
                || !question.hasAskerAddress()
                || question.getAskerAddress().getName().equals(caller);
    }

    private boolean passes(boolean isAllowed) {
        if (!isAllowed && !refused) {
            refused = true;
            refuse.run();
        }
        return !refused;
    }
}
