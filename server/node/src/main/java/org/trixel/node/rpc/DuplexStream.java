package org.trixel.node.rpc;

import java.time.Duration;
import java.util.Optional;

/** A handler's end of a bidirectional streaming call. For one thread at a time. */
public interface DuplexStream<Q, R> {
    /** The next request, or empty if it did not come in time. Throws if the caller has said that it sends no more. */
    Optional<Q> poll(Duration wait);

    /** Never blocks, so replies must be few and small. */
    void reply(R message);
}
