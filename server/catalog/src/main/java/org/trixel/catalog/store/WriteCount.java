package org.trixel.catalog.store;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;

/**
 * Detects that a RocksDB database has lost writes from the middle of its history. RocksDB takes a manifest that was cut
 * short for a whole one: it forgets the tables that the lost part named, and replays its log over the hole. So each
 * write stores the number of writes so far, and also adds one to a merged counter, whose increments are lost with their
 * tables. If the two differ, {@link RocksStore} treats the database as corrupt.
 */
final class WriteCount {
    static final String OPERATOR = "uint64add";

    /** After all other keys. */
    private static final byte[] COUNT = {(byte) 0xff, 0};

    private static final byte[] TALLY = {(byte) 0xff, 1};

    private WriteCount() {}

    /** For one write at a time. */
    static void add(RocksDB database, WriteBatch write) throws RocksDBException {
        write.put(COUNT, encode(read(database, COUNT) + 1));
        write.merge(TALLY, encode(1));
    }

    static long of(RocksDB database) throws RocksDBException {
        return read(database, COUNT);
    }

    static void check(RocksDB database) throws RocksDBException {
        check(database, 0);
    }

    /** @param known how many writes it must have at least, which shows a loss of the latest too */
    static void check(RocksDB database, long known) throws RocksDBException {
        long lost = Math.max(known, of(database)) - read(database, TALLY);
        if (lost != 0) {
            throw new RocksDBException(
                    lost + " earlier writes are missing",
                    new Status(Status.Code.Corruption, Status.SubCode.None, null));
        }
    }

    private static long read(RocksDB database, byte[] key) throws RocksDBException {
        byte[] value = database.get(key);
        return value == null
                ? 0
                : ByteBuffer.wrap(value).order(ByteOrder.LITTLE_ENDIAN).getLong();
    }

    private static byte[] encode(long number) {
        return ByteBuffer.allocate(Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(number)
                .array();
    }
}
