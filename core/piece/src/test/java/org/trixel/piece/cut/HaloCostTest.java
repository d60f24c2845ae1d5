package org.trixel.piece.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.trixel.model.time.Calendar.DAY_MILLIS;
import static org.trixel.model.time.Calendar.HOUR_MILLIS;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.Schema;
import org.trixel.model.tile.Tiling;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;
import org.trixel.testing.fixtures.ArraySource;

class HaloCostTest {
    private static final long KM = 1_000_000;
    private static final Schema SWATH = Scenario.schema(new Geometry.Swath(), Schema.Timing.INSTANTS, 1);
    private static final Schema LONG_ROW =
            Scenario.schema(new Geometry.CurvilinearGrid(1, 1_000_000, ""), Schema.Timing.INSTANTS, 1);

    @ParameterizedTest
    @CsvSource({"2, 0, 1", "2, 100, 24", "2, 1500, 1", "2, 5000, 1", "2, 0, 480", "0, 4000, 100", "4, 300, 48"})
    void theEstimateIsCloseToWhatTheCutterStores(int level, long kilometres, long hours) {
        Tiling tiling = new Tiling(level, 4 * DAY_MILLIS);
        Dataset dataset = new Dataset("data", SWATH, new Halo(kilometres * KM, hours * HOUR_MILLIS), Map.of());
        AtomicLong stored = new AtomicLong();
        PieceCutter cutter = new PieceCutter(
                dataset,
                tiling,
                1 << 24,
                batch -> batch.pieces().values().stream()
                        .flatMap(piece -> Piece.open(PieceBytes.of(piece)).patches(dataset, _ -> true).stream())
                        .forEach(patch -> stored.addAndGet(patch.cellCount())));

        cutter.add(evenlySpread(2000, tiling.bucketMillis()));
        cutter.finish();

        assertThat(new HaloCost(SWATH, dataset.halo(), tiling).copies())
                .isCloseTo((double) stored.get() / cutter.cells(), withinPercentage(10));
    }

    @Test
    void theDefaultHaloSuitsEveryTilingAndGrid() {
        for (int level = 0; level <= 6; level++) {
            for (Schema schema :
                    List.of(SWATH, LONG_ROW, Scenario.schema(Scenario.globe(2, 2), Schema.Timing.BOUNDED, 1))) {
                new HaloCost(schema, Halo.DEFAULT, new Tiling(level, HOUR_MILLIS)).checkUsual();
            }
        }
    }

    @Test
    void moreThanEightCopiesNeedForce() {
        cost(SWATH, 0, 14 * DAY_MILLIS).checkUsual();
        HaloCost tooMany = cost(SWATH, 0, 15 * DAY_MILLIS);
        assertThatThrownBy(tooMany::checkUsual).hasMessageContainingAll("about 8.5 times", "add --force");
        tooMany.checkStorable();
    }

    @Test
    void aTimelessDatasetHasNoCopiesInTime() {
        cost(Scenario.schema(Scenario.globe(2, 2), Schema.Timing.TIMELESS, 1), 0, 200_000 * DAY_MILLIS)
                .checkUsual();
    }

    @Test
    void whatCannotBeStoredIsRefusedWithoutOfferingForce() {
        List<HaloCost> unstorable = List.of(
                cost(SWATH, 0, 200_000 * DAY_MILLIS),
                cost(SWATH, 5000, 30 * DAY_MILLIS),
                cost(LONG_ROW, 1000, 0),
                new HaloCost(SWATH, new Halo(0, 5 * HOUR_MILLIS), new Tiling(6, HOUR_MILLIS)));
        for (HaloCost cost : unstorable) {
            assertThatThrownBy(cost::checkStorable).hasMessageContaining("even with --force");
            assertThatThrownBy(cost::checkUsual).hasMessageContaining("even with --force");
        }
        assertThatThrownBy(() -> cost(SWATH, 0, Long.MAX_VALUE)).hasMessageContaining("at most");
    }

    private static HaloCost cost(Schema schema, long kilometres, long millis) {
        return new HaloCost(schema, new Halo(kilometres * KM, millis), Tiling.DEFAULT);
    }

    private static ArraySource evenlySpread(int cells, long millis) {
        Random random = new Random(1);
        CellPositions positions = new CellPositions(
                random.doubles(cells, -1, 1)
                        .mapToInt(sine -> (int) (Math.toDegrees(Math.asin(sine)) * 1e6))
                        .toArray(),
                random.ints(cells, -180_000_000, 180_000_000).toArray(),
                random.longs(cells, 0, millis).toArray());
        LayerValues values = new LayerValues.Floats(new float[cells], Packing.NONE);
        return ArraySource.ofPoints(
                SWATH, List.of(new IngestUnit.Granule("even")), positions, List.of(List.of(values)));
    }
}
