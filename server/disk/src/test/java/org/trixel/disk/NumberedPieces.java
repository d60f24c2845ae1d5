package org.trixel.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;

/** Keys and bytes that follow from a number, so that any process can tell what a store should hold. */
final class NumberedPieces {
    private static final Tile TILE = new Tile(new Trixel(130), new TimeRange(-5, 5));

    private NumberedPieces() {}

    static PieceKey key(int number) {
        return new PieceKey(new BatchId(new UUID(1, 2), number / 2), TILE, new Halo(number % 2, 0));
    }

    static byte[] bytes(int number) {
        Random random = new Random(number);
        byte[] bytes = new byte[16 + random.nextInt(3000)];
        random.nextBytes(bytes);
        // Looks like the start of a record, to mislead a search for one.
        ByteBuffer.wrap(bytes).putInt(4, RecordHeader.MAGIC);
        return bytes;
    }

    static void put(PieceStore store, int from, int to) {
        Map<PieceKey, byte[]> pieces = new LinkedHashMap<>();
        IntStream.range(from, to).forEach(number -> pieces.put(key(number), bytes(number)));
        store.put(pieces);
    }

    static void assertHolds(PieceStore store, int from, int to) {
        for (int number = from; number < to; number++) {
            assertThat(store.has(key(number))).as("piece %d", number).isTrue();
            assertThat(store.open(key(number)).orElseThrow().readAll()).isEqualTo(bytes(number));
        }
    }

    static void assertLacks(PieceStore store, int number) {
        assertThat(store.has(key(number))).as("piece %d", number).isFalse();
        assertThat(store.open(key(number))).isEmpty();
    }

    static void assertFails(ErrorCode code, Runnable action) {
        assertThatThrownBy(action::run)
                .isInstanceOfSatisfying(
                        TrixelException.class, e -> assertThat(e.code()).isEqualTo(code));
    }

    static List<Path> segmentsIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder.resolve("segments"))) {
            return files.sorted().toList();
        }
    }
}
