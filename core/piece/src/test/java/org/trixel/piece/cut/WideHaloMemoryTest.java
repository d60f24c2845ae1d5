package org.trixel.piece.cut;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.model.time.Calendar.DAY_MILLIS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.Schema;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.testing.fixtures.ArraySource;

/**
 * The widest halos are cut, with a node's limits and without. Each case runs in a JVM of its own, whose heap is smaller than
 * its copies.
 */
class WideHaloMemoryTest {
    private static final long BUDGET_BYTES = 24 << 20;
    private static final int LAYERS = 16;
    private static final Halo WHOLE_GLOBE = new Halo(20_100_000_000L, 0);
    private static final Halo MAX_TIME_HALO = new Halo(0, (HaloCost.MAX_COPIES - 1) * 2 * DAY_MILLIS);
    private static final int QUARTER_TURN = 90_000_000;

    enum Case {
        GRID_IN_SPACE,
        GRID_IN_TIME,
        CURVILINEAR_IN_SPACE,
        SWATH_IN_SPACE,
        SWATH_IN_TIME
    }

    @ParameterizedTest
    @EnumSource
    void theWidestHaloIsCutInASmallHeap(Case example) throws IOException, InterruptedException {
        Process cutter = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx192m",
                        "-XX:ActiveProcessorCount=4",
                        "-XX:+ExitOnOutOfMemoryError",
                        "--enable-native-access=ALL-UNNAMED",
                        "--class-path",
                        System.getProperty("java.class.path"),
                        WideHaloMemoryTest.class.getName(),
                        example.name())
                .redirectErrorStream(true)
                .start();
        String output = new String(cutter.getInputStream().readAllBytes(), UTF_8);
        assertThat(cutter.waitFor()).as(output).isZero();
    }

    @Test
    void aSwathWhoseRowsDoNotFitIsCutToTheSameCells() {
        CellSource swath = swath(2, 100);
        Dataset dataset = new Dataset("data", swath.schema(), new Halo(2_000_000_000, 3 * DAY_MILLIS), Map.of());
        Map<Tile, List<Cell>> stored = new HashMap<>();
        PieceCutter cutter = new PieceCutter(
                dataset,
                Tiling.DEFAULT,
                BUDGET_BYTES,
                confinedTo(128 << 10),
                batch -> batch.pieces()
                        .forEach((tile, piece) -> stored.computeIfAbsent(tile, _ -> new ArrayList<>())
                                .addAll(Cell.of(piece, dataset, _ -> true))));
        cutter.add(swath);
        cutter.finish();

        var expected = new Scenario(dataset, Tiling.DEFAULT, BUDGET_BYTES, List.of(swath)).storedCells(_ -> true);
        assertThat(stored).containsOnlyKeys(expected.keySet());
        expected.forEach((tile, cells) -> assertThat(stored.get(tile)).containsExactlyInAnyOrderElementsOf(cells));
        assertThat(cutter.cells()).isEqualTo(200);
    }

    private static CutterLimits confinedTo(long bytes) {
        return new CutterLimits() {

            @Override
            public long bandBytes() {
                return bytes;
            }

            @Override
            public <T> T compute(Supplier<T> work) {
                return work.get();
            }
        };
    }

    static void main(String[] arguments) {
        switch (Case.valueOf(arguments[0])) {
            case GRID_IN_SPACE -> cut(WHOLE_GLOBE, grid());
            case GRID_IN_TIME -> cut(MAX_TIME_HALO, grid());
            case CURVILINEAR_IN_SPACE -> cut(WHOLE_GLOBE, curvilinear(100, 160));
            case SWATH_IN_SPACE -> cut(WHOLE_GLOBE, swath(100, 160));
            case SWATH_IN_TIME -> cut(MAX_TIME_HALO, swath(100, 80));
        }
    }

    private static void cut(Halo halo, CellSource source) {
        Dataset dataset = new Dataset("data", source.schema(), halo, Map.of());
        for (CutterLimits cutterLimits : List.of(confinedTo(BUDGET_BYTES), CutterLimits.NONE)) {
            PieceCutter cutter = new PieceCutter(dataset, Tiling.DEFAULT, BUDGET_BYTES, cutterLimits, batch -> {
                try (batch) {
                    batch.planned().values().forEach(PlannedPiece::encode);
                }
            });
            cutter.add(source);
            cutter.finish();
            checkState(cutter.cells() == (long) source.rows() * source.columns(), "It owns %s cells", cutter.cells());
        }
    }

    private static CellSource grid() {
        Schema schema = Scenario.schema(Scenario.globe(90, 180), Schema.Timing.INSTANTS, LAYERS);
        return ArraySource.ofGrid(schema, List.of(IngestUnit.Step.at(0)), noise(90 * 180));
    }

    private static CellSource curvilinear(int rows, int columns) {
        CellPositions positions = scatter(rows * columns, 0);
        return points(new Geometry.CurvilinearGrid(rows, columns, ""), IngestUnit.Step.at(0), rows, columns, positions);
    }

    private static CellSource swath(int rows, int columns) {
        CellPositions positions = scatter(rows * columns, rows * columns);
        return points(new Geometry.Swath(), new IngestUnit.Granule("granule"), rows, columns, positions);
    }

    private static CellSource points(
            Geometry geometry, IngestUnit unit, int rows, int columns, CellPositions positions) {
        Schema schema = Scenario.schema(geometry, Schema.Timing.INSTANTS, LAYERS);
        return new ArraySource("memory", schema, List.of(unit), rows, columns, noise(rows * columns), positions);
    }

    private static CellPositions scatter(int cells, int times) {
        Random random = new Random(1);
        return new CellPositions(
                random.ints(cells, -QUARTER_TURN, QUARTER_TURN).toArray(),
                random.ints(cells, -QUARTER_TURN, QUARTER_TURN).toArray(),
                random.longs(times, DAY_MILLIS, 2 * DAY_MILLIS).toArray());
    }

    /** Values that do not compress. */
    private static List<List<LayerValues>> noise(int cells) {
        LayerValues layer = new LayerValues.Doubles(new Random(1).doubles(cells).toArray(), Packing.NONE);
        return List.of(Collections.nCopies(LAYERS, layer));
    }
}
