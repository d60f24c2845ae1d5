package org.trixel.node.data;

import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Batches the small parts of a streamed reply into fewer messages, since sending a message costs more than reading a
 * small piece does. The caller must {@link #flush} at the end. Not thread-safe.
 */
public final class ReplyBatcher<T extends MessageLite> {
    /** Small, since no memory budget is charged for the parts that wait here. */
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
