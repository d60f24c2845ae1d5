package org.trixel.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.disk.NumberedPieces.assertFails;
import static org.trixel.disk.NumberedPieces.assertHolds;
import static org.trixel.disk.NumberedPieces.assertLacks;
import static org.trixel.disk.NumberedPieces.bytes;
import static org.trixel.disk.NumberedPieces.key;
import static org.trixel.disk.NumberedPieces.put;
import static org.trixel.disk.NumberedPieces.segmentsIn;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.model.error.ErrorCode;
import org.trixel.piece.PieceBytes;

class DiskPieceStoreTest {
    private final FaultyDisk disk = new FaultyDisk();

    @TempDir
    Path folder;

    @Test
    void aPutIsSyncedOnceBeforeItReturns() throws IOException {
        try (PieceStore store = disk.openStore(folder, 1 << 30, 4)) {
            put(store, 0, 2000);
            Path segment = segmentsIn(folder).getFirst();
            assertThat(disk.syncs).hasValue(1);
            assertThat(disk.syncedLengths.get(segment))
                    .isEqualTo(Files.size(segment))
                    .isEqualTo(store.bytesStored());
            assertHolds(store, 0, 2000);
            assertLacks(store, 2000);
        }
    }

    @Test
    void readsAnyPartOfALargePieceAndNothingBeyond() {
        byte[] large = new byte[3 << 20];
        new Random(1).nextBytes(large);
        try (PieceStore store = DiskPieceStore.open(folder.resolve("not/yet/there"))) {
            store.put(Map.of(key(0), large));
            put(store, 1, 2);
            PieceBytes stored = store.open(key(0)).orElseThrow();
            assertThat(Arrays.mismatch(stored.readAll(), large)).isEqualTo(-1);
            assertThat(stored.read(1_000_001, 77)).isEqualTo(Arrays.copyOfRange(large, 1_000_001, 1_000_078));
            assertThatThrownBy(() -> stored.read(large.length - 1, 2)).isInstanceOf(IndexOutOfBoundsException.class);
        }
    }

    @Test
    void aPieceInDoubtCountsAsMissingButStaysUntilItIsPutAgainOrTrusted() {
        try (PieceStore store = DiskPieceStore.open(folder)) {
            put(store, 0, 3);
            IntStream.range(0, 3).forEach(number -> store.doubt(key(number)));
            store.reclaimSpace();
            assertThat(store.has(key(1))).isFalse();
            put(store, 1, 2);
            store.trust(key(0));
        }
        try (PieceStore store = DiskPieceStore.open(folder)) {
            assertHolds(store, 0, 2);
            assertThat(store.has(key(2))).isFalse();
            assertThat(store.open(key(2)).orElseThrow().readAll()).isEqualTo(bytes(2));
        }
    }

    @Test
    void aFullDiskFailsPutsButNotReadsAndLeavesNoLitter() throws IOException {
        try (PieceStore store = disk.openStore(folder, 1 << 30, 4)) {
            put(store, 0, 10);
            for (int attempt = 0; attempt < 5; attempt++) {
                disk.freeBytes.set(5000);
                assertFails(ErrorCode.IO_FAILURE, () -> put(store, 10, 30));
            }
            assertHolds(store, 0, 10);
            assertLacks(store, 10);
            assertThat(segmentsIn(folder)).hasSize(1);
            assertThat(Files.size(segmentsIn(folder).getFirst())).isEqualTo(store.bytesStored());

            disk.freeBytes.set(Long.MAX_VALUE);
            put(store, 10, 30);
        }
        try (PieceStore store = DiskPieceStore.open(folder)) {
            assertHolds(store, 0, 30);
        }
    }

    @Test
    void aFileThatFailedToSyncIsNeverWrittenAgain() throws IOException {
        try (PieceStore store = disk.openStore(folder, 1 << 30, 4)) {
            put(store, 0, 1);
            disk.syncFails.set(true);
            assertFails(ErrorCode.IO_FAILURE, () -> put(store, 1, 2));
            assertLacks(store, 1);
            disk.syncFails.set(false);
            put(store, 1, 2);
            assertThat(segmentsIn(folder)).hasSize(2);
            assertHolds(store, 0, 2);
        }
    }

    @Test
    void interruptsAndAScarcityOfFilesHarmNoOtherThread() throws Exception {
        try (PieceStore store = disk.openStore(folder, 1, 2);
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            IntStream.range(0, 20).forEach(number -> put(store, number, number + 1));
            List<Future<?>> workers = new ArrayList<>();
            for (int next = 0; next < 16; next++) {
                int worker = next;
                workers.add(threads.submit(() -> readAndWrite(store, worker)));
            }
            for (Future<?> worker : workers) {
                worker.get();
            }
        }
    }

    @Test
    void theScrubsMarkOutlivesARestartAndIsNoPiece() {
        ScrubMark mark = new ScrubMark(17, 2000, 1000);
        try (PieceStore store = DiskPieceStore.open(folder)) {
            assertThat(store.scrubMark()).isEqualTo(ScrubMark.NONE);
            store.noteScrubMark(mark);
        }
        try (PieceStore store = DiskPieceStore.open(folder)) {
            assertThat(store.scrubMark()).isEqualTo(mark);
            assertThat(store.ingests()).isEmpty();
        }
    }

    @Test
    void aFolderServesOneStoreAtATime() {
        PieceStore store = DiskPieceStore.open(folder);
        put(store, 0, 1);
        assertFails(ErrorCode.IO_FAILURE, () -> DiskPieceStore.open(folder));
        assertHolds(store, 0, 1);

        PieceBytes opened = store.open(key(0)).orElseThrow();
        store.close();
        store.close();
        assertFails(ErrorCode.IO_FAILURE, () -> store.has(key(0)));
        assertFails(ErrorCode.IO_FAILURE, () -> put(store, 1, 2));
        assertFails(ErrorCode.IO_FAILURE, opened::readAll);
    }

    private static void readAndWrite(PieceStore store, int worker) {
        for (int round = 0; round < 20; round++) {
            int number = 100 * (worker + 1) + round;
            if (worker % 2 == 0) {
                Thread.currentThread().interrupt();
                assertHolds(store, 0, 20);
                assertFails(ErrorCode.CANCELLED, () -> store.put(Map.of(key(number), bytes(number))));
                assertThat(Thread.interrupted()).isTrue();
            } else {
                put(store, number, number + 1);
                assertHolds(store, number, number + 1);
                assertHolds(store, 0, 20);
            }
        }
    }
}
