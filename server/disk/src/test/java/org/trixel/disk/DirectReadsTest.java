package org.trixel.disk;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.trixel.disk.NumberedPieces.assertFails;
import static org.trixel.disk.NumberedPieces.key;
import static org.trixel.disk.NumberedPieces.segmentsIn;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.file.DirectIo;
import org.trixel.piece.PieceBytes;

class DirectReadsTest {
    private static final int ONE_SLAB = 8 << 20;

    private final Random random = new Random(1);
    private final byte[] piece = new byte[(9 << 20) + 123];
    private final AtomicLong clock = new AtomicLong();
    private final AtomicInteger diskReads = new AtomicInteger();

    @TempDir
    Path folder;

    DirectReadsTest() {
        random.nextBytes(piece);
    }

    @Test
    void everyRangeGivesItsOwnBytesWhileBuffersAreReleasedAndExpire() {
        record Held(PieceBytes range, int start, int length) {}
        List<Held> held = new ArrayList<>();
        int refused = 0;
        try (DirectReads reads = new DirectReads(this::fromPiece, ONE_SLAB, clock::get)) {
            for (int i = 0; i < 2000; i++) {
                int length = 1 + random.nextInt(1 << 20);
                int start = random.nextInt(10) == 0 ? piece.length - length : random.nextInt(piece.length - length);
                DirectReads.Read read = reads.start(1, start, length);
                if (read == null) {
                    refused++;
                } else {
                    held.add(new Held(new DirectRange(PieceBytes.of(piece), read, 0, start, length), start, length));
                    held.getLast().range().await();
                }
                Held some = held.get(Math.max(0, held.size() - 1 - random.nextInt(30)));
                readAtRandom(some.range(), some.start(), some.length());
                if (random.nextBoolean()) {
                    some.range().release();
                }
                clock.addAndGet(DirectReads.LEASE.toNanos() / 50);
            }
            assertThat(reads.bytesHeld()).isEqualTo(ONE_SLAB);
        }
        assertThat(refused).isBetween(1, 1500);
    }

    @Test
    void whatWasReadAheadIsUsedOnce() {
        try (DirectReads reads = new DirectReads(this::fromPiece, ONE_SLAB, clock::get)) {
            DirectReads.Read ahead = started(reads, 1, 5000, 100_000);
            assertThat(started(reads, 1, 5000, 100_000)).isSameAs(ahead);
            assertThat(ahead.await()).isTrue();
            assertThat(started(reads, 1, 5000, 100_000).await()).isTrue();
            assertThat(diskReads).hasValue(2);
        }
    }

    @Test
    void aBufferIsNotUsedAgainWhileTheDiskMayWriteToIt() {
        Semaphore begun = new Semaphore(0);
        Semaphore disk = new Semaphore(0);
        DirectReads.Source slow = (segment, buffer, offset) -> {
            begun.release();
            disk.acquireUninterruptibly();
            return fromPiece(segment, buffer, offset);
        };
        try (DirectReads reads = new DirectReads(slow, ONE_SLAB, clock::get)) {
            DirectReads.Read hung = started(reads, 1, 0, ONE_SLAB);
            begun.acquireUninterruptibly();
            hung.release();
            clock.addAndGet(DirectReads.LEASE.toNanos());
            reads.trim();
            assertThat(reads.start(2, 0, 100_000)).isNull();
            disk.release(2);
            hung.await();
            assertThat(started(reads, 2, 0, 100_000).await()).isTrue();
            assertThat(hung.copy(0, 10, new byte[10])).isFalse();
        }
    }

    @Test
    void idleBuffersAreFreedUnderAReaderThatHasPaused() {
        try (DirectReads reads = new DirectReads(this::fromPiece, ONE_SLAB, clock::get)) {
            PieceBytes range = new DirectRange(PieceBytes.of(piece), started(reads, 1, 7, 100_000), 0, 7, 100_000);
            range.await();
            reads.trim();
            assertThat(reads.bytesHeld()).isEqualTo(ONE_SLAB);
            clock.addAndGet(DirectReads.LEASE.toNanos());
            reads.trim();
            assertThat(reads.bytesHeld()).isZero();
            readAtRandom(range, 7, 100_000);
        }
    }

