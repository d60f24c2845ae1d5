package org.trixel.formats.read.array;

import com.google.common.primitives.ImmutableIntArray;
import java.util.LinkedHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.trixel.model.cells.FloatArrayPool;

/**
 * A cache of decompressed chunks, or parts of chunks, shared by the arrays of one open file. An ingest reads each
 * number once, so an entry is dropped as soon as all its numbers have been read; when the cache is full, the least
 * recently used entry is evicted. It also holds the file's reusable buffers. Not thread-safe.
 */
public final class ChunkCache {
    /** Covers the key and the map's entry, which matter where chunks are tiny. */
    private static final int OVERHEAD_BYTES = 200;

    private static final int MAX_SCRATCH_BYTES = 4 << 20;

    private final LongSupplier share;
    private long capacityBytes = Long.MAX_VALUE;
    private final LinkedHashMap<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
    private final FloatArrayPool spares = new FloatArrayPool();
    private long heldBytes;
    private byte[] scratch = new byte[0];

    record Key(ArrayChunks chunks, ImmutableIntArray origin) {}

    static final class Entry {
        final StridedView numbers;
        long unread;

        Entry(StridedView numbers, long unread) {
            this.numbers = numbers;
            this.unread = unread;
        }
    }

    /** @param share how many bytes it may hold now, which depends on how many files are open */
    public ChunkCache(LongSupplier share) {
        this.share = share;
    }

    /** It only shrinks, so that its readers seldom have to divide their chunks anew. */
    public long capacityBytes() {
        capacityBytes = Math.min(capacityBytes, share.getAsLong());
        return capacityBytes;
    }

    public void clear() {
        entries.clear();
        heldBytes = 0;
    }

    public FloatArrayPool spares() {
        return spares;
    }

    /** An array with any content. It is the last one if that will do, since the processor's cache still holds that. */
    byte[] scratch(int length) {
        if (length > MAX_SCRATCH_BYTES) {
            return new byte[length];
        }
        if (scratch.length != length) {
            scratch = new byte[length];
        }
        return scratch;
    }

    @Nullable
    Entry take(Key key) {
        Entry entry = entries.remove(key);
        heldBytes -= entry == null ? 0 : weight(entry);
        return entry;
    }

    /** The newest entry stays even if it is too large by itself. */
    void put(Key key, Entry entry) {
        heldBytes += weight(entry);
        while (heldBytes > capacityBytes() && !entries.isEmpty()) {
            heldBytes -= weight(entries.pollFirstEntry().getValue());
        }
        entries.put(key, entry);
    }

    private static long weight(Entry entry) {
        return (long) entry.numbers.bytes().length + OVERHEAD_BYTES;
    }
}
