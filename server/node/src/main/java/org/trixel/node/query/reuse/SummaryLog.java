package org.trixel.node.query.reuse;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.hash.HashCode;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.compute.reuse.SummaryStore;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.InterruptibleWaits;

/**
 * A disk cache as a circular log: summaries are appended to one file, which wraps round at its limit and overwrites the
 * oldest. One that is read shortly before that is appended again, so those in use stay. A second file mirrors the
 * {@link SummaryIndex}, so that they outlast a restart.
 *
 * <p>Nothing is ever synced or recovered. A record is its checksum, its whole key and the summary, and each read checks
 * those. So a torn write, a stale index, a race or a failing disk only makes a summary absent. Each call opens the files
 * for itself, since an interrupt closes a channel. Thread-safe.
 */
public final class SummaryLog implements SummaryStore {
    private static final Logger LOG = LoggerFactory.getLogger(SummaryLog.class);

    /** A record's <i>place</i> is this times the laps that the log had begun, plus its offset in the file. */
    private static final long LAP = 1L << 40;

    private static final int MAX_RECORD_BYTES = 1 << 20;

    private static final int MAX_SLOTS =
            Math.clamp(Runtime.getRuntime().maxMemory() / 128 / SummaryIndex.ENTRY_BYTES, 1 << 10, 1 << 24);

    private final Path folder;
    private final Path records;
    private final Path mirror;
    private final LongSupplier limit;
    private final SummaryIndex index = new SummaryIndex(MAX_SLOTS);
    private final Semaphore loading = new Semaphore(1);
    private volatile boolean isLoaded;

    /** The place of the next record. */
    private long head = LAP;

    /** @param limit on the records' bytes, which may change at any time */
    public SummaryLog(Path folder, LongSupplier limit) {
        this.folder = folder;
        this.limit = () -> Math.clamp(limit.getAsLong(), 0, LAP / 2);
        records = folder.resolve("records");
        mirror = folder.resolve("index");
    }

    @Override
    public boolean mayHave(HashCode key) {
        return find(key).isPresent();
    }

    private synchronized Optional<SummaryIndex.Entry> find(HashCode key) {
        return index.find(key.asInt(), head - LAP);
    }

    @Override
    public Map<HashCode, byte[]> getAll(List<HashCode> keys) {
        load();
        Map<HashCode, SummaryIndex.Entry> entries = new LinkedHashMap<>();
        keys.forEach(key -> find(key).ifPresent(entry -> entries.put(key, entry)));
        if (entries.isEmpty()) {
            return Map.of();
        }
        Map<HashCode, byte[]> found = read(entries);
        long end = limit.getAsLong();
        putAll(Maps.filterKeys(found, key -> isDue(requireNonNull(entries.get(key)), end)));
        return found;
    }

    private Map<HashCode, byte[]> read(Map<HashCode, SummaryIndex.Entry> entries) {
        Map<HashCode, byte[]> found = new LinkedHashMap<>();
        try (FileChannel file = FileChannel.open(records)) {
            long bytes = 0;
            for (Map.Entry<HashCode, SummaryIndex.Entry> each : entries.entrySet()) {
                bytes += each.getValue().length();
                if (bytes <= MAX_BYTES_AT_ONCE) {
                    byte[] record = new byte[each.getValue().length()];
                    file.read(ByteBuffer.wrap(record), each.getValue().place() % LAP);
                    summaryIn(record, each.getKey()).ifPresent(summary -> found.put(each.getKey(), summary));
                }
            }
        } catch (IOException e) {
            TrixelException.throwIfInterrupted();
            LOG.debug("Cannot read summaries", e);
        }
        return found;
    }

    private static Optional<byte[]> summaryIn(byte[] bytes, HashCode key) {
        byte[] name = key.asBytes();
        int start = Integer.BYTES + name.length;
        boolean isSound = bytes.length >= start
                && Arrays.equals(bytes, Integer.BYTES, start, name, 0, name.length)
                && Ints.fromByteArray(bytes) == checksumOf(bytes);
        return isSound ? Optional.of(Arrays.copyOfRange(bytes, start, bytes.length)) : Optional.empty();
    }

