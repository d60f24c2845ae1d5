package org.trixel.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.disk.DiskReport.State.FAILED;
import static org.trixel.disk.DiskReport.State.OK;
import static org.trixel.disk.DiskShelf.await;
import static org.trixel.disk.DiskShelf.awaitState;
import static org.trixel.disk.DiskShelf.segmentsOn;
import static org.trixel.disk.NumberedPieces.assertHolds;
import static org.trixel.disk.NumberedPieces.assertLacks;
import static org.trixel.disk.NumberedPieces.key;
import static org.trixel.disk.NumberedPieces.put;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Disks that turn up late, from before the node was wiped, or that never worked. */
class StrangeDisksTest {
    private static final int PIECES = 40;

    @TempDir
    Path folder;

    private DiskShelf shelf;

    @BeforeEach
    void build() {
        shelf = new DiskShelf(folder);
    }

    @Test
    void aDiskFromBeforeAWipeIsNotTakenForTheOneThatHasItsNumbersNow() throws IOException {
        fillADiskAndWipeTheNodeWithoutIt();
        try (PieceStore store = shelf.open(1)) {
            putSingly(store, PIECES, 2 * PIECES);
            Files.move(shelf.disk(0), shelf.away(1));
            awaitState(store, 0, FAILED);
            List<Path> segments = segmentsOn(shelf.away(0));
            Files.move(shelf.away(0), shelf.disk(0));
            await(() -> !store.disks().getFirst().fault().contains("unmounted"));

            store.reclaimSpace();
            IntStream.range(PIECES, 2 * PIECES).forEach(number -> assertLacks(store, number));
            assertThat(segmentsOn(shelf.disk(0))).hasSameSizeAs(segments);
        }
        // As the manual advises.
        DiskShelf.delete(shelf.home().resolve("index"));
        try (PieceStore store = shelf.open(1)) {
            assertHolds(store, 0, PIECES);
        }
    }

    @Test
    void aDiskFromBeforeAWipeDoesNotOustThePresentOneAtAStart() throws IOException {
        fillADiskAndWipeTheNodeWithoutIt();
        try (PieceStore store = shelf.open(1)) {
            putSingly(store, PIECES, 2 * PIECES);
        }
        Files.move(shelf.away(0), shelf.disk(1));
        // The old disk is the first to be read.
        failFirstDisk();
        try (PieceStore store = shelf.open(2)) {
            shelf.fault = (_, _) -> {};
            await(() -> !store.disks().getFirst().fault().contains("errors"));

            assertThat(store.disks()).extracting(DiskReport::state).containsExactly(OK, FAILED);
            assertHolds(store, PIECES, 2 * PIECES);
        }
    }

    @Test
    void theMountPointOfADiskThatNeverWorkedIsNotWritten() throws IOException {
        Files.createDirectory(shelf.disk(1));
        shelf.fault = (disk, _) -> {
            if (disk.equals(shelf.disk(1)) && Files.notExists(shelf.away(1))) {
                throw new IOException("Input/output error");
            }
        };
        try (PieceStore store = shelf.open(2)) {
            assertThat(store.disks().getLast().state()).isEqualTo(FAILED);
            shelf.unmount(1);
            await(() -> !store.disks().getLast().fault().contains("errors"));
            put(store, 0, PIECES);
            assertThat(shelf.disk(1)).isEmptyDirectory();

            Files.createFile(shelf.disk(1).resolve(MountedDisk.PERMIT));
            awaitState(store, 1, OK);
        }
    }

    @Test
    void aDiskThatCameLateIsNotHandedToTheFederationThatTheNodeThenJoins() throws IOException {
        Files.createDirectories(shelf.home());
        Files.write(shelf.origin(), DiskShelf.originOf("first"));
        try (PieceStore store = shelf.open(1)) {
            put(store, 0, PIECES);
        }
        Path copy = segmentsOn(shelf.disk(0)).getFirst().resolveSibling("origin");
        DiskShelf.delete(shelf.home());
        Files.delete(shelf.origin());
        failFirstDisk();
        try (PieceStore store = shelf.open(1)) {
            // So the catalog is told that the node has no pieces, and may claim it for any federation.
            assertThat(store.ingests()).isEmpty();
            shelf.fault = (_, _) -> {};
            awaitState(store, 0, OK);
            Files.move(
                    Files.write(folder.resolve("claim"), DiskShelf.originOf("second")),
                    shelf.origin(),
                    StandardCopyOption.ATOMIC_MOVE);
            await(() -> !store.has(key(0)) || copy.toFile().length() != DiskShelf.originOf("first").length);

            assertThat(copy).hasBinaryContent(DiskShelf.originOf("first"));
            awaitState(store, 0, FAILED);
            assertThat(store.disks().getFirst().fault()).contains("another federation");
        }
    }

    private void failFirstDisk() {
        shelf.fault = (disk, _) -> {
            if (disk.equals(shelf.disk(0))) {
                throw new IOException("Input/output error");
            }
        };
    }

    /** Leaves it at {@code away(0)}. */
    private void fillADiskAndWipeTheNodeWithoutIt() throws IOException {
        try (PieceStore store = shelf.open(1)) {
            putSingly(store, 0, PIECES);
        }
        shelf.unmount(0);
        DiskShelf.delete(shelf.home());
    }

    private static void putSingly(PieceStore store, int from, int to) {
        IntStream.range(from, to).forEach(number -> put(store, number, number + 1));
    }
}
