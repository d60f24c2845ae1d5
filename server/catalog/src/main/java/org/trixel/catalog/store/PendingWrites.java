package org.trixel.catalog.store;

import com.google.common.primitives.Longs;
import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A write batch: puts and removals that {@link KeyValueStore#write} makes atomically. They cannot be read before that.
 * The effect of each log entry is one such batch. For one thread.
 */
public final class PendingWrites {
    /** A null value removes the key. */
    public record Change(StoreKey key, byte @Nullable [] value) {}

    private final List<Change> list = new ArrayList<>();
    private final LongConsumer meter;

    public PendingWrites() {
        this(_ -> {});
    }

    /** @param meter is told the bytes of each change before its value is serialised, and may throw to refuse it */
    public PendingWrites(LongConsumer meter) {
        this.meter = meter;
    }

    public void put(StoreKey key, byte[] value) {
        meter.accept(key.length() + (long) value.length);
        list.add(new Change(key, value));
    }

    public void put(StoreKey key, MessageLite value) {
        meter.accept(key.length() + (long) value.getSerializedSize());
        list.add(new Change(key, value.toByteArray()));
    }

    public void put(StoreKey key, long value) {
        put(key, Longs.toByteArray(value));
    }

    public void remove(StoreKey key) {
        meter.accept(key.length());
        list.add(new Change(key, null));
    }

    /** A copy to which more can be added, whatever the meter would say. */
    public PendingWrites unmetered() {
        PendingWrites copy = new PendingWrites();
        copy.list.addAll(list);
        return copy;
    }

    public List<Change> list() {
        return list;
    }
}
