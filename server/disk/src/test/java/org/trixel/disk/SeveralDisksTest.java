package org.trixel.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.trixel.disk.DiskReport.State.FAILED;
import static org.trixel.disk.DiskReport.State.FULL;
import static org.trixel.disk.DiskReport.State.OK;
import static org.trixel.disk.DiskShelf.await;
import static org.trixel.disk.DiskShelf.awaitState;
import static org.trixel.disk.DiskShelf.segmentsOn;
import static org.trixel.disk.NumberedPieces.assertFails;
import static org.trixel.disk.NumberedPieces.assertHolds;
import static org.trixel.disk.NumberedPieces.assertLacks;
import static org.trixel.disk.NumberedPieces.bytes;
import static org.trixel.disk.NumberedPieces.key;
import static org.trixel.disk.NumberedPieces.put;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.file.FileStatus;
import org.trixel.model.tile.PieceKey;
import org.trixel.piece.PieceBytes;

/** Each test is named for an invariant of journal/decisions/several-disks.md. */
class SeveralDisksTest {
    private static final int PIECES = 90;
    private static final int LARGEST_RECORD = 3100;

    @TempDir
    Path folder;

    private DiskShelf shelf;

    @BeforeEach
    void build() {
        shelf = new DiskShelf(folder);
    }

    @AfterEach
    void thaw() {
        shelf.thaw();
    }

    @Test
    void piecesAreSharedEvenlyAndFoundAgainEvenWithoutTheIndex() throws IOException {
        try (PieceStore store = shelf.open(3)) {
            put(store, 0, 30);
            IntStream.range(30, PIECES).forEach(number -> put(store, number, number + 1));
            assertThat(stored(store).getMax() - stored(store).getMin()).isLessThan(LARGEST_RECORD);
            assertThat(store.bytesStored()).isEqualTo(stored(store).getSum());
        }
        assertThat(segmentsOn(shelf.home())).isEmpty();
        try (PieceStore store = shelf.open(3)) {
            assertHolds(store, 0, PIECES);
        }
        DiskShelf.delete(shelf.home().resolve("index"));
        try (PieceStore store = shelf.open("a1", List.of(shelf.disk(2), shelf.disk(0), shelf.disk(1)))) {
            assertHolds(store, 0, PIECES);
        }
    }

    @Test
    void anUnmountedDiskCostsItsOwnPiecesAndItsMountPointIsNeverWritten() throws IOException {
        List<Integer> lost;
        try (PieceStore store = shelf.open(3)) {
            put(store, 0, PIECES);
            long share = store.disks().get(1).bytesStored();
            shelf.unmount(1);
            // Perhaps before it is noticed.
            put(store, PIECES, PIECES + 10);
            awaitState(store, 1, FAILED);
            await(() -> shelf.losses.get() > 0);
            lost = missing(store, PIECES);
            assertThat(lost.stream()
                            .mapToLong(number -> RecordHeader.BYTES + bytes(number).length)
                            .sum())
                    .isEqualTo(share);
            lost.forEach(number -> assertLacks(store, number));
            assertHolds(store, PIECES, PIECES + 10);
            assertThat(store.hasRoom()).isTrue();
        }
        try (PieceStore store = shelf.open(3)) {
            assertThat(states(store)).containsExactly(OK, FAILED, OK);
            assertThat(missing(store, PIECES)).isEqualTo(lost);
            put(store, PIECES + 10, PIECES + 20);
            store.reclaimSpace();
            assertThat(shelf.disk(1)).isEmptyDirectory();

            shelf.mount(1);
            awaitState(store, 1, OK);
            assertHolds(store, 0, PIECES + 20);
        }
    }

