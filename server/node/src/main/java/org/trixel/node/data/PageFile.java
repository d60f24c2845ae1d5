package org.trixel.node.data;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A cache of pages on disk, as a ring buffer in one scratch file, with its index in the heap. A page that cannot be
 * written, or does not read back as it was, is simply not there. Thread-safe.
 */
final class PageFile<K> {
    private static final Logger LOG = LoggerFactory.getLogger(PageFile.class);

    private record Slot(long offset, int length, int checksum) {}

    private final Path path;
    private final long maxPages;
    private final BooleanSupplier diskHasRoom;
    private final SequencedMap<K, Slot> oldestFirst = new LinkedHashMap<>();
    private long written;

    PageFile(Path path, long maxBytes, BooleanSupplier diskHasRoom) {
        this.path = path;
        this.maxPages = Math.max(1, maxBytes / PagedBytes.PAGE_BYTES);
        this.diskHasRoom = diskHasRoom;
    }

    /** If the disk is full, it gives back all its room instead. */
    void put(K key, ByteString page) {
        if (!diskHasRoom.getAsBoolean()) {
            clear();
            return;
        }
        byte[] bytes = page.toByteArray();
        Slot slot = claim(key, bytes.length, checksum(bytes));
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(slot.offset());
            file.write(bytes);
        } catch (IOException e) {
            LOG.debug("Cannot cache a page in {}: {}", path, e.toString());
            clear();
        }
    }

    boolean has(K key) {
        return slotOf(key) != null;
    }

    Optional<ByteString> get(K key) {
        Slot slot = slotOf(key);
        if (slot == null) {
            return Optional.empty();
        }
        byte[] bytes = new byte[slot.length()];
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            file.seek(slot.offset());
            file.readFully(bytes);
        } catch (IOException _) {
            return Optional.empty();
        }
        // The slot may not have been written yet, or have been given to another page meanwhile.
        return checksum(bytes) == slot.checksum() && slot.equals(slotOf(key))
                ? Optional.of(UnsafeByteOperations.unsafeWrap(bytes))
                : Optional.empty();
    }

    /** A page that is here already is written again, since it is offered only after it could not be read. */
    private synchronized Slot claim(K key, int length, int checksum) {
        if (!oldestFirst.containsKey(key) && oldestFirst.size() == maxPages) {
            oldestFirst.pollFirstEntry();
        }
        return oldestFirst.computeIfAbsent(
                key, _ -> new Slot((written++ % maxPages) * PagedBytes.PAGE_BYTES, length, checksum));
    }

    private synchronized @Nullable Slot slotOf(K key) {
        return oldestFirst.get(key);
    }

    synchronized void clear() {
        oldestFirst.clear();
        written = 0;
        var _ = path.toFile().delete();
    }

    private static int checksum(byte[] bytes) {
        return Hashing.crc32c().hashBytes(bytes).asInt();
    }
}
