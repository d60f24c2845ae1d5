package org.trixel.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.mesh.Trixel;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.testing.RandomSearch;

class TileSizesTest {
    @Test
    void agreesWithAPlainMap() {
        RandomGenerator random = RandomSearch.random();
        TileSizes sizes = new TileSizes();
        Map<Tile, Long> plain = new HashMap<>();
        for (int step = 0; step < 5000; step++) {
            Tile tile = tile(random.nextInt(8, 16), random.nextInt(3));
            long bytes = plain.containsKey(tile) && random.nextBoolean() ? -plain.get(tile) : random.nextInt(1, 100);
            sizes.add(tile, bytes);
            plain.merge(tile, bytes, (old, more) -> old + more == 0 ? null : old + more);
            assertThat(all(sizes)).isEqualTo(plain);
        }
    }

    @Test
    void followsAStoreThroughRepeatsRemovalsAndARestart(@TempDir Path folder) {
        Tile tile = tile(8, 0);
        PieceKey rain = new PieceKey(new BatchId(new UUID(1, 1), 0), tile);
        PieceKey cloud = new PieceKey(new BatchId(new UUID(2, 2), 0), tile);
        try (PieceStore store = DiskPieceStore.open(folder)) {
            store.put(Map.of(rain, new byte[1000], cloud, new byte[50]));
            store.put(Map.of(rain, new byte[1000]));
            assertThat(all(store.sizes())).isEqualTo(Map.of(tile, 1050L + 2 * RecordHeader.BYTES));
            store.remove(List.of(cloud));
            assertThat(all(store.sizes())).isEqualTo(Map.of(tile, 1000L + RecordHeader.BYTES));
        }
        try (PieceStore store = DiskPieceStore.open(folder)) {
            assertThat(all(store.sizes())).isEqualTo(Map.of(tile, 1000L + RecordHeader.BYTES));
        }
    }

    @Test
    void forgetsSmallTilesRatherThanOutgrowItsMemory() {
        TileSizes sizes = new TileSizes(100_000);
        sizes.add(tile(8, -1), 1 << 30);

        for (int period = 0; period < 100_000; period++) {
            sizes.add(tile(8, period), 100);
        }
        assertThat(all(sizes)).hasSizeLessThan(600).containsEntry(tile(8, -1), 1L << 30);

        for (int period = 0; period < 100_000; period++) {
            sizes.add(tile(8, period), -100);
        }
        assertThat(all(sizes)).containsOnlyKeys(tile(8, -1));
    }

    private static Map<Tile, Long> all(TileSizes sizes) {
        Map<Tile, Long> found = new HashMap<>();
        sizes.forEach(TimeRange.ALWAYS, found::put);
        return found;
    }

    private static Tile tile(long trixel, long start) {
        return new Tile(new Trixel(trixel), new TimeRange(start, start + 1));
    }
}