    @Test
    void aDiskThatReturnsBringsBackNothingThatWasReplacedOrRemovedMeanwhile() throws IOException {
        try (PieceStore store = shelf.open(2)) {
            put(store, 0, PIECES);
            shelf.unmount(0);
            awaitState(store, 0, FAILED);
            List<Integer> lost = missing(store, PIECES);
            store.put(Map.of(key(lost.get(0)), bytes(-1)));
            store.remove(List.of(key(lost.get(1))));
            shelf.mount(0);
            awaitState(store, 0, OK);

            assertThat(read(store, lost.get(0))).isEqualTo(bytes(-1));
            assertThat(missing(store, PIECES)).containsExactly(lost.get(1));
        }
    }

    @Test
    void aDiskThatWasAwayWhenTheWholeNodeFolderWasLostCollidesWithNothing() throws IOException {
        try (PieceStore store = shelf.open(2)) {
            put(store, 0, 2);
            shelf.freeBytes(0).set(0);
            awaitState(store, 0, FULL);
            // The disk that will be away has by far the latest segments.
            IntStream.range(2, PIECES).forEach(number -> put(store, number, number + 1));
            shelf.freeBytes(0).set(1L << 40);
        }
        shelf.unmount(1);
        DiskShelf.delete(shelf.home());
        try (PieceStore store = shelf.open(2)) {
            assertThat(states(store)).containsExactly(OK, FAILED);
            store.put(Map.of(key(5), bytes(-1)));
            IntStream.range(PIECES, 2 * PIECES).forEach(number -> put(store, number, number + 1));
            shelf.mount(1);
            awaitState(store, 1, OK);

            assertThat(read(store, 5)).isEqualTo(bytes(-1));
            assertHolds(store, 6, 2 * PIECES);
        }
    }

    @Test
    void theLaterOfTwoRecordsWinsWhicheverDisksHaveThem() throws IOException {
        try (PieceStore store = shelf.open(3)) {
            // One by one, so that the disks' current segments have numbers in some order.
            IntStream.range(0, 6).forEach(number -> put(store, number, number + 1));
            for (int round = 1; round <= 20; round++) {
                store.put(Map.of(key(round % 6), bytes(-round)));
            }
        }
        DiskShelf.delete(shelf.home().resolve("index"));
        try (PieceStore store = shelf.open(3)) {
            for (int round = 15; round <= 20; round++) {
                assertThat(read(store, round % 6)).isEqualTo(bytes(-round));
            }
        }
    }

    @Test
    void aWriteThatHangsGoesToTheOtherDisksAndDoesNoHarmWhenItLands() throws IOException {
        try (PieceStore store = shelf.open(2)) {
            put(store, 0, 2);
            shelf.hang(1, "write");
            put(store, 2, 10);
            assertThat(store.disks().get(1).fault()).endsWith(" hangs");
            assertHolds(store, 2, 10);
            IntStream.range(2, 10).forEach(number -> store.put(Map.of(key(number), bytes(-number))));
            store.reclaimSpace();

            shelf.thaw();
            awaitState(store, 1, OK);
            assertHolds(store, 0, 2);
            IntStream.range(2, 10)
                    .forEach(number -> assertThat(read(store, number)).isEqualTo(bytes(-number)));
        }
    }

    @Test
    void aLossIsAnnouncedAgainIfAPieceMovesToTheLostDiskAfterwards() throws IOException {
        try (PieceStore store = shelf.open(2)) {
            store.put(Map.of(key(0), new byte[100]));
            long before = store.disks().get(1).bytesStored();
            shelf.noticesHangs = false;
            shelf.hang(0, "write");
            Map<PieceKey, byte[]> pieces = new LinkedHashMap<>();
            // The first goes to the second disk, which has had less, and the other to the disk that hangs.
            pieces.put(key(0), new byte[200]);
            pieces.put(key(1), new byte[100]);
            var putting = CompletableFuture.runAsync(
                    () -> store.put(pieces), work -> Thread.ofVirtual().start(work));
            await(() -> shelf.callsHeld.get() > 0 && store.disks().get(1).bytesStored() > before);
            shelf.unmount(1);
            await(() -> shelf.losses.get() == 1);
            assertThat(store.has(key(0))).isTrue();

            shelf.thaw();
            putting.join();
            assertThat(shelf.losses).hasValue(store.has(key(0)) ? 1 : 2);
        }
    }

