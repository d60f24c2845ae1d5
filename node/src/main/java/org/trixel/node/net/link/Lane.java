package org.trixel.node.net.link;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.function.Consumer;
import org.trixel.protocol.rpc.Waits;
import org.trixel.protocol.v1.Slice;

/** One class's use of a link. */
record Lane(Link link, Priority priority) {

    /** Blocks for as long as the message may take. Whole, a parcel would hold a slow link for a good part of a second. */
    void send(Object message, Consumer<Slice.Builder> slices) {
        ByteString bytes = ((MessageLite) message).toByteString();
        int start = 0;
        do {
            int end = Math.min(bytes.size(), start + link.sliceBytes(priority));
            Duration wait = link.reserve(priority, end - start);
            if (wait.isPositive()) {
                Waits.sleep(wait);
            }
            slices.accept(Slice.newBuilder()
                    .setContent(bytes.substring(start, end))
                    .setFirst(start == 0)
                    .setLast(end == bytes.size()));
            start = end;
        } while (start < bytes.size());
    }
}
