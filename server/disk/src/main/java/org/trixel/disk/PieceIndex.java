package org.trixel.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiPredicate;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.FlushOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The RocksDB index from a piece's key to its {@link RecordLocation}. It is only a cache of the segments, which serve
 * as its write-ahead log: each write also notes the last record indexed, and after a crash {@link IndexRecovery}
 * replays the records from there on. Listed disks are written side by side, so of each of their segments it notes how much
 * it has indexed. Thread-safe.
 */
final class PieceIndex implements AutoCloseable {
    private static final byte[] LAST_INDEXED = {0};
    private static final byte[] SEGMENTS_SEEN = {0, 0};
    private static final byte[] SCRUB_MARK = {0, 0, 0};
    private static final int INDEXED_LENGTH_PREFIX = 0;
    private static final int DISK_PREFIX = 1;
    private static final int MEMTABLE_BYTES = 4 << 20;
    private static final int CACHE_BYTES = 16 << 20;

    /** Where a piece lies, and whether it is in {@link PieceStore#doubt}. */
    record Entry(RecordLocation location, boolean isInDoubt) {}

    private interface Action {
        void run() throws RocksDBException;
    }

    private interface Call<T> {
        T run() throws RocksDBException;
    }

    /** A call into a closed database would crash the JVM. */
    private final ReentrantReadWriteLock closing = new ReentrantReadWriteLock();

    private final LRUCache cache = new LRUCache(CACHE_BYTES);
    private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
    private final Options options = new Options()
            .setCreateIfMissing(true)
            .setWriteBufferSize(MEMTABLE_BYTES)
            // With a limit, two files that share a shard of the cache are opened again in turn, at every look-up.
            .setMaxOpenFiles(-1)
            .setMaxFileOpeningThreads(1)
            // Preallocation would lessen fragmentation, which was not measured. Off since it takes room that a nearly
            // full disk needs. Turn it on only with a larger reserve. No journal entry weighs it.
            .setAllowFAllocate(false)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(2)
            .setStatsDumpPeriodSec(0)
            .setTableFormatConfig(new BlockBasedTableConfig()
                    .setBlockCache(cache)
                    .setCacheIndexAndFilterBlocks(true)
                    // In one block, a large file's index outgrows its shard of the cache, and is read again for every
                    // key.
                    .setIndexType(IndexType.kTwoLevelIndexSearch));
    private final RocksDB database;
    private boolean isClosed;

    /** Starts empty if what is there is corrupt. The caller must have made sure that no other process is using it. */
    static PieceIndex open(Path folder) throws IOException {
        RocksLibrary.load();
        return new PieceIndex(folder);
    }

    private PieceIndex(Path folder) throws IOException {
        try {
            database = openOrStartAfresh(folder);
        } catch (RocksDBException e) {
            closeOptions();
            throw new IOException(e.getMessage(), e);
        }
    }

    Optional<Entry> find(byte[] key) {
        return call(() -> Optional.ofNullable(database.get(key))).map(PieceIndex::decode);
    }

    Optional<RecordLocation> lastIndexed() {
        return find(LAST_INDEXED).map(Entry::location);
    }

    /**
     * The lengths that the last recovery found, by segment. The last entry is of the highest number that it passed. The
     * index may know nothing of other bytes in the segments up to there.
     */
    NavigableMap<Integer, Long> segmentsSeen() {
        NavigableMap<Integer, Long> lengths = new TreeMap<>();
        call(() -> Optional.ofNullable(database.get(SEGMENTS_SEEN)))
                .map(ByteBuffer::wrap)
                .ifPresent(in -> {
                    while (in.hasRemaining()) {
                        lengths.put(in.getInt(), in.getLong());
                    }
                });
        return lengths;
    }

    void noteSeen(Map<Integer, Long> lengths) {
        ByteBuffer out = ByteBuffer.allocate(lengths.size() * (Integer.BYTES + Long.BYTES));
        lengths.forEach((segment, length) -> out.putInt(segment).putLong(length));
        run(() -> database.put(unlogged, SEGMENTS_SEEN, out.array()));
    }

    ScrubMark scrubMark() {
        return call(() -> Optional.ofNullable(database.get(SCRUB_MARK)))
                .map(ByteBuffer::wrap)
                .map(in -> new ScrubMark(in.getLong(), in.getLong(), in.getLong()))
                .orElse(ScrubMark.NONE);
    }

    void noteScrubMark(ScrubMark mark) {
        ByteBuffer out = ByteBuffer.allocate(3 * Long.BYTES);
        out.putLong(mark.serial()).putLong(mark.began()).putLong(mark.lastBegan());
        run(() -> database.put(unlogged, SCRUB_MARK, out.array()));
    }

    /** The records must be synced, and later than all that came before. */
    void add(List<RecordHeader> records) {
        run(() -> {
            try (WriteBatch batch = new WriteBatch()) {
                for (RecordHeader record : records) {
                    batch.put(record.key(), encode(new Entry(record.location(), false)));
                }
                batch.put(LAST_INDEXED, encode(new Entry(records.getLast().location(), false)));
                database.write(unlogged, batch);
            }
        });
    }

    /** How much of a listed disk's segment has been indexed. What lies there and is not in the index is dead. */
    long indexedLength(int segment) {
        return call(() -> Optional.ofNullable(database.get(keyOf(INDEXED_LENGTH_PREFIX, segment))))
                .map(Longs::fromByteArray)
                .orElse(0L);
    }