    @Test
    void aReadThatHangsLetsItsCallerGoAndLeavesItsArrayAlone() throws IOException {
        try (PieceStore store = shelf.open(2)) {
            put(store, 0, 2);
            PieceBytes onSecond = store.open(key(1)).orElseThrow();
            byte[] into = new byte[onSecond.length()];
            shelf.noticesHangs = false;
            shelf.hang(1, "read");
            var reading = CompletableFuture.runAsync(
                    () -> assertFails(ErrorCode.DATA_UNAVAILABLE, () -> onSecond.read(0, into.length, into)),
                    work -> Thread.ofVirtual().start(work));
            // The probe is held too.
            await(() -> shelf.callsHeld.get() == 2);
            assertHolds(store, 0, 1);
            assertThat(store.hasRoom()).isTrue();

            shelf.noticesHangs = true;
            reading.join();
            assertLacks(store, 1);
            shelf.thaw();
            awaitState(store, 1, OK);
            assertThat(into).containsOnly(0);
            assertHolds(store, 0, 2);
        }
    }

    @Test
    void aDiskThatHangsDoesNotHoldUpTheStart() throws IOException {
        try (PieceStore store = shelf.open(2)) {
            put(store, 0, 2);
        }
        shelf.hang(1, "read");
        try (PieceStore store = shelf.open(2)) {
            assertThat(states(store)).containsExactly(OK, FAILED);
            assertThat(missing(store, 2)).containsExactly(1);
            shelf.thaw();
            awaitState(store, 1, OK);
            assertHolds(store, 0, 2);
        }
    }

    @Test
    void nothingIsLostIfAllDisksGiveErrorsForAWhile() throws IOException {
        try (PieceStore store = shelf.open(2)) {
            put(store, 0, PIECES);
            shelf.fault = (_, _) -> {
                throw new IOException("Input/output error");
            };
            await(() -> shelf.losses.get() >= 2);
            assertThat(missing(store, PIECES)).hasSize(PIECES);
            assertThat(store.hasRoom()).isFalse();
            assertFails(ErrorCode.IO_FAILURE, () -> put(store, PIECES, PIECES + 1));
            store.reclaimSpace();

            shelf.fault = (_, _) -> {};
            await(() -> states(store).equals(List.of(OK, OK)));
            store.reclaimSpace();
            assertHolds(store, 0, PIECES);
        }
    }

    @Test
    void aScanAsksAllDisksBeforeItWaitsForOne() throws IOException, InterruptedException {
        int size = 512 << 10;
        try (PieceStore store = shelf.open(3)) {
            IntStream.range(0, 3).forEach(number -> store.put(Map.of(key(number), new byte[size])));
            List<PieceBytes> pieces = IntStream.range(0, 3)
                    .mapToObj(number -> store.open(key(number)).orElseThrow())
                    .toList();
            pieces.forEach(piece -> piece.prefetch(0, 1).await());
            for (Path segment : segmentsOn(folder)) {
                // GNU's dd drops the file from the page cache. With any other, the test is skipped below.
                new ProcessBuilder("dd", "of=" + segment, "oflag=nocache", "conv=notrunc,fdatasync", "count=0")
                        .start()
                        .waitFor();
            }
            shelf.noticesHangs = false;
            Set<Path> asked = ConcurrentHashMap.newKeySet();
            shelf.fault = (disk, _) -> {
                if (Thread.currentThread().getName().contains("-read-")) {
                    asked.add(disk);
                    await(() -> asked.size() == 3);
                }
            };
            List<PieceBytes> ranges = new ArrayList<>();
            boolean wereCold =
                    DiskWaits.happenDuring(() -> pieces.forEach(piece -> ranges.add(piece.prefetch(0, size))));
            assumeTrue(wereCold, "This file system keeps all in memory");

            await(() -> asked.size() == 3);
            ranges.forEach(range -> assertThat(range.read(0, size)).isEqualTo(new byte[size]));
        }
    }

