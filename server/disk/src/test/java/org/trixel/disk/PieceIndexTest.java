package org.trixel.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;

class PieceIndexTest {
    @TempDir
    Path folder;

    @Test
    void anIndexThatIsStillSavingHasNotFailed() throws Exception {
        try (PieceIndex index = PieceIndex.open(folder)) {
            RocksDB database = databaseOf(index);
            database.pauseBackgroundWork();
            try {
                for (int serial = 1; serial <= 2; serial++) {
                    index.noteScrubMark(new ScrubMark(serial, 0, 0));
                    index.beginSaving();
                }
                assertThat(database.getLongProperty("rocksdb.is-write-stopped")).isOne();

                index.beginSaving();
            } finally {
                database.continueBackgroundWork();
            }
            index.noteScrubMark(new ScrubMark(3, 0, 0));
            index.save();
            assertThat(index.scrubMark().serial()).isEqualTo(3);
        }
    }

    private static RocksDB databaseOf(PieceIndex index) throws ReflectiveOperationException {
        Field field = PieceIndex.class.getDeclaredField("database");
        field.setAccessible(true);
        return (RocksDB) field.get(index);
    }
}
