package org.trixel.node.rpc;

import com.google.common.base.Throwables;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.store.StoreFailure;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.node.auth.Principal;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.RpcFailures;

/**
 * Adapts a blocking {@link RpcRoutes.Handler} to gRPC's callbacks, for one incoming call with a single request. It
 * runs the handler on a virtual thread that is interrupted if the caller goes away. Sending
 * a reply blocks while the caller is not reading, which gives the handler backpressure.
 */
public final class ServedCall<Q, R> extends ServerCall.Listener<Q> {
    private static final Logger LOG = LoggerFactory.getLogger(ServedCall.class);

    private final ServerCall<Q, R> call;
    private final RpcRoutes.Handler<Q, R> handler;
    private final Principal caller;
    private final Semaphore becameReady = new Semaphore(0);
    private @Nullable Thread thread;
    private boolean hasReplied;

    public ServedCall(ServerCall<Q, R> call, Principal caller, RpcRoutes.Handler<Q, R> handler) {
        this.caller = caller;
        this.call = call;
        this.handler = handler;
        call.request(1);
    }

    @Override
    public void onMessage(Q request) {
        thread = Thread.startVirtualThread(() -> answer(request));
    }

    @Override
    public void onReady() {
        becameReady.release();
    }

    @Override
    public void onCancel() {
        if (thread != null) {
            thread.interrupt();
        }
    }

    private void answer(Q request) {
        runAndClose(call, () -> handler.handle(caller, request, this::reply));
    }

    /** Ends the call with the handler's outcome. */
    static void runAndClose(ServerCall<?, ?> call, Runnable handler) {
        try {
            handler.run();
            call.close(Status.OK, new Metadata());
        } catch (TrixelException e) {
            RpcFailures.close(call, e);
        } catch (RuntimeException | Error e) {
            LOG.error("{} failed", call.getMethodDescriptor().getFullMethodName(), e);
            RpcFailures.close(call, explain(e));
        }
    }

    /** An error of this node's own disk is no bug, and the caller should try another node. */
    private static TrixelException explain(Throwable failure) {
        return Throwables.getCausalChain(failure).stream().anyMatch(StoreFailure.class::isInstance)
                ? new TrixelException(
                        ErrorCode.NODE_UNREACHABLE, "A node cannot use its catalog's files: %s", failure.getMessage())
                : new TrixelException(
                        ErrorCode.INTERNAL, "A node failed unexpectedly, and its log has the details: %s", failure);
    }

    private void reply(R message) {
        while (!call.isReady()) {
            InterruptibleWaits.acquire(becameReady, 1);
        }
        if (!hasReplied) {
            // Sent at the start, they would take a packet of their own, and wake the caller for nothing.
            hasReplied = true;
            call.sendHeaders(new Metadata());
        }
        call.sendMessage(message);
    }
}
