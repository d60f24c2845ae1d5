package org.trixel.catalog.store;

import com.google.common.primitives.Longs;
import com.google.protobuf.Parser;
import java.util.Optional;

/**
 * The point reads and range scans of a {@link KeyValueStore}. Commands see the store through this narrow interface, so
 * that their reads can be metered and they cannot write to it directly.
 */
public interface StoreReader {
    interface Visitor {
        /** Returns whether to go on. */
        boolean visit(StoreKey key, byte[] value);
    }

    Optional<byte[]> get(StoreKey key);

    default <T> Optional<T> get(StoreKey key, Parser<T> parser) {
        return get(key).map(value -> KeyValueStore.parse(value, parser));
    }

    default Optional<Long> number(StoreKey key) {
        return get(key).map(Longs::fromByteArray);
    }

    /** Visits, in order, the rows from one key up to another that is excluded, as they were at one moment. */
    void scan(StoreKey from, StoreKey to, Visitor visitor);
}