    @Test
    void anIndexThatACrashLeftBehindCatchesUpWithEveryDisk() throws IOException {
        Path index = shelf.home().resolve("index");
        Path saved = Files.createDirectory(folder.resolve("saved"));
        try (PieceStore store = shelf.open(3)) {
            put(store, 0, 10);
        }
        for (Path file : FileStatus.list(index)) {
            Files.copy(file, saved.resolve(file.getFileName()));
        }
        try (PieceStore store = shelf.open(3)) {
            put(store, 10, PIECES);
            store.put(Map.of(key(0), bytes(-1)));
            store.remove(List.of(key(1), key(2), key(3), key(4)));
            store.reclaimSpace();
        }
        DiskShelf.delete(index);
        Files.move(saved, index);
        // The first start after the crash lacks a disk, and goes on writing.
        shelf.unmount(1);
        try (PieceStore store = shelf.open(3)) {
            put(store, PIECES, PIECES + 10);
        }
        shelf.mount(1);
        try (PieceStore store = shelf.open(3)) {
            store.reclaimSpace();
            assertThat(read(store, 0)).isEqualTo(bytes(-1));
            assertHolds(store, 5, PIECES + 10);
        }
    }

    @Test
    void anIndexThatIsCorruptedWhileRunningIsRebuiltFromAllDisks() throws IOException {
        try (PieceStore store = shelf.open(3)) {
            put(store, 0, 2000);
            store.remove(List.of(key(0)));
            for (Path file : FileStatus.list(shelf.home().resolve("index"))) {
                if (file.toString().endsWith(".sst")) {
                    ReclaimTest.overwrite(file, Files.size(file) / 2);
                }
            }
            assertFails(ErrorCode.DATA_UNAVAILABLE, () -> assertHolds(store, 1, 2000));

            store.reclaimSpace();
            put(store, 2000, 2010);
            store.reclaimSpace();
            assertHolds(store, 1, 2010);
            assertThat(shelf.losses).hasValue(0);
        }
    }

    @Test
    void aFullDiskIsPassedOverAndStillRead() throws IOException {
        try (PieceStore store = shelf.open(2)) {
            put(store, 0, 10);
            long before = store.disks().getFirst().bytesStored();
            shelf.freeBytes(0).set(0);
            awaitState(store, 0, FULL);
            put(store, 10, 20);
            assertThat(store.disks().getFirst().bytesStored()).isEqualTo(before);
            assertThat(store.hasRoom()).isTrue();

            shelf.freeBytes(1).set(0);
            awaitState(store, 1, FULL);
            assertThat(store.hasRoom()).isFalse();
            assertFails(ErrorCode.DISK_FULL, () -> put(store, 20, 21));
            assertHolds(store, 0, 20);
            assertThat(shelf.losses).hasValue(0);
        }
    }

    @Test
    void disksThatAreAddedOrReplacedGetTheirShare() throws IOException {
        try (PieceStore store = DiskPieceStore.open(shelf.home())) {
            put(store, 0, PIECES);
        }
        assertThat(shelf.home().resolve("disks")).doesNotExist();
        try (PieceStore store = shelf.open(2)) {
            assertHolds(store, 0, PIECES);
            level(store);
            assertThat(segmentsOn(shelf.home())).isEmpty();
        }
        try (PieceStore store = shelf.open(3)) {
            level(store);
            assertHolds(store, 0, PIECES);

            shelf.unmount(2);
            awaitState(store, 2, FAILED);
            missing(store, PIECES).forEach(number -> put(store, number, number + 1));
            Files.createFile(shelf.disk(2).resolve(MountedDisk.PERMIT));
            awaitState(store, 2, OK);
            assertThat(shelf.disk(2).resolve(MountedDisk.PERMIT)).doesNotExist();
            level(store);
            assertHolds(store, 0, PIECES);
        }
        try (PieceStore store = shelf.open(3)) {
            assertHolds(store, 0, PIECES);
        }
    }

