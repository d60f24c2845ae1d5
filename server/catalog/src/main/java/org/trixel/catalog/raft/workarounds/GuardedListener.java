package org.trixel.catalog.raft.workarounds;

import java.util.function.Function;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.Status;

/**
 * Passes a call's messages on to Ratis until one is refused, and then closes the call. Ratis sees nothing of the rest,
 * not even the half-close, at which it would serve a call of one message.
 */
public final class GuardedListener<Q> extends SimpleForwardingServerCallListener<Q> {
    private final ServerCall<Q, ?> call;
    private final Function<Object, Status> check;
    private boolean refused;

    /** @param check gives {@link Status#OK} to admit a message, or else the status with which the call is closed */
    public GuardedListener(ServerCall<Q, ?> call, ServerCall.Listener<Q> next, Function<Object, Status> check) {
        super(next);
        this.call = call;
        this.check = check;
    }

    @Override
    public void onMessage(Q message) {
        if (refused) {
            return;
        }
        Status verdict = check.apply(message);
        refused = !verdict.isOk();
        if (refused) {
            call.close(verdict, new Metadata());
        } else {
            super.onMessage(message);
        }
    }

    @Override
    public void onHalfClose() {
        if (!refused) {
            super.onHalfClose();
        }
    }
}
