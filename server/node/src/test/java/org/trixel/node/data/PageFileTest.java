package org.trixel.node.data;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageFileTest {
    private static final int PAGES = 4;

    @TempDir
    Path folder;

    private final AtomicBoolean hasRoom = new AtomicBoolean(true);

    @Test
    void itKeepsTheNewestPagesWithinItsSize() throws IOException {
        PageFile<Integer> pages = filledWith(11);

        assertThat(IntStream.range(0, 11).filter(pages::has)).containsExactly(7, 8, 9, 10);
        IntStream.range(7, 11).forEach(key -> assertThat(pages.get(key)).contains(page(key)));
        assertThat(Files.size(path())).isLessThanOrEqualTo((long) PAGES * PagedBytes.PAGE_BYTES);
    }

    @Test
    void aDamagedPageIsAMissUntilItIsPutAgain() throws IOException {
        PageFile<Integer> pages = filledWith(2);
        byte[] bytes = Files.readAllBytes(path());
        bytes[5] ^= 1;
        Files.write(path(), bytes);

        assertThat(pages.get(0)).isEmpty();
        assertThat(pages.get(1)).contains(page(1));
        pages.put(0, page(0));
        assertThat(pages.get(0)).contains(page(0));
    }

    @Test
    void aFullDiskGetsItsRoomBack() {
        PageFile<Integer> pages = filledWith(2);
        hasRoom.set(false);

        pages.put(2, page(2));

        assertThat(path()).doesNotExist();
        assertThat(pages.get(0)).isEmpty();
    }

    @Test
    void threadsThatOverwriteEachOtherNeverGetAnotherPage() {
        PageFile<Integer> pages = filledWith(0);

        IntStream.range(0, 5000).parallel().forEach(turn -> {
            pages.put(turn % 7, page(turn % 7));
            pages.get(turn % 5).ifPresent(read -> assertThat(read).isEqualTo(page(turn % 5)));
        });
    }

    private PageFile<Integer> filledWith(int count) {
        PageFile<Integer> pages = new PageFile<>(path(), (long) PAGES * PagedBytes.PAGE_BYTES, hasRoom::get);
        IntStream.range(0, count).forEach(key -> pages.put(key, page(key)));
        return pages;
    }

    private Path path() {
        return folder.resolve("pages");
    }

    private static ByteString page(int key) {
        return ByteString.copyFromUtf8(("page " + key).repeat(100 + key));
    }
}
