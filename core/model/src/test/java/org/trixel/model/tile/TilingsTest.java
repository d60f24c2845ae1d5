package org.trixel.model.tile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.model.time.Calendar.DAY_MILLIS;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trixel.mesh.Htm;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.TileSize;
import org.trixel.model.dataset.Variable;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

class TilingsTest {
    @Test
    void aLeafOfAnySizeFindsItsOwnBaseTile() {
        Random random = new Random(67);
        for (int round = 0; round < 1000; round++) {
            Tilings tilings =
                    new Tilings(new Tiling(random.nextInt(7), random.nextInt(1, 9000) * Calendar.HOUR_MILLIS));
            // Every size has a bucket that starts at 0.
            long time = random.nextBoolean() ? 0 : random.nextLong(-(1L << 44), 1L << 44);
            var place = Htm.trixelOf(random.nextInt(-90_000_000, 90_000_000), random.nextInt(180_000_000), 8);
            for (TileSize size : TileSize.values()) {
                Tiling tiling = tilings.of(size);
                TimeRange bucket = tiling.bucketOf(time);
                Tile leaf = new Tile(place, size == TileSize.BASE ? new TimeRange(time, time + 1) : bucket);
                assertThat(tilings.baseOf(leaf)).isEqualTo(new Tile(place.ancestor(tiling.level()), bucket));
                assertThat(bucket.contains(tilings.base().bucketOf(time))).isTrue();
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "2, 730, 744, LONGEST", "2, 0, 744, LONGEST", "2, 8760, 8784, LONGEST", "1.5, 24, 24, LONG", "1, 6, 0, LONG",
        "2, 3, 0, LONG", "0.25, 730, 744, LONGEST", "0.1, 730, 744, LONG", "0.25, 24, 24, BASE", "0.5, 6, 0, BASE",
        "2, 1, 1, BASE", "2, 0, 0, BASE", "2, 730, 262800, BASE"
    })
    void coarseSeriesGetLongTiles(double degrees, long intervalHours, long spanHours, TileSize expected) {
        RectilinearGrid globe = new RectilinearGrid(centres(90, degrees), centres(180, degrees));
        Schema schema =
                new Schema(globe, Schema.Timing.BOUNDED, Calendar.STANDARD, List.of(new Variable("v", "", List.of())));
        var sample = new StepSample(intervalHours * DAY_MILLIS / 24, spanHours * DAY_MILLIS / 24);

        assertThat(TileSizeRule.choose(
                        new Dataset("d", schema, Halo.DEFAULT, Map.of()), sample, new Tilings(Tiling.DEFAULT)))
                .isEqualTo(expected);
    }

    private static int[] centres(int limit, double degrees) {
        return IntStream.range(0, (int) Math.round(2 * limit / degrees))
                .map(cell -> (int) (((cell + 0.5) * degrees - limit) * 1e6))
                .toArray();
    }
}
