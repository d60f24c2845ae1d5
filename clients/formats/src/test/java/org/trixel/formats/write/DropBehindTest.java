package org.trixel.formats.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Range;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DropBehindTest {
    private static final long MIB = 1 << 20;

    @Test
    void eachSyncDropsJustWhatWasWrittenSinceTheLast() throws IOException {
        List<Set<Range<Long>>> dropped = new ArrayList<>();
        DropBehind behind = new DropBehind(dropped::add);
        behind.wrote(10, 30 * MIB);
        behind.wrote(100 * MIB, 30 * MIB);
        behind.await();
        assertThat(dropped).isEmpty();
        behind.wrote(130 * MIB, 4 * MIB);
        behind.await();
        behind.wrote(134 * MIB, 64 * MIB);
        behind.await();
        assertThat(dropped)
                .containsExactly(
                        Set.of(Range.closedOpen(10L, 10 + 30 * MIB), Range.closedOpen(100 * MIB, 134 * MIB)),
                        Set.of(Range.closedOpen(134 * MIB, 198 * MIB)));
    }

    @Test
    void aWriterGoesOnBesideASyncButWaitsOnceItIsFarAheadAndHearsOfItsFailure() throws IOException {
        Semaphore disk = new Semaphore(0);
        DropBehind behind = new DropBehind(_ -> {
            disk.acquireUninterruptibly();
            throw new IllegalStateException("No space left");
        });
        behind.wrote(0, 64 * MIB);
        behind.wrote(64 * MIB, 255 * MIB);
        disk.release();
        assertThatThrownBy(() -> behind.wrote(319 * MIB, MIB))
                .isInstanceOf(IOException.class)
                .hasMessage("No space left");
        assertThatThrownBy(behind::await).hasMessage("No space left");
    }

    @Test
    void droppingPagesLosesNoneThatAreNotOnTheDiskYet(@TempDir Path folder) throws IOException {
        byte[] content = new byte[100_003];
        new Random(1).nextBytes(content);
        Path file = Files.write(folder.resolve("file"), content);
        PageCache.drop(file, Set.of(Range.closedOpen(5L, 100_000L)));
        assertThat(file).hasBinaryContent(content);
    }
}
