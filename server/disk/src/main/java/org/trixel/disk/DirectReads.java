package org.trixel.disk;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Direct I/O into reused buffers, for scans that are too large for the page cache to keep. Filling that cache, mapping
 * its pages and evicting them costs several times the processor time, and drives out what other jobs use. It is only a
 * shortcut: if there is no buffer, or anything goes wrong, the caller reads the file as usual, and that read reports any
 * error. See journal/decisions/direct-reads.md. Thread-safe.
 */
final class DirectReads implements AutoCloseable {
    /** A disk's request costs as much as caching this many bytes. */
    static final int MIN_BYTES = 64 << 10;

    /** Of offsets, lengths and addresses. No usual disk has larger sectors. */
    private static final int ALIGNMENT = 4 << 10;

    private static final int HUGE_PAGE_BYTES = 2 << 20;
    private static final int UNIT_BYTES = 32 << 10;
    private static final int SLAB_BYTES = 8 << 20;
    private static final int UNITS_PER_SLAB = SLAB_BYTES / UNIT_BYTES;

    /** A buffer may be taken back after this long, since a scan that fails, or reads ahead in vain, keeps it. */
    static final Duration LEASE = Duration.ofSeconds(10);

    /** Reads from an aligned offset of a segment, and returns the number of bytes. */
    interface Source {
        int read(int segment, ByteBuffer buffer, long offset) throws IOException;
    }

    private record Place(int segment, long offset, int length) {}

    private record Slab(Arena arena, MemorySegment bytes, BitSet used) {}

    private final Source source;
    private final long maxBytes;
    private final LongSupplier nanoClock;
    private final ExecutorService threads;
    private final List<Slab> slabs = new ArrayList<>();

    /** Oldest first. */
    private final Set<Read> leased = new LinkedHashSet<>();

    /** Those that nobody has waited for, as when they were read ahead. */
    private final Map<Place, Read> unclaimed = new HashMap<>();

    private long lastStarted;

    DirectReads(Source source, long maxBytes, LongSupplier nanoClock) {
        this.source = source;
        this.maxBytes = maxBytes;
        this.nanoClock = nanoClock;
        int depth = Math.min(16, 2 + Runtime.getRuntime().availableProcessors());
        var pool = new ThreadPoolExecutor(
                depth,
                depth,
                LEASE.toSeconds(),
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name("direct-read-", 0).daemon().factory());
        pool.allowCoreThreadTimeOut(true);
        threads = pool;
    }

    /** Starts to read some bytes, unless that was done ahead. Null if there is no room for them. */
    synchronized @Nullable Read start(int segment, long offset, int length) {
        Place place = new Place(segment, offset, length);
        Read read = unclaimed.get(place);
        if (read != null || threads.isShutdown()) {
            return read;
        }
        lastStarted = nanoClock.getAsLong();
        read = lease(place);
        if (read == null) {
            takeBackExpired();
            read = lease(place);
        }
        if (read != null) {
            leased.add(read);
            unclaimed.put(place, read);
            threads.execute(read::fill);
        }
        return read;
    }

    /** Returns the buffers' memory to the system, if they have not been needed for a while. */
    synchronized void trim() {
        if (nanoClock.getAsLong() - lastStarted < LEASE.toNanos()) {
            return;
        }
        takeBackExpired();
        if (leased.isEmpty()) {
            slabs.forEach(slab -> slab.arena.close());
            slabs.clear();
        }
    }

    synchronized long bytesHeld() {
        return (long) SLAB_BYTES * slabs.size();
    }

    private void takeBackExpired() {
        long now = nanoClock.getAsLong();
        leased.stream()
                .takeWhile(read -> now - read.started >= LEASE.toNanos())
                .toList()
                .forEach(Read::release);
    }

