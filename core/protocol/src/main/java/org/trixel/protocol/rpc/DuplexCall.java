package org.trixel.protocol.rpc;

import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * The caller's end of a bidirectional streaming call, with blocking sends and receives. Like a {@link NodeConnection}'s
 * other calls, it fails if the node stops answering pings. Closing it cancels the call. For one thread at a time.
 */
public final class DuplexCall<Q, R> implements AutoCloseable {
    private final String node;
    private final ClientCall<Q, R> call;
    private final Runnable whenQuiet;
    private final BlockingQueue<R> replies = new LinkedBlockingQueue<>();
    private final Semaphore events = new Semaphore(0);
    private volatile @Nullable TrixelException ending;

    /** @param whenQuiet runs each time a wait has lasted a while, and throws if the node is lost */
    DuplexCall(String node, ClientCall<Q, R> call, Runnable whenQuiet) {
        this.node = node;
        this.call = call;
        this.whenQuiet = whenQuiet;
        call.start(new Events(), new Metadata());
        call.request(1);
    }

    /** Blocks while the node is not keeping up. Throws the node's failure, if it has ended the call. */
    public void send(Q request) {
        while (ending == null && !call.isReady()) {
            awaitEvent();
        }
        throwIfEnded(ending);
        call.sendMessage(request);
    }

    public R receive() {
        while (true) {
            // Read first, since every reply arrives before the end does.
            TrixelException ended = ending;
            R reply = replies.poll();
            if (reply != null) {
                call.request(1);
                return reply;
            }
            throwIfEnded(ended);
            awaitEvent();
        }
    }

    private static void throwIfEnded(@Nullable TrixelException ended) {
        if (ended != null) {
            throw ended;
        }
    }

    private void awaitEvent() {
        if (InterruptibleWaits.tryAcquire(events, NodeConnection.QUIET)) {
            events.drainPermits();
        } else {
            whenQuiet.run();
        }
    }

    @Override
    public void close() {
        call.cancel("The caller is done", null);
    }

    private final class Events extends ClientCall.Listener<R> {
        @Override
        public void onReady() {
            events.release();
        }

        @Override
        public void onMessage(R reply) {
            replies.add(reply);
            events.release();
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            ending = status.isOk()
                    ? new TrixelException(ErrorCode.INTERNAL, "Node %s ended a call too soon.", node)
                    : RpcFailures.decode(node, status, trailers);
            events.release();
        }
    }
}