    /**
     * As {@link #add}, for listed disks.
     *
     * @param indexedLengths by segment, with these records. With 0, the segment will be read anew when its disk returns.
     */
    void addListed(List<RecordHeader> records, Map<Integer, Long> indexedLengths) {
        int highest = indexedLengths.keySet().stream().reduce(0, Math::max);
        boolean isHighest = highest > lastIndexed().map(RecordLocation::segment).orElse(0);
        run(() -> {
            try (WriteBatch batch = new WriteBatch()) {
                for (RecordHeader record : records) {
                    batch.put(record.key(), encode(new Entry(record.location(), false)));
                }
                for (Map.Entry<Integer, Long> segment : indexedLengths.entrySet()) {
                    batch.put(keyOf(INDEXED_LENGTH_PREFIX, segment.getKey()), Longs.toByteArray(segment.getValue()));
                }
                if (isHighest) {
                    // So that a release which knows no listed disks does not use their numbers again.
                    batch.put(LAST_INDEXED, encode(new Entry(new RecordLocation(highest, 0, 0), false)));
                }
                database.write(unlogged, batch);
            }
        });
    }

    /** The {@link Volume#name} of the listed disk whose segment a number means in this index. */
    Optional<String> diskOf(int segment) {
        return call(() -> Optional.ofNullable(database.get(keyOf(DISK_PREFIX, segment))))
                .map(name -> new String(name, UTF_8));
    }

    void noteDisk(int segment, String disk) {
        run(() -> database.put(unlogged, keyOf(DISK_PREFIX, segment), disk.getBytes(UTF_8)));
    }

    void forgetSegment(int segment) {
        remove(keyOf(INDEXED_LENGTH_PREFIX, segment));
        remove(keyOf(DISK_PREFIX, segment));
    }

    private static byte[] keyOf(int prefix, int segment) {
        return ByteBuffer.allocate(2 * Integer.BYTES)
                .putInt(prefix)
                .putInt(segment)
                .array();
    }

    void replace(byte[] key, Entry entry) {
        run(() -> database.put(unlogged, key, encode(entry)));
    }

    void remove(byte[] key) {
        run(() -> {
            database.delete(unlogged, key);
        });
    }

    /** Visits the pieces in the order of their keys, from a bound on, until the visitor returns false. */
    void scan(byte[] bound, BiPredicate<byte[], RecordLocation> visitor) {
        run(() -> {
            try (RocksIterator rows = database.newIterator()) {
                rows.seek(bound);
                while (rows.isValid()
                        && (rows.key().length != PieceKeyCodec.BYTES
                                || visitor.test(rows.key(), decode(rows.value()).location()))) {
                    rows.next();
                }
                // An iterator that fails looks like one that has ended.
                rows.status();
            }
        });
    }

    /** Starts to flush the index without waiting, which shortens the next recovery. Does nothing if it is too busy. */
    void beginSaving() {
        flush(false);
    }

    /** Returns once all changes so far would survive a power loss. */
    void save() {
        flush(true);
    }

    private void flush(boolean wait) {
        run(() -> {
            try (FlushOptions flush = new FlushOptions().setWaitForFlush(wait).setAllowWriteStall(true)) {
                database.flush(flush);
            } catch (RocksDBException e) {
                // RocksDB declines to begin another flush while earlier ones hold up its writes.
                if (wait || e.getStatus() == null || e.getStatus().getCode() != Status.Code.TryAgain) {
                    throw e;
                }
            }
        });
    }

    @Override
    public void close() {
        closing.writeLock().lock();
        try {
            isClosed = true;
            database.close();
            closeOptions();
        } finally {
            closing.writeLock().unlock();
        }
    }

    private RocksDB openOrStartAfresh(Path folder) throws IOException, RocksDBException {
        if (ManifestHoles.existIn(folder)) {
            MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        try {
            return openVerified(folder);
        } catch (RocksDBException e) {
            if (IndexFailure.isOutOfSpace(e)) {
                throw e;
            }
            MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
            return openVerified(folder);
        }
    }

    private RocksDB openVerified(Path folder) throws RocksDBException {
        RocksDB opened = RocksDB.open(options, folder.toString());
        try {
            opened.verifyChecksum();
            return opened;
        } catch (RocksDBException e) {
            opened.close();
            throw e;
        }
    }

    private void run(Action action) {
        call(() -> {
            action.run();
            return true;
        });
    }

    private <T> T call(Call<T> call) {
        closing.readLock().lock();
        try {
            if (isClosed) {
                throw DiskPieceStore.closed();
            }
            return call.run();
        } catch (RocksDBException e) {
            throw new IndexFailure(e);
        } finally {
            closing.readLock().unlock();
        }
    }

    private void closeOptions() {
        options.close();
        unlogged.close();
        cache.close();
    }

    /** One more byte, a zero, marks a piece that is in doubt. */
    private static byte[] encode(Entry entry) {
        RecordLocation location = entry.location();
        return ByteBuffer.allocate(2 * Integer.BYTES + Long.BYTES + (entry.isInDoubt() ? 1 : 0))
                .putInt(location.segment())
                .putLong(location.offset())
                .putInt(location.length())
                .array();
    }

    private static Entry decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        return new Entry(new RecordLocation(in.getInt(), in.getLong(), in.getInt()), in.hasRemaining());
    }
}