    private static ByteBuffer recordOf(HashCode key, byte[] summary) {
        byte[] bytes = Bytes.concat(new byte[Integer.BYTES], key.asBytes(), summary);
        return ByteBuffer.wrap(bytes).putInt(0, checksumOf(bytes));
    }

    private static int checksumOf(byte[] record) {
        CRC32C crc = new CRC32C();
        crc.update(record, Integer.BYTES, record.length - Integer.BYTES);
        return (int) crc.getValue();
    }

    /** Whether a record is in the quarter of the log that is overwritten next. */
    private synchronized boolean isDue(SummaryIndex.Entry entry, long end) {
        long age = head - entry.place() - (head / LAP == entry.place() / LAP ? 0 : LAP - end);
        return age > end - end / 4;
    }

    @Override
    public void putAll(Map<HashCode, byte[]> summaries) {
        long end = summaries.isEmpty() ? 0 : limit.getAsLong();
        if (end == 0) {
            return;
        }
        load();
        try {
            if (!Files.isDirectory(folder)) {
                Files.createDirectories(folder);
            }
            try (FileChannel file = FileChannel.open(records, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                    FileChannel slots = FileChannel.open(mirror, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                for (Map.Entry<HashCode, byte[]> each : summaries.entrySet()) {
                    ByteBuffer record = recordOf(each.getKey(), each.getValue());
                    int length = record.remaining();
                    if (length <= Math.min(end, MAX_RECORD_BYTES)) {
                        long place = reserve(length, end);
                        file.write(record, place % LAP);
                        Change change =
                                enter(new SummaryIndex.Entry(each.getKey().asInt(), length, place));
                        slots.write(change.entries, (long) change.firstSlot * SummaryIndex.ENTRY_BYTES);
                    }
                }
            }
        } catch (IOException e) {
            TrixelException.throwIfInterrupted();
            LOG.debug("Cannot write summaries", e);
        }
    }

    private synchronized long reserve(int length, long end) {
        if (head % LAP + length > end) {
            head += LAP - head % LAP;
        }
        head += length;
        return head - length;
    }

    private record Change(int firstSlot, ByteBuffer entries) {}

    private synchronized Change enter(SummaryIndex.Entry entry) {
        int before = index.slotCount();
        int slot = index.put(entry, head - LAP);
        return index.slotCount() == before ? slots(slot, 1) : slots(0, index.slotCount());
    }

    private synchronized Change slots(int first, int count) {
        ByteBuffer entries = ByteBuffer.allocate(count * SummaryIndex.ENTRY_BYTES);
        for (int slot = first; slot < first + count; slot++) {
            index.at(slot).write(entries);
        }
        return new Change(first, entries.flip());
    }

    /** At the first use, so that a node starts no slower. */
    private void load() {
        if (isLoaded) {
            return;
        }
        InterruptibleWaits.acquire(loading, 1);
        try {
            if (!isLoaded && Files.exists(mirror)) {
                try (InputStream in = new FileInputStream(mirror.toFile())) {
                    restore(ByteBuffer.wrap(in.readNBytes(MAX_SLOTS * SummaryIndex.ENTRY_BYTES)));
                }
            }
        } catch (IOException e) {
            LOG.debug("Cannot read the summaries' index", e);
        } finally {
            isLoaded = true;
            loading.release();
        }
    }

    private synchronized void restore(ByteBuffer entries) {
        index.restore(entries, entry -> {
            boolean isPossible =
                    entry.length() > 0 && entry.length() <= MAX_RECORD_BYTES && entry.place() >> Long.SIZE - 2 == 0;
            head = isPossible ? Math.max(head, entry.place() + entry.length()) : head;
            return isPossible;
        });
    }

    /** Gives back the space beyond the limit, as when data has been deleted or the disk is filling. */
    public void trim() {
        long size = records.toFile().length();
        long end = size == 0 ? 0 : limit.getAsLong();
        if (size > end) {
            try (FileChannel file = FileChannel.open(records, StandardOpenOption.WRITE)) {
                file.truncate(end);
            } catch (IOException e) {
                LOG.debug("Cannot trim summaries", e);
            }
        }
    }
}
