package org.trixel.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.disk.NumberedPieces.assertFails;
import static org.trixel.disk.NumberedPieces.assertHolds;
import static org.trixel.disk.NumberedPieces.assertLacks;
import static org.trixel.disk.NumberedPieces.bytes;
import static org.trixel.disk.NumberedPieces.key;
import static org.trixel.disk.NumberedPieces.put;
import static org.trixel.disk.NumberedPieces.segmentsIn;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.PieceKey;
import org.trixel.piece.PieceBytes;

/** Listing and removing pieces, and getting their space back. */
class ReclaimTest {
    private final FaultyDisk disk = new FaultyDisk();
    private final AtomicInteger rebuilds = new AtomicInteger();

    @TempDir
    Path folder;

    @Test
    void listsIngestsAndTheirKeysAcrossPages() {
        List<UUID> others = List.of(new UUID(0, 0), new UUID(1, 3), new UUID(-1, -1));
        try (PieceStore store = open(folder)) {
            put(store, 0, 2500);
            others.forEach(ingest -> store.put(Map.of(new PieceKey(new BatchId(ingest, 0), key(0).tile()), bytes(0))));

            UUID numbered = key(0).batch().ingest();
            assertThat(store.ingests()).containsExactly(others.get(0), numbered, others.get(1), others.get(2));
            assertThat(store.keysOf(numbered)).isEqualTo(keys(0, 2500));
            assertThat(store.keysOf(new UUID(1, 1))).isEmpty();
        }
    }

    @Test
    void aRemovalSurvivesACrash(@TempDir Path crashed) throws IOException {
        try (PieceStore store = open(folder)) {
            put(store, 0, 20);
            store.remove(keys(0, 2));
            copy(folder, crashed);
        }
        try (PieceStore store = open(crashed)) {
            assertLacks(store, 1);
            assertHolds(store, 2, 20);
        }
    }

    @Test
    void spaceReturnsOnceEnoughOfASegmentIsDead() throws IOException {
        try (PieceStore store = open(folder)) {
            put(store, 0, 100);
            store.remove(keys(0, 5));
            store.reclaimSpace();
            assertThat(store.bytesStored()).isEqualTo(size(0, 100));

            store.remove(keys(5, 20));
            put(store, 20, 50);
            store.reclaimSpace();
            assertThat(store.bytesStored()).isEqualTo(size(20, 100));
            assertThat(Files.size(segmentsIn(folder).getFirst())).isEqualTo(size(20, 100));
            assertHolds(store, 20, 100);

            store.remove(keys(20, 100));
            store.reclaimSpace();
            assertThat(segmentsIn(folder)).isEmpty();
            assertThat(rebuilds).hasValue(0);
        }
    }

    /** As when a rewrite has put a few pieces of a refused ingest behind the live ones, just before they are swept. */
    @Test
    void aSmallSegmentLosesEveryDeadByteOnASmallDiskToo() {
        FreeSpace freeSpace = FreeSpace.of(disk.reportedFreeBytes::get, 96 << 20);
        try (PieceStore store = DiskPieceStore.open(folder, disk, freeSpace, freeSpace.segmentBytes(), 4)) {
            put(store, 0, 1400);
            store.remove(keys(1200, 1400));
            store.reclaimSpace();
            assertThat(store.bytesStored()).isEqualTo(size(0, 1200));
            assertHolds(store, 0, 1200);
        }
    }

    @Test
    void aLightPassLeavesALittleDeadSpaceButNotMuch() {
        FreeSpace freeSpace = FreeSpace.of(disk.reportedFreeBytes::get, 96 << 20);
        try (PieceStore store = DiskPieceStore.open(folder, disk, freeSpace, freeSpace.segmentBytes(), 4)) {
            put(store, 0, 100);
            store.remove(keys(99, 100));
            store.reclaimSpaceIfWasteful();
            assertThat(store.bytesStored()).isEqualTo(size(0, 100));

            store.remove(keys(50, 99));
            store.reclaimSpaceIfWasteful();
            assertThat(store.bytesStored()).isEqualTo(size(0, 50));
        }
    }

