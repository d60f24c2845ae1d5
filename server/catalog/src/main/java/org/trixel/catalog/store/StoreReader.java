package org.trixel.catalog.store;

import com.google.common.primitives.Longs;
import com.google.protobuf.Parser;
import java.util.Optional;

/** The reads of a {@link Store} that applying a log entry needs. */
public interface StoreReader {
    interface Visitor {
        /** Returns whether to go on. */
        boolean visit(Key key, byte[] value);
    }

    Optional<byte[]> get(Key key);

    default <T> Optional<T> get(Key key, Parser<T> parser) {
        return get(key).map(value -> Store.parse(value, parser));
    }

    default Optional<Long> number(Key key) {
        return get(key).map(Longs::fromByteArray);
    }

    /** Visits, in order, the rows from one key up to another that is excluded, as they were at one moment. */
    void scan(Key from, Key to, Visitor visitor);
}
