package org.trixel.node.data;

import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Batches the parts of a reply, since sending a message costs more than reading a small piece does. For one thread. */
public final class ReplyBatcher<T extends MessageLite> {
    /** No memory budget is charged for what waits here. */
    private static final int MAX_WAITING_BYTES = 32 << 10;

    private final Consumer<List<T>> send;
    private final List<T> waiting = new ArrayList<>();
    private int bytes;

    public ReplyBatcher(Consumer<List<T>> send) {
        this.send = send;
    }

    public void add(T part) {
        waiting.add(part);
        bytes += part.getSerializedSize();
        if (bytes > MAX_WAITING_BYTES) {
            flush();
        }
    }

    public void flush() {
        if (!waiting.isEmpty()) {
            send.accept(List.copyOf(waiting));
            waiting.clear();
            bytes = 0;
        }
    }
}
