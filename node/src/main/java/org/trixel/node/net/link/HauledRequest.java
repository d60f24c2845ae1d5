package org.trixel.node.net.link;

import com.google.protobuf.ByteString;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.ServerCall;
import org.trixel.protocol.v1.Slice;

/** The callee's end: gathers a request's slices, and hands them on as one. */
final class HauledRequest extends SimpleForwardingServerCallListener<Slice> {
    private final ServerCall<Slice, Slice> call;
    private ByteString content = ByteString.EMPTY;

    HauledRequest(ServerCall<Slice, Slice> call, ServerCall.Listener<Slice> whole) {
        super(whole);
        this.call = call;
    }

    @Override
    public void onMessage(Slice slice) {
        content = content.concat(slice.getContent());
        if (slice.getLast()) {
            super.onMessage(slice.toBuilder().setContent(content).build());
            content = ByteString.EMPTY;
        } else {
            call.request(1);
        }
    }
}