    @Test
    void aCrashAtAnyStepOfARewriteLosesNothing(@TempDir Path synced, @TempDir Path deleted) throws IOException {
        try (PieceStore store = open(folder)) {
            put(store, 0, 100);
            store.remove(keys(0, 50));
            disk.afterSync = () -> copy(folder, synced);
            store.reclaimSpace();
            copy(folder, deleted);
            disk.afterSync = () -> {};
        }
        assertThat(segmentsIn(synced)).hasSize(2);
        assertThat(segmentsIn(deleted)).hasSize(1);
        for (Path crashed : List.of(synced, deleted)) {
            try (PieceStore store = open(crashed)) {
                store.reclaimSpace();
                assertHolds(store, 50, 100);
                assertLacks(store, 0);
                assertThat(store.bytesStored()).isEqualTo(size(50, 100));
            }
        }
    }

    @Test
    void aRewriteThatCannotBeSyncedKeepsTheOldSegment() {
        try (PieceStore store = open(folder)) {
            put(store, 0, 100);
            store.remove(keys(0, 50));
            disk.syncFails.set(true);
            assertFails(ErrorCode.IO_FAILURE, store::reclaimSpace);
            assertHolds(store, 50, 100);

            disk.syncFails.set(false);
            store.reclaimSpace();
            assertThat(store.bytesStored()).isEqualTo(size(50, 100));
        }
    }

    @Test
    void aSegmentWhosePutIsNotYetIndexedIsNotTakenForDead() throws Exception {
        try (PieceStore store = open(folder);
                ExecutorService threads = Executors.newSingleThreadExecutor()) {
            AtomicBoolean done = new AtomicBoolean();
            Future<?> reclaimer = threads.submit(() -> {
                while (!done.get()) {
                    store.reclaimSpace();
                }
            });
            try {
                for (int number = 0; number < 100; number++) {
                    put(store, number, number + 1);
                    assertHolds(store, number, number + 1);
                    store.remove(keys(number, number + 1));
                }
            } finally {
                done.set(true);
            }
            reclaimer.get();
        }
    }

    @Test
    void anOpenPieceFollowsARewriteButNeverReadsOtherBytes() {
        try (PieceStore store = open(folder)) {
            put(store, 0, 10);
            List<PieceBytes> opened = keys(0, 3).stream()
                    .map(key -> store.open(key).orElseThrow())
                    .toList();
            store.remove(keys(2, 10));
            store.put(Map.of(key(1), new byte[bytes(1).length]));
            store.reclaimSpace();

            assertThat(opened.get(0).readAll()).isEqualTo(bytes(0));
            assertFails(ErrorCode.DATA_UNAVAILABLE, opened.get(1)::readAll);
            assertFails(ErrorCode.DATA_UNAVAILABLE, opened.get(2)::readAll);
        }
    }

    @Test
    void readersNeverMissAPieceThatIsBeingMoved() throws Exception {
        try (PieceStore store = open(folder);
                ExecutorService threads = Executors.newCachedThreadPool()) {
            put(store, 0, 5);
            AtomicBoolean done = new AtomicBoolean();
            List<Future<?>> readers = new ArrayList<>();
            for (int reader = 0; reader < 4; reader++) {
                readers.add(threads.submit(() -> {
                    while (!done.get()) {
                        assertHolds(store, 0, 5);
                    }
                }));
            }
            try {
                for (int round = 0; round < 100; round++) {
                    put(store, 0, 5);
                    store.reclaimSpace();
                }
            } finally {
                done.set(true);
            }
            for (Future<?> reader : readers) {
                reader.get();
            }
            assertThat(store.bytesStored()).isEqualTo(size(0, 5));
        }
    }

