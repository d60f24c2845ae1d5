package org.trixel.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.disk.DiskReport.State.FAILED;
import static org.trixel.disk.DiskReport.State.OK;
import static org.trixel.disk.DiskShelf.await;
import static org.trixel.disk.DiskShelf.awaitState;
import static org.trixel.disk.DiskShelf.segmentsOn;
import static org.trixel.disk.NumberedPieces.assertHolds;
import static org.trixel.disk.NumberedPieces.key;
import static org.trixel.disk.NumberedPieces.put;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Disks under a node's folder that is not the one with which they were last written: a second, new or earlier one. */
class ReplacedFolderTest {
    private static final int PIECES = 20;

    @TempDir
    Path folder;

    private DiskShelf shelf;

    @BeforeEach
    void fillTwoDisks() throws IOException {
        shelf = new DiskShelf(folder);
        shelf.drawsNumbers = true;
        Files.createDirectories(shelf.home());
        Files.write(shelf.origin(), DiskShelf.originOf("first"));
        try (PieceStore store = shelf.open(2)) {
            put(store, 0, PIECES);
        }
    }

    @Test
    void aSecondStoreIsRefusedWhileAnyOfItsDisksIsInUse() throws IOException {
        DiskShelf second = new DiskShelf(folder.resolve("second"));
        List<Path> disks = List.of(second.disk(0), shelf.disk(1));
        try (PieceStore store = shelf.open(2)) {
            for (int attempt = 0; attempt < 2; attempt++) {
                assertThatThrownBy(() -> second.open("a1", disks).close())
                        .hasMessageContaining("another process is using the disk " + shelf.disk(1));
            }
            put(store, PIECES, 2 * PIECES);
        }
        try (PieceStore store = second.open("a1", List.of(shelf.disk(0), shelf.disk(1)))) {
            assertHolds(store, 0, 2 * PIECES);
        }
    }

    @Test
    void aDiskThatReturnsStaysOutWhileAnotherStoreHasIt() throws IOException {
        shelf.unmount(1);
        try (PieceStore store = shelf.open(2)) {
            Path segments = segmentsOn(shelf.away(1)).getFirst().resolveSibling("");
            try (NativeFile _ = NativeFile.lock(segments).orElseThrow()) {
                shelf.mount(1);
                await(() -> !store.disks().getLast().fault().contains("unmounted"));
                assertThat(store.disks().getLast().fault()).isEqualTo(MountedDisk.LOCKED);
            }
            awaitState(store, 1, OK);
            assertHolds(store, 0, PIECES);
        }
    }

    @Test
    void disksAreTakenBackAfterANewFolderHasUsedTheirMountPoints() throws IOException {
        shelf.unmount(0);
        shelf.unmount(1);
        DiskShelf.delete(shelf.home());
        try (PieceStore store = shelf.open(2)) {
            put(store, PIECES, 2 * PIECES);
        }
        for (int disk = 0; disk < 2; disk++) {
            DiskShelf.delete(shelf.disk(disk));
            Files.move(shelf.away(disk), shelf.disk(disk));
        }
        try (PieceStore store = shelf.open(2)) {
            assertHolds(store, 0, PIECES);
            assertThat(store.has(key(PIECES))).isFalse();
            assertThat(store.olderFolderMark()).isPresent();
        }
    }

    @Test
    void aNewFolderLeavesAMountPointAloneThatAwaitsItsDisk() throws IOException {
        shelf.unmount(0);
        shelf.unmount(1);
        DiskShelf.delete(shelf.home());
        String first = "/dev/a %s ext4 rw 0 0\n".formatted(shelf.disk(0).toRealPath());
        Files.writeString(shelf.mounts().present(), first);
        Files.writeString(
                shelf.mounts().wanted(),
                "# A comment\n/dev/r / ext4\n\n%s/dev/b\t%s/ xfs nofail\n".formatted(first, shelf.disk(1)));
        try (PieceStore store = shelf.open(2)) {
            assertThat(store.disks()).extracting(DiskReport::state).containsExactly(OK, FAILED);
            shelf.mount(1);
            awaitState(store, 1, OK);
        }
    }

    @Test
    void aFolderThatWasCopiedBeforeLaterWritesIsMarkedUntilThatIsCleared() throws IOException {
        copyFolder();
        try (PieceStore store = shelf.open(2)) {
            put(store, PIECES, 2 * PIECES);
        }
        assertMarked(false);
        restoreFolder();
        try (PieceStore store = shelf.open(2)) {
            assertHolds(store, 0, 2 * PIECES);
            put(store, 2 * PIECES, 3 * PIECES);
        }
        try (PieceStore store = shelf.open(2)) {
            assertThat(store.olderFolderMark()).isPresent();
            store.clearOlderFolderMark();
        }
        assertMarked(false);
    }

    @Test
    void aFolderThatWasCopiedWhileItRanIsMarkedIfItsPiecesHaveGoneSince() throws IOException {
        copyFolder();
        try (PieceStore store = shelf.open(2)) {
            store.remove(
                    IntStream.range(0, PIECES).mapToObj(NumberedPieces::key).toList());
            store.reclaimSpace();
        }
        assertMarked(false);
        restoreFolder();
        assertMarked(true);
    }

    @Test
    void aLostIndexIsNoOlderFolder() throws IOException {
        DiskShelf.delete(shelf.home().resolve("index"));
        assertMarked(false);
    }

    private void assertMarked(boolean isMarked) throws IOException {
        try (PieceStore store = shelf.open(2)) {
            assertThat(store.olderFolderMark().isPresent()).isEqualTo(isMarked);
        }
    }

    private void copyFolder() throws IOException {
        try (Stream<Path> files = Files.walk(shelf.home())) {
            for (Path file : files.toList()) {
                Files.copy(file, folder.resolve("backup").resolve(shelf.home().relativize(file)));
            }
        }
    }

    private void restoreFolder() throws IOException {
        DiskShelf.delete(shelf.home());
        Files.move(folder.resolve("backup"), shelf.home());
    }
}
