package org.trixel.catalog.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
}