    @Test
    void aFailedOrShortReadIsLeftToTheFile() {
        DirectReads.Source failing = (segment, buffer, offset) -> {
            if (segment == 1) {
                throw new IOException("Invalid argument");
            }
            return 4096;
        };
        try (DirectReads reads = new DirectReads(failing, ONE_SLAB, clock::get)) {
            for (int segment = 1; segment <= 2; segment++) {
                DirectReads.Read read = started(reads, segment, 7, 100_000);
                readAtRandom(new DirectRange(PieceBytes.of(piece), read, 0, 7, 100_000), 7, 100_000);
            }
        }
    }

    @Test
    void aStoreReadsDirectlyOnlyWhatIsNotCachedAndFollowsAPieceThatMoves() throws IOException {
        try (PieceStore store = DiskPieceStore.open(folder)) {
            store.put(Map.of(key(0), piece, key(1), piece));
            PieceBytes stored = store.open(key(0)).orElseThrow();
            evict(segmentsIn(folder).getFirst());
            int start = piece.length - (2 << 20);
            PieceBytes range = stored.prefetchOnce(start, 2 << 20);
            assumeTrue(range instanceof DirectRange, "This file system keeps all in memory");
            readAtRandom(range, start, 2 << 20);
            assertThat(stored.prefetchOnce(start, 2 << 20)).isInstanceOf(DirectRange.class);
            stored.readAll();
            assertThat(stored.prefetchOnce(start, 2 << 20)).isInstanceOf(MappedRange.class);

            store.remove(List.of(key(1)));
            store.reclaimSpace();
            readAtRandom(range, start, 2 << 20);
            range.release();
            readAtRandom(range, start, 2 << 20);
        }
    }

    @Test
    void aFileThatIsCutShortGivesAnError() throws IOException {
        try (PieceStore store = DiskPieceStore.open(folder)) {
            store.put(Map.of(key(0), piece));
            PieceBytes stored = store.open(key(0)).orElseThrow();
            stored.prefetch(0, 1).await();
            try (FileChannel file = FileChannel.open(segmentsIn(folder).getFirst(), StandardOpenOption.WRITE)) {
                file.truncate(1 << 20);
            }
            PieceBytes range = stored.prefetchOnce(0, 2 << 20);
            readAtRandom(range, 0, 1 << 19);
            assertFails(ErrorCode.CORRUPT_DATA, () -> range.read(3 << 19, 100));
        }
    }

    private static DirectReads.Read started(DirectReads reads, int segment, long offset, int length) {
        return requireNonNull(reads.start(segment, offset, length));
    }

    /** A direct write takes its pages out of the cache. */
    static void evict(Path segment) throws IOException {
        byte[] bytes = Files.readAllBytes(segment);
        int length = bytes.length & -4096;
        try (Arena arena = Arena.ofConfined();
                FileChannel file = FileChannel.open(segment, StandardOpenOption.WRITE, DirectIo.OPTION)) {
            ByteBuffer aligned = arena.allocate(length, 4096).asByteBuffer();
            file.write(aligned.put(bytes, 0, length).flip(), 0);
        } catch (IOException | UnsupportedOperationException e) {
            abort("This file system has no direct I/O: " + e);
        }
    }

    private int fromPiece(int segment, ByteBuffer buffer, long offset) {
        diskReads.incrementAndGet();
        if (offset % 4096 != 0 || buffer.remaining() % 4096 != 0 || buffer.alignmentOffset(0, 4096) != 0) {
            throw new AssertionError("A read of segment " + segment + " is not aligned");
        }
        int length = Math.min(buffer.remaining(), piece.length - (int) offset);
        buffer.put(piece, (int) offset, length);
        return length;
    }

    private void readAtRandom(PieceBytes range, int start, int rangeLength) {
        for (int i = 0; i < 20; i++) {
            int length = Math.min(rangeLength, 1 + random.nextInt(5000));
            int offset = start + (i == 0 ? rangeLength - length : random.nextInt(rangeLength - length + 1));
            assertThat(Arrays.equals(range.read(offset, length), 0, length, piece, offset, offset + length))
                    .as("the bytes at %d", offset)
                    .isTrue();
        }
    }
}
