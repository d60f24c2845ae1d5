package org.trixel.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.disk.NumberedPieces.bytes;
import static org.trixel.disk.NumberedPieces.key;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.PieceKey;

/**
 * Fault injection at each read, write and sync of one of three disks in turn, while pieces are put, put again, removed,
 * rewritten and levelled. Once the disk works again, the store must hold the last acknowledged bytes of every piece, and
 * so must one whose index is rebuilt. {@code -Dstride=1} tries every call.
 */
class FailedDiskCallsTest {
    private static final int STRIDE = Integer.getInteger("stride", 17);

    enum Failure {
        ONCE,
        FROM_THEN_ON,
        HANGS
    }

    @TempDir
    Path folder;

    @ParameterizedTest
    @EnumSource(Failure.class)
    void anyCallOfOneDiskMayFail(Failure failure) throws IOException {
        int calls = survive(failure, 0);
        assertThat(calls).isGreaterThan(50);
        for (int number = 1 + failure.ordinal(); number <= calls; number += STRIDE) {
            survive(failure, number);
        }
    }

    /** Returns how many calls the disk had. */
    private int survive(Failure failure, int failing) throws IOException {
        Path root = folder.resolve("call" + failing);
        DiskShelf shelf = new DiskShelf(root);
        Model model = new Model("%s at call %d".formatted(failure, failing));
        try (PieceStore store = shelf.open(2)) {
            model.put(store, 0, 20, 0);
        }
        AtomicInteger calls = new AtomicInteger();
        shelf.fault = (disk, _) -> {
            if (!disk.equals(shelf.disk(0))) {
                return;
            }
            // Later probes are left out of the count, which would otherwise grow with the time taken.
            boolean counts =
                    model.isOpening || !Thread.currentThread().getName().equals("disk-keeper");
            int number = counts ? calls.incrementAndGet() : 0;
            if (number == failing && failing > 0 && failure == Failure.HANGS) {
                shelf.hangHere(disk);
            } else if (failing > 0
                    && (number == failing || (failure == Failure.FROM_THEN_ON && calls.get() >= failing))) {
                throw new IOException("Input/output error");
            }
        };
        int made;
        try (PieceStore store = shelf.open(3)) {
            model.isOpening = false;
            model.work(store);
            made = calls.get();
            shelf.fault = (_, _) -> {};
            shelf.thaw();
            model.checkOnceSound(store);
        } finally {
            shelf.thaw();
        }
        DiskShelf.delete(shelf.home().resolve("index"));
        try (PieceStore store = shelf.open(3)) {
            model.check(store);
        }
        DiskShelf.delete(root);
        return made;
    }

    private static final class Model {
        private final String name;
        private final Map<Integer, Integer> versions = new HashMap<>();
        private volatile boolean isOpening = true;

        Model(String name) {
            this.name = name;
        }

        /** No put may fail, since two disks work. */
        void put(PieceStore store, int from, int to, int version) {
            Map<PieceKey, byte[]> pieces = new LinkedHashMap<>();
            IntStream.range(from, to).forEach(number -> pieces.put(key(number), bytes(number + 1000 * version)));
            store.put(pieces);
            IntStream.range(from, to).forEach(number -> versions.put(number, version));
        }

        void work(PieceStore store) {
            put(store, 20, 30, 0);
            put(store, 0, 6, 1);
            reclaim(store);
            put(store, 3, 9, 2);
            store.remove(IntStream.range(10, 16).mapToObj(NumberedPieces::key).toList());
            IntStream.range(10, 16).forEach(versions::remove);
            reclaim(store);
            put(store, 5, 7, 3);
            versions.forEach((number, version) -> {
                try {
                    store.open(key(number))
                            .ifPresent(piece ->
                                    assertThat(piece.readAll()).as(name).isEqualTo(bytes(number + 1000 * version)));
                } catch (TrixelException _) {
                    // A clear error is allowed, and other bytes are not.
                }
            });
        }

        private static void reclaim(PieceStore store) {
            try {
                store.reclaimSpace();
            } catch (TrixelException _) {
                // It is called again and again.
            }
        }

        /** A disk may yet be declared lost for the errors that it has given, and must then return. */
        void checkOnceSound(PieceStore store) {
            DiskShelf.await(() -> {
                try {
                    return versions.keySet().stream()
                            .allMatch(number -> store.open(key(number))
                                    .map(piece -> assertThat(piece.readAll())
                                            .as(name)
                                            .isEqualTo(bytes(number + 1000 * versions.getOrDefault(number, 0))))
                                    .isPresent());
                } catch (TrixelException _) {
                    return false;
                }
            });
        }

        void check(PieceStore store) {
            versions.forEach(
                    (number, version) -> assertThat(store.open(key(number)).map(piece -> piece.readAll()))
                            .as("%s: piece %d", name, number)
                            .contains(bytes(number + 1000 * version)));
        }
    }
}
