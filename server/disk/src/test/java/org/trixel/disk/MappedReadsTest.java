package org.trixel.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.trixel.disk.NumberedPieces.assertFails;
import static org.trixel.disk.NumberedPieces.key;
import static org.trixel.disk.NumberedPieces.segmentsIn;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.model.error.ErrorCode;
import org.trixel.piece.PieceBytes;

class MappedReadsTest {
    private static final Path MAPS = Path.of("/proc/self/maps");

    private final Random random = new Random(1);
    private final byte[] piece = new byte[3 << 20];
    private final byte[] block = new byte[5000];

    @TempDir
    Path folder;

    MappedReadsTest() {
        random.nextBytes(piece);
    }

    @Test
    void aFileThatIsCutShortUnderAReaderGivesAnError() throws IOException {
        try (PieceStore store = DiskPieceStore.open(folder)) {
            store.put(Map.of(key(0), piece));
            PieceBytes stored = mapped(store, 0);
            readAtRandom(stored, 1000);
            try (FileChannel file = FileChannel.open(segmentsIn(folder).getFirst(), StandardOpenOption.WRITE)) {
                file.truncate(1 << 20);
            }
            for (int i = 0; i < 200; i++) {
                int length = 1 + random.nextInt(random.nextBoolean() ? 64 : block.length);
                assertFails(ErrorCode.CORRUPT_DATA, () -> stored.read(2 << 20, length, block));
            }
        }
    }

    /** Compiled code would go on after a fault, and be told of it only later. */
    @Test
    void noFaultOfACompiledCopyGoesUnnoticed() throws IOException {
        Path path = Files.write(folder.resolve("file"), piece);
        try (SegmentMapping mapping = new SegmentMapping(path, piece.length, Runnable::run);
                FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
            file.truncate(1 << 20);
            for (int i = 0; i < 6_000_000; i++) {
                boolean isLost = i > 1_000_000 && i % 500 == 0;
                if (mapping.copy(isLost ? 2 << 20 : 0, 1 + random.nextInt(300), block) == isLost) {
                    throw new AssertionError("Copy " + i + " reported wrongly");
                }
            }
        }
    }

    @Test
    void readersFollowAPieceWhoseSegmentIsUnmappedAndDeleted() throws IOException {
        assumeTrue(Files.exists(MAPS), "Only Linux lists what is mapped");
        try (PieceStore store = DiskPieceStore.open(folder)) {
            store.put(Map.of(key(0), piece, key(1), piece));
            String first = segmentsIn(folder).getFirst().toRealPath().toString();
            PieceBytes stored = mapped(store, 0);
            readAtRandom(stored, 100);
            assertThat(Files.readString(MAPS)).contains(first);

            AtomicBoolean isDone = new AtomicBoolean();
            CompletableFuture<Void> reader = CompletableFuture.runAsync(() -> {
                while (!isDone.get()) {
                    readAtRandom(stored, 10);
                }
            });
            store.remove(List.of(key(1)));
            store.reclaimSpace();
            isDone.set(true);
            reader.join();
            readAtRandom(stored, 100);
            assertThat(Files.readString(MAPS)).doesNotContain(first);
        }
        assertThat(Files.readString(MAPS)).doesNotContain(folder.toRealPath().toString());
    }

    @Test
    void aSegmentMayGrowWhileItIsMappedAndAReaderMayBeInterrupted() {
        try (PieceStore store = DiskPieceStore.open(folder)) {
            store.put(Map.of(key(0), piece));
            PieceBytes first = mapped(store, 0);
            for (int number = 1; number < 6; number++) {
                readAtRandom(first, 5);
                store.put(Map.of(key(number), piece));
                if (number == 3) {
                    Thread.currentThread().interrupt();
                }
                readAtRandom(mapped(store, number), 100);
                assertThat(Thread.interrupted()).isEqualTo(number == 3);
            }
        }
    }

    private PieceBytes mapped(PieceStore store, int number) {
        return store.open(key(number)).orElseThrow().prefetch(0, piece.length);
    }

    private void readAtRandom(PieceBytes stored, int times) {
        for (int i = 0; i < times; i++) {
            int length = random.nextInt(block.length);
            int offset = random.nextInt(piece.length - length + 1);
            stored.read(offset, length, block);
            if (!Arrays.equals(block, 0, length, piece, offset, offset + length)) {
                throw new AssertionError("Other bytes were read at " + offset);
            }
        }
    }
}
