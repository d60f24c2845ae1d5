package org.trixel.catalog.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

class RocksStoreTest {
    @TempDir
    Path root;

    /** Only a stalled store is opened again without an entry to apply, and a node with a closed one may get none. */
    @Test
    void aStoreThatWasLeftClosedIsStalledThoughItsDiskHasRoom() throws IOException {
        try (RocksStore store = new RocksStore(root.resolve("state"))) {
            try (KeyValueStore.Replacement neverReceived = store.beginReplacement()) {
                assertThatThrownBy(neverReceived::install).isInstanceOf(StoreFailure.class);
            }
            assertThat(store.isStalled()).isTrue();

            assertThat(store.resume(() -> true)).isTrue();
            assertThat(store.isStalled()).isFalse();
            assertThat(store.get(StoreKey.of(new byte[] {1}))).isEmpty();
        }
    }

    @Test
    void aTableThatHasRottedIsNotExported() throws IOException {
        Path folder = root.resolve("state");
        try (RocksStore store = new RocksStore(folder)) {
            PendingWrites writes = new PendingWrites();
            writes.put(StoreKey.of(new byte[] {1}), new byte[100]);
            store.write(writes);
            store.export((_, _) -> {});
            Path table = MoreFiles.listFiles(folder).stream()
                    .filter(file -> file.toString().endsWith(".sst"))
                    .findFirst()
                    .orElseThrow();
            byte[] bytes = Files.readAllBytes(table);
            bytes[10] ^= 1;
            Files.write(table, bytes);

            List<String> sent = new ArrayList<>();
            assertThatThrownBy(() -> store.export((file, _) -> sent.add(file))).isInstanceOf(StoreFailure.class);
            assertThat(sent).isEmpty();
            assertThat(store.isCorrupt()).isTrue();
        }
    }

    /** RocksDB takes a record that is longer than its manifest for a torn write, and opens the state before it. */
    @Test
    void aManifestThatHasRottedIsNotExported() throws IOException {
        Path folder = root.resolve("state");
        try (RocksStore store = new RocksStore(folder)) {
            Path manifest =
                    folder.resolve(Files.readString(folder.resolve("CURRENT")).strip());
            int nextRecord = (int) Files.size(manifest);
            PendingWrites writes = new PendingWrites();
            writes.put(StoreKey.of(new byte[] {1}), new byte[100]);
            store.write(writes);
            store.export((_, _) -> {});
            byte[] bytes = Files.readAllBytes(manifest);
            bytes[nextRecord + 5] ^= 0x10;
            Files.write(manifest, bytes);

            assertThatThrownBy(() -> store.export((_, _) -> {}))
                    .isInstanceOf(StoreFailure.class)
                    .hasStackTraceContaining("writes are missing");
        }
    }

    /** RocksDB writes a missing identity anew as it opens, through a file of this name. */
    @Test
    void aStoreThatFoundNoRoomToOpenAgainIsStalledThoughItsDiskHasRoom() throws IOException {
        Path fullDisk = Path.of("/dev/full");
        assumeTrue(Files.isWritable(fullDisk));
        Path folder = root.resolve("state");
        try (RocksStore store = new RocksStore(folder)) {
            try (KeyValueStore.Replacement neverReceived = store.beginReplacement()) {
                assertThatThrownBy(neverReceived::install).isInstanceOf(StoreFailure.class);
            }
            Files.delete(folder.resolve("IDENTITY"));
            Path link = Files.createSymbolicLink(folder.resolve("000000.dbtmp"), fullDisk);

            assertThatThrownBy(() -> store.resume(() -> true))
                    .cause()
                    .isInstanceOfSatisfying(
                            RocksDBException.class,
                            e -> assertThat(e.getStatus().getSubCode()).isEqualTo(Status.SubCode.NoSpace));
            Files.deleteIfExists(link);

            assertThat(store.isStalled()).isTrue();
            assertThat(store.resume(() -> true)).isTrue();
            assertThat(store.get(StoreKey.of(new byte[] {1}))).isEmpty();
        }
    }
}
