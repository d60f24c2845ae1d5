package org.trixel.formats.read.zarr;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An absent chunk holds the fill value only if it was never written. */
class ChunkFilesTest {
    private static final int[] WRITTEN = {0, 0};

    @TempDir
    Path root;

    private Path array;
    private ChunkFiles files;

    @BeforeEach
    void writeOneChunk() throws IOException {
        array = root.resolve("store/v");
        Files.write(Files.createDirectories(array.resolve("0")).resolve("0"), new byte[1]);
        files = new ChunkFiles(array, "", "/");
    }

    @Test
    void aChunkThatWasNeverWrittenIsAbsent() throws IOException {
        assertThat(files.open(new int[] {0, 1})).isNull();
        assertThat(files.open(new int[] {1, 0})).isNull();
    }

    @Test
    void aStoreThatWasMovedIsRefusedEvenIfAnotherHasTakenItsPlace() throws IOException {
        Files.move(root.resolve("store"), root.resolve("archived"));
        assertRefused("moved or changed");
        Files.createDirectories(array);
        assertRefused("moved or changed");
    }

    @Test
    void aChunkThatWasRemovedMeanwhileIsRefused() throws Exception {
        // Longer than a tick of any file system's clock.
        Thread.sleep(Duration.ofMillis(1100));
        Files.delete(array.resolve("0/0"));
        assertRefused("moved or changed");
    }

    @Test
    void aChunkOfAStoreThatHasTakenItsPlaceIsRefused() throws IOException {
        Files.write(Files.createDirectories(root.resolve("next/v/0")).resolve("0"), new byte[1]);
        files = new ChunkFiles(array, "", "/");
        Files.move(root.resolve("store"), root.resolve("archived"));
        Files.move(root.resolve("next"), root.resolve("store"));
        assertRefused("moved or changed");
    }

    @Test
    void aChunkThatWasRewrittenMeanwhileIsRefused() throws Exception {
        Thread.sleep(Duration.ofMillis(1100));
        Files.write(array.resolve("0/0"), new byte[2]);
        assertRefused("moved or changed");
    }

    @Test
    void aChunkFromAClockThatIsALittleAheadIsRead() throws Exception {
        Instant soon;
        do {
            // However late the store is opened, the chunk's time is still to come.
            soon = Instant.now().plusSeconds(2);
            Files.setLastModifiedTime(array.resolve("0/0"), FileTime.from(soon));
            files = new ChunkFiles(array, "", "/");
        } while (!Instant.now().isBefore(soon));
        Thread.sleep(Duration.between(Instant.now(), soon).plusMillis(100));
        requireNonNull(files.open(WRITTEN)).close();
    }

    @Test
    void aChunkThatWasCopiedOverWithItsOldTimeIsRefused() throws Exception {
        Thread.sleep(Duration.ofMillis(1100));
        Files.setLastModifiedTime(Files.write(array.resolve("0/0"), new byte[2]), FileTime.from(Instant.EPOCH));
        assertRefused("moved or changed");
    }

    @Test
    void aChunkOnAFileServerWhoseClockIsAheadIsRead() {
        var now = new AtomicReference<>(Instant.now().minus(Duration.ofDays(1)));
        files = new ChunkFiles(array, "", "/", now::get);
        now.set(Instant.now().plus(Duration.ofDays(1)));
        assertThatCode(() -> requireNonNull(files.open(WRITTEN)).close()).doesNotThrowAnyException();
    }

    @Test
    void aChunkThatIsRewrittenOnSuchAServerIsRefused() throws Exception {
        var now = new AtomicReference<>(Instant.now().minus(Duration.ofDays(1)));
        files = new ChunkFiles(array, "", "/", now::get);
        Thread.sleep(Duration.ofMillis(1100));
        Files.write(array.resolve("0/0"), new byte[2]);
        now.set(Instant.now().plus(Duration.ofDays(1)));
        assertRefused("moved or changed");
    }

    @Test
    void aLinkToNothingIsRefused() throws IOException {
        Files.delete(array.resolve("0/0"));
        Files.createSymbolicLink(array.resolve("0/0"), root.resolve("annex/object"));
        files = new ChunkFiles(array, "", "/");
        assertRefused("link to nothing");
    }

    @Test
    void chunksUnderTheOtherSeparatorAreRefused() {
        files = new ChunkFiles(array, "", ".");
        assertRefused("not separated by '.'");
    }

    private void assertRefused(String reason) {
        assertThatThrownBy(() -> files.open(WRITTEN)).hasMessageContaining(reason);
    }
}