    @Test
    void aRewriteReportsACorruptPieceAsLostAndKeepsItUntilItIsPutAgain() throws IOException {
        try (PieceStore store = open(folder)) {
            put(store, 0, 10);
            store.remove(keys(3, 10));
            Path damaged = segmentsIn(folder).getFirst();
            overwrite(damaged, RecordHeader.BYTES + 8);
            store.reclaimSpace();
            store.reclaimSpace();

            assertThat(store.has(key(0))).isFalse();
            assertHolds(store, 1, 3);
            assertThat(rebuilds).hasValue(1);
            assertThat(damaged).exists();

            put(store, 0, 1);
            store.reclaimSpace();
            assertThat(damaged).doesNotExist();
            assertHolds(store, 0, 3);
        }
    }

    @Test
    void aSegmentThatIsDeletedWhileOpenIsReportedAsLost() throws IOException {
        try (PieceStore store = open(folder)) {
            put(store, 0, 3);
            assertHolds(store, 0, 3);
            Files.delete(segmentsIn(folder).getFirst());
            store.reclaimSpace();
            store.reclaimSpace();

            assertThat(store.has(key(0))).isFalse();
            assertFails(ErrorCode.CORRUPT_DATA, () -> store.open(key(0)));
            assertThat(rebuilds).hasValue(1);
        }
    }

    @Test
    void aSegmentThatIsCutShortIsReportedAsLostUnasked() throws IOException {
        try (PieceStore store = open(folder)) {
            put(store, 0, 3);
            Files.write(segmentsIn(folder).getFirst(), new byte[0]);
            store.reclaimSpace();
            store.reclaimSpace();

            assertThat(store.has(key(0))).isFalse();
            assertThat(rebuilds).hasValue(1);
        }
    }

