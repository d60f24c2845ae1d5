package org.trixel.catalog.store;

import com.google.common.primitives.Longs;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.io.UncheckedIOException;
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
        list.add(new Change(key, bytesOf(value)));
    }

    /** A row as it is stored. The entries of its maps are sorted, so that every node has the same bytes. */
    public static byte[] bytesOf(MessageLite value) {
        byte[] bytes = new byte[value.getSerializedSize()];
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        output.useDeterministicSerialization();
        try {
            value.writeTo(output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes;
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
