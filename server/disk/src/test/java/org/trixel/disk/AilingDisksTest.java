package org.trixel.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.disk.DiskReport.State.FULL;
import static org.trixel.disk.DiskReport.State.OK;
import static org.trixel.disk.DiskShelf.await;
import static org.trixel.disk.DiskShelf.awaitState;
import static org.trixel.disk.DiskShelf.segmentsOn;
import static org.trixel.disk.NumberedPieces.assertHolds;
import static org.trixel.disk.NumberedPieces.put;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Disks whose pieces are sound, though their small files rot or they take no writes. */
class AilingDisksTest {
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
    void aRottenOriginIsWrittenAgainWhereverItLies() throws IOException {
        Path copy = segmentsOn(shelf.disk(0)).getFirst().resolveSibling("origin");
        for (Path file : List.of(copy, shelf.origin())) {
            flip(file, 2);
            try (PieceStore store = shelf.open(2)) {
                assertHolds(store, 0, PIECES);
                assertThat(file).hasBinaryContent(DiskShelf.originOf("first"));
                flip(file, 6);
                await(() -> isSound(file) || shelf.losses.get() > 0);
                assertThat(shelf.losses).hasValue(0);
            }
        }
    }

    @Test
    void aLabelWithAnyByteRottenIsWrittenAgain() throws IOException {
        Path label = shelf.disk(0).resolve("label");
        byte[] sound = Files.readAllBytes(label);
        // Its heading, its release, the node, the id and its end.
        for (int at : new int[] {0, 12, 20, 30, sound.length - 1}) {
            flip(label, at);
            try (PieceStore store = shelf.open(2)) {
                assertHolds(store, 0, PIECES);
                assertThat(label).hasBinaryContent(sound);
            }
        }
    }

    @Test
    void aReadOnlyDiskIsReadAndLeftAsItIs() throws IOException {
        Path segment = segmentsOn(shelf.disk(0)).getFirst();
        Files.write(segment, new byte[200], StandardOpenOption.APPEND);
        DiskShelf.delete(shelf.home().resolve("index"));
        refuseWrites();
        try (PieceStore store = shelf.open(2)) {
            assertHolds(store, 0, PIECES);
            assertThat(store.disks()).extracting(DiskReport::state).containsExactly(FULL, OK);
            put(store, PIECES, 2 * PIECES);
            store.remove(
                    IntStream.range(0, PIECES).mapToObj(NumberedPieces::key).toList());
            store.reclaimSpace();
            assertThat(segmentsOn(shelf.disk(0))).containsExactly(segment);

            shelf.fault = (_, _) -> {};
            awaitState(store, 0, OK);
            store.reclaimSpace();
            assertThat(shelf.losses).hasValue(0);
        }
        try (PieceStore store = shelf.open(2)) {
            store.reclaimSpace();
            assertHolds(store, PIECES, 2 * PIECES);
            // It has bytes that nothing explains.
            assertThat(segment).exists();
        }
    }

    @Test
    void theRoomInTheNodesFolderAndTheStateOfItsDisksAreToldApart() throws IOException {
        try (PieceStore store = shelf.open(2)) {
            shelf.freeBytes(0).set(1);
            shelf.freeBytes(1).set(1);
            await(store::isFull);
            assertThat(store.hasRoomInFolder()).isTrue();

            shelf.unmount(0);
            shelf.unmount(1);
            await(() -> !store.hasWorkingDisk());
            assertThat(store.hasRoom()).isFalse();
            assertThat(store.isFull()).isFalse();
            assertThat(store.hasRoomInFolder()).isTrue();
        }
    }

    /** Syncing what is clean succeeds on such a disk. */
    private void refuseWrites() {
        shelf.fault = (disk, what) -> {
            boolean isProbe = StackWalker.getInstance()
                    .walk(frames ->
                            frames.anyMatch(frame -> frame.getMethodName().equals("probe")));
            if (disk.equals(shelf.disk(0)) && (what.equals("write") || (what.equals("sync") && isProbe))) {
                throw new IOException("Read-only file system");
            }
        };
    }

    private static boolean isSound(Path origin) {
        try {
            return Arrays.equals(Files.readAllBytes(origin), DiskShelf.originOf("first"));
        } catch (IOException _) {
            return false;
        }
    }

    private static void flip(Path file, int at) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[at] ^= 1;
        Files.write(file, bytes, StandardOpenOption.WRITE);
    }
}