    @Test
    void aPieceStaysInDoubtWhenItIsMoved() throws IOException {
        try (PieceStore store = open(folder)) {
            put(store, 0, 10);
            Path old = segmentsIn(folder).getFirst();
            store.doubt(key(0));
            store.remove(keys(3, 10));
            store.reclaimSpace();

            assertThat(old).doesNotExist();
            assertThat(store.has(key(0))).isFalse();
            store.trust(key(0));
            assertHolds(store, 0, 3);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSegmentThatWasAwayWhileTheIndexWasRebuiltIsNotTakenForDead(boolean isPartLeft) throws IOException {
        for (int from : new int[] {0, 3}) {
            try (PieceStore store = open(folder)) {
                put(store, from, from + 3);
            }
        }
        Path segment = segmentsIn(folder).getFirst();
        Path aside = Files.move(segment, folder.resolve("aside"));
        if (isPartLeft) {
            Files.write(segment, Arrays.copyOf(Files.readAllBytes(aside), RecordHeader.BYTES + bytes(0).length + 1));
        }
        MoreFiles.deleteRecursively(folder.resolve("index"), RecursiveDeleteOption.ALLOW_INSECURE);
        for (int start = 0; start < 2; start++) {
            try (PieceStore store = open(folder)) {
                put(store, 2, 3);
            }
        }

        Files.move(aside, segment, StandardCopyOption.REPLACE_EXISTING);
        try (PieceStore store = open(folder)) {
            store.reclaimSpace();
            assertHolds(store, 0, 6);
        }
    }

    @Test
    void aSegmentThatIsMisreadWhileTheIndexIsRebuiltIsNotTakenForDead() throws IOException {
        try (PieceStore store = open(folder)) {
            put(store, 0, 3);
        }
        Path segment = segmentsIn(folder).getFirst();
        byte[] intact = Files.readAllBytes(segment);
        Files.write(segment, new byte[intact.length]);
        MoreFiles.deleteRecursively(folder.resolve("index"), RecursiveDeleteOption.ALLOW_INSECURE);
        for (int start = 0; start < 2; start++) {
            try (PieceStore store = open(folder)) {
                put(store, 3, 4);
                store.reclaimSpace();
            }
        }

        Files.write(segment, intact, StandardOpenOption.WRITE);
        MoreFiles.deleteRecursively(folder.resolve("index"), RecursiveDeleteOption.ALLOW_INSECURE);
        try (PieceStore store = open(folder)) {
            assertHolds(store, 0, 4);
        }
    }

    @Test
    void piecesLeaveTheReserveButARewriteMayUseIt() {
        try (PieceStore store = open(folder)) {
            put(store, 0, 100);
            disk.reportedFreeBytes.set(FaultyDisk.RESERVE);
            assertThat(store.hasRoom()).isFalse();
            assertFails(ErrorCode.DISK_FULL, () -> put(store, 100, 101));

            store.remove(keys(0, 10));
            store.reclaimSpace();
            assertThat(store.bytesStored()).isEqualTo(size(10, 100));
            assertHolds(store, 10, 100);

            disk.reportedFreeBytes.set(2 * FaultyDisk.RESERVE);
            put(store, 100, 101);
        }
    }

    @Test
    void anIndexThatIsCorruptedWhileRunningIsRebuilt() throws IOException {
        try (PieceStore store = open(folder)) {
            put(store, 0, 2000);
            store.remove(keys(0, 1));
            try (Stream<Path> files = Files.list(folder.resolve("index"))) {
                for (Path table :
                        files.filter(file -> file.toString().endsWith(".sst")).toList()) {
                    overwrite(table, Files.size(table) / 2);
                }
            }
            assertFails(ErrorCode.DATA_UNAVAILABLE, () -> assertHolds(store, 1, 2000));

            store.reclaimSpace();
            assertThat(rebuilds).hasValue(1);
            put(store, 2000, 2010);
            assertHolds(store, 1, 2010);
        }
    }

    @Test
    void aDiskThatRefusesAPutIsFullUntilThatWouldFit() {
        try (PieceStore store = open(folder)) {
            disk.reportedFreeBytes.set(FaultyDisk.RESERVE + 1);
            assertThat(store.hasRoom()).isTrue();
            assertFails(ErrorCode.DISK_FULL, () -> put(store, 0, 1));
            assertThat(store.hasRoom()).isFalse();

            disk.reportedFreeBytes.set(FaultyDisk.RESERVE + size(0, 1) + 1);
            assertThat(store.hasRoom()).isTrue();
        }
    }

    /** As under a quota, or without inodes. */
    @Test
    void aDiskThatFailsAPutDespiteFreeBytesIsFullUntilItTakesWrites() {
        try (PieceStore store = open(folder)) {
            disk.freeBytes.set(0);
            assertFails(ErrorCode.IO_FAILURE, () -> put(store, 0, 1));
            assertThat(store.hasRoom()).isFalse();

            disk.freeBytes.set(Long.MAX_VALUE);
            assertThat(store.hasRoom()).isTrue();
        }
    }

    @Test
    void aDiskThatFailsOnlyAtTheSyncIsFullUntilThatPasses() {
        try (PieceStore store = open(folder)) {
            disk.syncFails.set(true);
            assertFails(ErrorCode.IO_FAILURE, () -> put(store, 0, 1));
            assertThat(store.hasRoom()).isFalse();

            disk.syncFails.set(false);
            assertThat(store.hasRoom()).isTrue();
        }
    }

    private PieceStore open(Path where) {
        PieceStore store = disk.openStore(where, 1 << 30, 4);
        store.listen(new PieceStore.Listener() {
            @Override
            public void rebuilt() {
                rebuilds.incrementAndGet();
            }
        });
        return store;
    }

    private static List<PieceKey> keys(int from, int to) {
        return IntStream.range(from, to).mapToObj(NumberedPieces::key).toList();
    }

    private static long size(int from, int to) {
        return IntStream.range(from, to)
                .map(number -> RecordHeader.BYTES + bytes(number).length)
                .sum();
    }

    static void overwrite(Path file, long offset) throws IOException {
        try (RandomAccessFile bytes = new RandomAccessFile(file.toFile(), "rw")) {
            bytes.seek(offset);
            bytes.writeLong(0x1234_5678_9abc_def0L);
        }
    }

    /** What a crash would leave of a running store: the index has only what it saved. */
    private static void copy(Path from, Path to) {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.skip(1).toList()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
