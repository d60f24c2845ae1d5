package org.trixel.node.maintenance.split;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.trixel.mesh.Box;
import org.trixel.mesh.Distance;
import org.trixel.mesh.Htm;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.Halo;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.tile.Tilings;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;
import org.trixel.node.maintenance.split.CellSample.Cell;
import org.trixel.testing.RandomSearch;

class SplitPolicyTest {
    private static final long BYTES = 1_000_000_000;
    private static final Tilings TILINGS = new Tilings(Tiling.DEFAULT);
    private static final TimeRange BUCKET = Tiling.DEFAULT.bucketOf(0);
    private static final Halo AN_HOUR = new Halo(0, Calendar.HOUR_MILLIS);
    private static final Tile TROPICAL = new Tile(Htm.trixelOf(20_000_000, 30_000_000, 2), BUCKET);
    private static final Tile POLAR = new Tile(Htm.trixelOf(90_000_000, 0, 2), BUCKET);

    private final RandomGenerator random = RandomSearch.random();

    @Test
    void evenCellsAreSplitInSpaceAndSeveralLevelsAtOnce() {
        assertThat(choose(TROPICAL, 3, () -> anywhere(TROPICAL, AN_HOUR))).contains(new SplitShape(1, 1));
        assertThat(choose(TROPICAL, 11, () -> anywhere(TROPICAL, AN_HOUR))).contains(new SplitShape(2, 1));
    }

    @Test
    void whereHalosWouldDominateTimeIsSplit() {
        Halo wide = new Halo(Distance.ofKilometres(300), Calendar.HOUR_MILLIS);

        assertThat(choose(TROPICAL, 3, () -> anywhere(TROPICAL, wide))).contains(new SplitShape(0, 4));
    }

    @Test
    void wherePatchesWouldBeCutToSliversTimeIsSplit() {
        Supplier<Cell> coarse = () -> {
            Cell cell = anywhere(TROPICAL, AN_HOUR);
            return inPatch(cell.latitude(), cell.longitude(), cell.time(), AN_HOUR, 8_000_000);
        };

        assertThat(choose(TROPICAL, 3, coarse)).contains(new SplitShape(0, 4));
    }

    @Test
    void atAPoleTimeIsSplit() {
        Supplier<Cell> converging =
                () -> cell(90_000_000 - random.nextInt(2_000_000), random.nextInt(90_000_000), anyTime(), AN_HOUR);

        assertThat(choose(POLAR, 3, converging)).contains(new SplitShape(0, 4));
    }

    @Test
    void aBuoyIsSplitInTimeUntilItsHaloWouldDominate() {
        Supplier<Cell> buoy = () -> cell(20_000_000, 30_000_000, anyTime(), AN_HOUR);
        Tile brief = new Tile(TROPICAL.trixel(), new TimeRange(0, Calendar.HOUR_MILLIS));

        assertThat(choose(TROPICAL, 3, buoy)).contains(new SplitShape(0, 4));
        assertThat(choose(brief, 3, () -> cell(20_000_000, 30_000_000, random.nextLong(3_600_000), AN_HOUR)))
                .isEmpty();
    }

    @Test
    void cellsAtOnePlaceAndTimeAreNeverSplit() {
        assertThat(choose(TROPICAL, 50, () -> cell(20_000_000, 30_000_000, 12_345_678, Halo.NONE)))
                .isEmpty();
    }

    @Test
    void theSmallestTileHasNoSplitShape() {
        assertThat(SplitShape.possibleFor(new Tile(new Trixel(8L << 24), new TimeRange(0, 60_000)), TILINGS))
                .isEmpty();
    }

    private static Optional<SplitShape> choose(Tile tile, int timesSmaller, Supplier<Cell> cells) {
        CellSample sample = new CellSample(
                tile, BYTES, 10, Stream.generate(cells).limit(4096).toList());
        List<SplitForecast> forecasts = SplitShape.possibleFor(tile, TILINGS).stream()
                .map(sample::forecast)
                .toList();
        return SplitPolicy.best(forecasts, BYTES / timesSmaller).map(SplitForecast::shape);
    }

    private Cell anywhere(Tile tile, Halo halo) {
        return Stream.generate(() -> cell(random.nextInt(60_000_000), random.nextInt(90_000_000), anyTime(), halo))
                .filter(cell ->
                        Htm.trixelOf(cell.latitude(), cell.longitude(), 2).equals(tile.trixel()))
                .findFirst()
                .orElseThrow();
    }

    /** In a patch of its own. */
    private static Cell cell(int latitude, int longitude, long time, Halo halo) {
        return inPatch(latitude, longitude, time, halo, 1);
    }

    private static Cell inPatch(int latitude, int longitude, long time, Halo halo, int side) {
        Box extent = new Box(latitude - side, latitude, longitude, longitude + side);
        return new Cell(latitude, longitude, time, halo, extent, new TimeRange(time, time + 1));
    }

    private long anyTime() {
        return random.nextLong(BUCKET.end());
    }
}
