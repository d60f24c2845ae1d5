package org.trixel.disk;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A bounded LRU cache of the {@link SegmentMapping}s of the segments that were last scanned. Thread-safe. */
final class SegmentMappings implements AutoCloseable {
    /** Page tables take up to a 512th of what is mapped, and so a 32nd of what the heap may. */
    private static final long MAX_KIBIBYTES = 16 * (Runtime.getRuntime().maxMemory() >> 10);

    /** Each mapping counts as this at least, since a process may have only so many. */
    private static final int MIN_KIBIBYTES = 32 << 10;

    /** Closing a mapping stops every thread for a moment, so a growing segment is not mapped again for each put. */
    private static final long MIN_GROWTH = 4 << 20;

    private final Cache<Integer, SegmentMapping> bySegment;
    private final Executor adviser;
    private boolean isClosed;

    /**
     * @param shares among how many disks the node's mappings are divided
     * @param adviser asks the kernel to read ahead, which may wait for the disk
     */
    SegmentMappings(int shares, Executor adviser) {
        this.adviser = adviser;
        bySegment = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(MAX_KIBIBYTES / shares)
                .<Integer, SegmentMapping>weigher((_, mapping) -> (int) Math.max(MIN_KIBIBYTES, mapping.length() >> 10))
                .removalListener(removed -> removed.getValue().close())
                .build();
    }

    /** Null if there is none, or the segment has outgrown it. It may not reach to the segment's very end. */
    @Nullable
    SegmentMapping find(int segment, long length) {
        SegmentMapping known = bySegment.getIfPresent(segment);
        return known != null && known.length() + MIN_GROWTH > length ? known : null;
    }

    /** As {@link #find}, but null only if the file cannot be mapped. */
    synchronized @Nullable SegmentMapping open(int segment, long length, Path file) {
        SegmentMapping mapping = find(segment, length);
        if (mapping == null && !isClosed) {
            try {
                mapping = new SegmentMapping(file, length, adviser);
                bySegment.put(segment, mapping);
            } catch (IOException e) {
                return null;
            }
        }
        return mapping;
    }

    /** To be called once the file is deleted, since a mapping keeps its space. */
    synchronized void forget(int segment) {
        bySegment.invalidate(segment);
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        bySegment.invalidateAll();
    }
}