    @Test
    void aNodeCanGoBackToOneFolder() throws IOException {
        try (PieceStore store = shelf.open(2)) {
            put(store, 0, 10);
        }
        // As an earlier release would not read it.
        Files.delete(shelf.home().resolve("disks"));
        try (PieceStore store = DiskPieceStore.open(shelf.home())) {
            put(store, 10, 20);
            assertThat(missing(store, 20)).hasSize(10);
        }
        try (PieceStore store = shelf.open(2)) {
            assertHolds(store, 0, 20);
        }
    }

    @Test
    void theDiskOfAnotherNodeOrFederationIsLeftAlone() throws IOException {
        Files.createDirectories(shelf.home());
        Files.write(shelf.origin(), DiskShelf.originOf("first"));
        try (PieceStore store = shelf.open(1)) {
            put(store, 0, 10);
        }
        DiskShelf.delete(shelf.home());
        try (PieceStore store = shelf.open("b2", List.of(shelf.disk(0)))) {
            assertThat(store.disks().getFirst().fault()).isEqualTo("it belongs to node a1");
        }
        Files.write(shelf.origin(), DiskShelf.originOf("second"));
        try (PieceStore store = shelf.open(1)) {
            assertThat(store.disks().getFirst().fault()).contains("another federation");
        }
        Files.delete(shelf.origin());
        try (PieceStore store = shelf.open(1)) {
            assertThat(shelf.origin()).hasBinaryContent(DiskShelf.originOf("first"));
            assertHolds(store, 0, 10);
        }
    }

    @Test
    void oneDiskUnderTwoPathsIsUsedOnce() throws IOException {
        try (PieceStore store = shelf.open(1)) {
            assertThat(store.bytesStored()).isZero();
        }
        Files.createSymbolicLink(shelf.disk(1), shelf.disk(0));
        try (PieceStore store = shelf.open(2)) {
            assertThat(states(store)).containsExactlyInAnyOrder(OK, FAILED);
        }
    }

    @Test
    void aDiskThatIsLostOnItsWayBackIsAnnouncedAgain() throws IOException {
        try (PieceStore store = shelf.open(1)) {
            IntStream.range(0, PIECES).forEach(number -> put(store, number, number + 1));
        }
        DiskShelf.delete(shelf.home().resolve("index"));
        shelf.unmount(0);
        try (PieceStore store = shelf.open(1)) {
            AtomicBoolean hasStruck = new AtomicBoolean();
            shelf.fault = (_, _) -> {
                if (store.has(key(PIECES - 1)) && !hasStruck.getAndSet(true)) {
                    throw new IOException("Input/output error");
                }
            };
            shelf.mount(0);
            awaitState(store, 0, OK);
            assertThat(shelf.losses).hasValue(1);
            assertHolds(store, 0, PIECES);
        }
    }

    private static void level(PieceStore store) {
        IntStream.range(0, 30).forEach(_ -> store.reclaimSpace());
        assertThat(stored(store).getMin()).isGreaterThan(stored(store).getMax() * 8 / 10);
    }

    private static LongSummaryStatistics stored(PieceStore store) {
        return store.disks().stream().mapToLong(DiskReport::bytesStored).summaryStatistics();
    }

    private static List<DiskReport.State> states(PieceStore store) {
        return store.disks().stream().map(DiskReport::state).toList();
    }

    private static List<Integer> missing(PieceStore store, int count) {
        return IntStream.range(0, count)
                .filter(number -> !store.has(key(number)))
                .boxed()
                .toList();
    }

    private static byte[] read(PieceStore store, int number) {
        return store.open(key(number)).orElseThrow().readAll();
    }
}
