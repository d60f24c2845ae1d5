package org.trixel.catalog.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** One of RocksDB's sorted tables, written outside any database. Keys must come in order. For one thread. */
final class TableFile implements AutoCloseable {
    private final Path path;
    private final EnvOptions environment = new EnvOptions();
    private final SstFileWriter writer;
    private boolean isEmpty = true;

    TableFile(Path path, Options options) throws RocksDBException, IOException {
        this.path = path;
        // One that a crash left behind may be a second name of a table that the database has taken.
        Files.deleteIfExists(path);
        writer = new SstFileWriter(environment, options);
        writer.open(path.toString());
    }

    void put(byte[] key, byte[] value) {
        try {
            writer.put(key, value);
            isEmpty = false;
        } catch (RocksDBException e) {
            throw new StoreFailure(e);
        }
    }

    void remove(byte[] key) throws RocksDBException {
        writer.delete(key);
        isEmpty = false;
    }

    /** Returns its path, unless it is empty. */
    Optional<String> finish() throws RocksDBException {
        if (isEmpty) {
            return Optional.empty();
        }
        writer.finish();
        return Optional.of(path.toString());
    }

    @Override
    public void close() {
        writer.close();
        environment.close();
        try {
            Files.deleteIfExists(path);
        } catch (IOException e) {
            throw new StoreFailure(e);
        }
    }
}
