package org.trixel.node.maintenance.gc;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.disk.ListedDisks;
import org.trixel.model.tile.PieceKey;

/** A node whose disk has an ingest from after its folder. */
class UnknownIngestsTest {
    private OneNode node;
    private LeaseMonitor leaseMonitor;
    private PieceSweeper sweeper;
    private PieceKey unknown;

    @BeforeEach
    void start(@TempDir Path folder) {
        ListedDisks disks = new ListedDisks("a1", List.of(folder.resolve("disk")), folder.resolve("origin"));
        try (OneNode later = new OneNode(folder.resolve("later"), disks)) {
            unknown = later.receive();
        }
        node = new OneNode(folder.resolve("earlier"), disks);
        leaseMonitor = node.newSilence();
        sweeper = node.newSweeper(node.holders.getFirst(), leaseMonitor);
    }

    @AfterEach
    void stop() {
        node.close();
    }

    @Test
    void itStaysUntilTheMarkIsDeletedThoughNewIngestsAreSwept() throws IOException {
        PieceKey abandoned = node.receive();
        look();
        assertThat(node.store.has(unknown)).isTrue();
        assertThat(node.store.has(abandoned)).isFalse();

        Files.delete(node.store.olderFolderMark().orElseThrow());
        look();
        assertThat(node.store.has(unknown)).isFalse();
    }

    @Test
    void theMarkGoesOnceTheCatalogKnowsOfTheCommit() {
        node.commit(unknown, node.holders);
        look();
        assertThat(node.store.olderFolderMark()).isEmpty();
        assertThat(node.store.has(unknown)).isTrue();
    }

    @Test
    void anotherNodeMayAbortIt() {
        node.ingestRegistry.abort(unknown.batch().ingest(), Duration.ZERO);
        look();
        assertThat(node.store.olderFolderMark()).isEmpty();
        assertThat(node.store.has(unknown)).isFalse();
    }

    private void look() {
        for (int round = 0; round < 10; round++) {
            sweeper.sweep();
            leaseMonitor.poll();
        }
    }
}
