package org.trixel.catalog.store;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.trixel.model.file.DurableFiles;

/**
 * A temporary folder with the files of a whole RocksDB database, on their way to or from a peer in a state transfer. It
 * sends the files in parts, or receives and verifies them. Closing removes the folder. For one thread.
 */
record StoreTransfer(Path folder) implements AutoCloseable {
    private static final int PART_BYTES = 1 << 20;
    private static final Pattern FILE_NAME = Pattern.compile("\\w[\\w.-]*");

    void send(KeyValueStore.FileSink sink) throws IOException {
        for (Path file : MoreFiles.listFiles(folder)) {
            try (InputStream bytes = Files.newInputStream(file)) {
                byte[] part;
                do {
                    part = bytes.readNBytes(PART_BYTES);
                    sink.append(file.getFileName().toString(), part);
                } while (part.length == PART_BYTES);
            }
        }
    }

    void receive(String file, byte[] part) throws IOException {
        if (!FILE_NAME.matcher(file).matches()) {
            throw new IOException("A copy of the catalog has a file named '%s'".formatted(file));
        }
        Files.write(Files.createDirectories(folder).resolve(file), part, CREATE, APPEND);
    }

    /** Makes the files durable, checks them, and reads some rows. */
    List<Optional<byte[]>> finish(StoreKey... rows) throws IOException {
        for (Path file : MoreFiles.listFiles(folder)) {
            try (FileChannel written = FileChannel.open(file, WRITE)) {
                written.force(true);
            }
        }
        DurableFiles.sync(folder);
        try {
            return verify(0, rows);
        } catch (RocksDBException e) {
            throw new IOException("The copy of the catalog is corrupt: " + e.getMessage(), e);
        }
    }

    /** Checks every checksum, and reads some rows. */
    List<Optional<byte[]>> verify(long knownWrites, StoreKey... rows) throws RocksDBException {
        try (Options options = new Options().setMergeOperatorName(WriteCount.OPERATOR);
                RocksDB database = RocksDB.openReadOnly(options, folder.toString())) {
            database.verifyChecksum();
            WriteCount.check(database, knownWrites);
            List<Optional<byte[]>> values = new ArrayList<>();
            for (StoreKey row : rows) {
                values.add(Optional.ofNullable(database.get(row.bytes())));
            }
            return values;
        }
    }

    @Override
    public void close() throws IOException {
        StoreFolder.delete(folder);
    }
}
