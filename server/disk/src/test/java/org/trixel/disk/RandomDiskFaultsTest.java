package org.trixel.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.disk.DiskReport.State.FAILED;
import static org.trixel.disk.DiskReport.State.OK;
import static org.trixel.disk.DiskShelf.awaitState;
import static org.trixel.disk.NumberedPieces.bytes;
import static org.trixel.disk.NumberedPieces.key;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.model.tile.PieceKey;

/**
 * Random histories of puts, removals and rewrites, while disks go, return and change places, and the node's folder is lost
 * or put back from a copy. A piece that counts must be readable, and none may be missing while all disks are there.
 * {@code -Dseeds=N} tries more.
 */
class RandomDiskFaultsTest {
    private static final int SEEDS = Integer.getInteger("seeds", 3);
    private static final int DISKS = 3;
    private static final int KEYS = 60;
    private static final int STEPS = 60;

    @TempDir
    Path folder;

    @Test
    void whatCountsCanBeReadAndNothingAcknowledgedIsLost() throws IOException {
        for (int seed = 0; seed < SEEDS; seed++) {
            Path root = folder.resolve("seed" + seed);
            new History(root, seed).run();
            DiskShelf.delete(root);
        }
    }

    private static final class History {
        private final DiskShelf shelf;
        private final Path backup;
        private final Random random;
        private final List<String> log = new ArrayList<>();
        private final Set<Integer> acknowledged = new TreeSet<>();
        private final Set<Integer> away = new TreeSet<>();
        private PieceStore store;

        History(Path root, int seed) throws IOException {
            shelf = new DiskShelf(root);
            backup = root.resolve("backup");
            random = new Random(seed);
            log.add("seed " + seed);
            store = shelf.open(DISKS);
        }

        void run() throws IOException {
            try {
                for (int step = 0; step < STEPS; step++) {
                    step();
                    check();
                }
                for (int disk : List.copyOf(away)) {
                    toggle(disk);
                }
                store.reclaimSpace();
                check();
            } finally {
                store.close();
            }
        }

        private void step() throws IOException {
            List<Integer> some =
                    random.ints(1 + random.nextInt(12), 0, KEYS).boxed().toList();
            switch (random.nextInt(10)) {
                case 0, 1, 2 -> put(some);
                case 3 -> {
                    log.add("remove " + some);
                    store.remove(some.stream().map(NumberedPieces::key).toList());
                    some.forEach(acknowledged::remove);
                }
                case 4, 5 -> {
                    log.add("reclaim");
                    store.reclaimSpace();
                }
                case 6, 7 -> toggle(random.nextInt(DISKS));
                default -> restart();
            }
        }

        private void put(List<Integer> numbers) {
            log.add("put " + numbers);
            Map<PieceKey, byte[]> pieces = new LinkedHashMap<>();
            numbers.forEach(number -> pieces.put(key(number), bytes(number)));
            store.put(pieces);
            acknowledged.addAll(numbers);
        }

        private void toggle(int disk) throws IOException {
            if (away.remove(disk)) {
                log.add("mount " + disk);
                shelf.mount(disk);
                awaitState(store, disk, OK);
            } else if (away.size() < DISKS - 1) {
                log.add("unmount " + disk);
                away.add(disk);
                shelf.unmount(disk);
                awaitState(store, disk, FAILED);
            }
        }

        private void restart() throws IOException {
            store.close();
            Path index = shelf.home().resolve("index");
            int kind = random.nextInt(5);
            log.add("restart of kind " + kind);
            if (kind == 0) {
                DiskShelf.delete(index);
            } else if (kind == 1 && away.isEmpty()) {
                Files.move(shelf.disk(0), shelf.away(0));
                Files.move(shelf.disk(1), shelf.disk(0));
                Files.move(shelf.away(0), shelf.disk(1));
            } else if (kind > 1 && Files.notExists(backup)) {
                copy(index, backup);
            } else if (kind > 2) {
                // As after a crash, or from a backup.
                DiskShelf.delete(index);
                Files.move(backup, index);
            }
            store = shelf.open(DISKS);
        }

        private void check() {
            IntStream.range(0, KEYS).forEach(number -> {
                if (store.has(key(number))) {
                    assertThat(store.open(key(number)).orElseThrow().readAll())
                            .as("piece %d after %s", number, log)
                            .isEqualTo(bytes(number));
                } else if (away.isEmpty()) {
                    assertThat(acknowledged).as("after %s", log).doesNotContain(number);
                }
            });
        }

        private static void copy(Path from, Path to) throws IOException {
            try (Stream<Path> files = Files.walk(from)) {
                for (Path file : files.toList()) {
                    Files.copy(file, to.resolve(from.relativize(file)));
                }
            }
        }
    }
}
