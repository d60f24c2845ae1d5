package org.trixel.catalog.store;

import com.google.common.primitives.Longs;
import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes that are made together or not at all. They cannot be read before that. */
public final class Changes {
    /** A null value removes the key. */
    public record Change(Key key, byte @Nullable [] value) {}

    private final List<Change> list = new ArrayList<>();

    public void put(Key key, byte[] value) {
        list.add(new Change(key, value));
    }

    public void put(Key key, MessageLite value) {
        put(key, value.toByteArray());
    }

    public void put(Key key, long value) {
        put(key, Longs.toByteArray(value));
    }

    public void remove(Key key) {
        list.add(new Change(key, null));
    }

    public List<Change> list() {
        return list;
    }
}
