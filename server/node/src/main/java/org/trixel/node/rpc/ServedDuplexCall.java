package org.trixel.node.rpc;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.InterruptibleWaits;

/**
 * Runs a blocking handler for one bidirectional streaming call, on a virtual thread that is interrupted if the caller
 * goes away. A request is read only when the handler asks for it, which gives the caller backpressure.
 */
final class ServedDuplexCall<Q, R> extends ServerCall.Listener<Q> implements DuplexStream<Q, R> {
    private final ServerCall<Q, R> call;
    private final Consumer<Q> check;
    private final Thread thread;

    /** An empty element says that the caller has closed its half of the call. */
    private final BlockingQueue<Optional<Q>> requests = new LinkedBlockingQueue<>();

    private boolean isRequested;

    ServedDuplexCall(ServerCall<Q, R> call, Consumer<Q> check, Consumer<DuplexStream<Q, R>> handler) {
        this.call = call;
        this.check = check;
        call.sendHeaders(new Metadata());
        thread = Thread.startVirtualThread(() -> ServedCall.runAndClose(call, () -> handler.accept(this)));
    }

    @Override
    public Optional<Q> poll(Duration wait) {
        if (!isRequested) {
            isRequested = true;
            call.request(1);
        }
        Optional<Q> request = InterruptibleWaits.poll(requests, wait);
        if (request == null) {
            return Optional.empty();
        }
        isRequested = false;
        request.ifPresent(check);
        return Optional.of(request.orElseThrow(() -> new TrixelException(
                ErrorCode.BAD_ARGUMENT, "The client closed its stream of requests too soon. Nothing was changed.")));
    }

    @Override
    public void reply(R message) {
        call.sendMessage(message);
    }

    @Override
    public void onMessage(Q request) {
        requests.add(Optional.of(request));
    }

    @Override
    public void onHalfClose() {
        requests.add(Optional.empty());
    }

    @Override
    public void onCancel() {
        thread.interrupt();
    }
}