    /** First fit, so that few slabs are ever made. */
    @SuppressWarnings("MustBeClosedChecker") // A slab's arena is closed with the slab.
    private @Nullable Read lease(Place place) {
        int units = Math.toIntExact(Math.ceilDiv(place.offset % ALIGNMENT + place.length, UNIT_BYTES));
        if (units > UNITS_PER_SLAB) {
            return null;
        }
        for (Slab slab : slabs) {
            for (int first = slab.used.nextClearBit(0); first + units <= UNITS_PER_SLAB; ) {
                int taken = slab.used.nextSetBit(first);
                if (taken < 0 || taken >= first + units) {
                    return new Read(place, slab, first, units);
                }
                first = slab.used.nextClearBit(taken);
            }
        }
        if (bytesHeld() + SLAB_BYTES > maxBytes) {
            return null;
        }
        Arena arena = Arena.ofShared();
        MemorySegment bytes = arena.allocate(SLAB_BYTES, HUGE_PAGE_BYTES);
        MemoryAdvice.useHugePages(bytes);
        slabs.add(new Slab(arena, bytes, new BitSet()));
        return new Read(place, slabs.getLast(), 0, units);
    }

    /** Starts no more reads, and lets go all who wait for one, since the disk may never answer. */
    synchronized void abandon() {
        threads.shutdown();
        leased.forEach(read -> read.answer.complete(false));
    }

    /** A slab that the disk is still writing to stays until the process ends. */
    @Override
    public synchronized void close() {
        threads.shutdown();
        List.copyOf(leased).forEach(Read::release);
        slabs.stream().filter(slab -> slab.used.isEmpty()).forEach(slab -> slab.arena.close());
        slabs.clear();
    }

    /** Some bytes of a segment, in a buffer that may be taken back at any time. */
    final class Read {
        private final Place place;
        private final Slab slab;
        private final int firstUnit;
        private final int units;
        private final long started = nanoClock.getAsLong();
        private final long firstOffset;
        private final MemorySegment buffer;
        private final CompletableFuture<Boolean> answer = new CompletableFuture<>();
        private boolean isDiskDone;
        private volatile boolean isReleased;

        private Read(Place place, Slab slab, int firstUnit, int units) {
            this.place = place;
            this.slab = slab;
            this.firstUnit = firstUnit;
            this.units = units;
            firstOffset = place.offset - place.offset % ALIGNMENT;
            buffer = slab.bytes.asSlice(
                    (long) firstUnit * UNIT_BYTES,
                    Math.ceilDiv(place.offset + place.length - firstOffset, ALIGNMENT) * ALIGNMENT);
            slab.used.set(firstUnit, firstUnit + units);
        }

        private void fill() {
            boolean isWhole = false;
            try {
                isWhole = !isReleased
                        && firstOffset + source.read(place.segment, buffer.asByteBuffer(), firstOffset)
                                >= place.offset + place.length;
            } catch (IOException | UnsupportedOperationException _) {
                // Whoever needs those bytes reads them next, and learns what is the matter.
            } finally {
                synchronized (DirectReads.this) {
                    isDiskDone = true;
                    answer.complete(isWhole);
                    if (isReleased) {
                        release();
                    }
                }
            }
        }

        /** Waits for the disk, as a read of the file would, and returns whether it gave the bytes. */
        boolean await() {
            synchronized (DirectReads.this) {
                unclaimed.remove(place, this);
            }
            return answer.join();
        }

        /** Fills the start of an array, or returns false. It must have been awaited with success. */
        boolean copy(long offset, int length, byte[] into) {
            try {
                MemorySegment.copy(buffer, ValueLayout.JAVA_BYTE, offset - firstOffset, into, 0, length);
            } catch (IllegalStateException slabClosed) {
                return false;
            }
            // As with a seqlock: the buffer gets other bytes only after it is marked, and they would pass their
            // checksums.
            VarHandle.acquireFence();
            return !isReleased;
        }

        /** The buffer is used again only once the disk has done with it. */
        void release() {
            synchronized (DirectReads.this) {
                isReleased = true;
                unclaimed.remove(place, this);
                if (isDiskDone && leased.remove(this)) {
                    slab.used.clear(firstUnit, firstUnit + units);
                }
            }
        }
    }
}
