package org.trixel.piece.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.model.time.Calendar.DAY_MILLIS;
import static org.trixel.model.time.Calendar.HOUR_MILLIS;
import static org.trixel.piece.cut.Scenario.globe;

import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Accumulation;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.TimeSampling;
import org.trixel.model.dataset.Variable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.Patch;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;
import org.trixel.testing.fixtures.ArraySource;

class PieceCutterTest {
    private static final long BUDGET = 64 << 20;
    private static final Tiling TILING = new Tiling(2, 4 * DAY_MILLIS);
    private static final Schema SMALL = schema(globe(4, 8), 1);

    @Test
    void patchesGrowLongInTimeAcrossFilesInAnyOrder() {
        List<CellSource> files = IntStream.range(0, 96)
                .mapToObj(file -> noise(SMALL, file * 37 % 96, 1))
                .toList();
        List<Batch> batches = cut(Halo.NONE, TILING, BUDGET, files);
        assertThat(batches).hasSize(1);
        assertThat(patches(batches, SMALL)).allMatch(patch -> patch.stepCount() == Patch.MAX_STEPS);
    }

    @Test
    void aTinyGridWithThousandsOfStepsIsOneBatch() {
        assertThat(cut(Halo.DEFAULT, TILING, BUDGET, List.of(noise(SMALL, 0, 5000))))
                .hasSize(1);
    }

    @Test
    void aFewDistantStepsMakeABatchEachAndManyMakeOne() {
        for (int steps : new int[] {3, 20}) {
            List<CellSource> files = IntStream.range(0, steps)
                    .mapToObj(file -> noise(SMALL, 960 * file, 1))
                    .toList();
            assertThat(cut(Halo.DEFAULT, TILING, BUDGET, files)).hasSize(steps == 3 ? 3 : 1);
        }
    }

    @Test
    void aStepLargerThanTheBudgetIsCutInBands() {
        List<Batch> batches = cut(Halo.NONE, TILING, 1 << 20, List.of(noise(schema(globe(900, 1800), 1), 0, 1)));
        // A band is sized for float32, and these are float64.
        assertThat(batches).hasSizeBetween(8, 24).allMatch(batch -> bytesOf(batch) <= 2 << 20);
        assertThat(batches.stream().mapToLong(Batch::cells).sum()).isEqualTo(900 * 1800);
    }

    @Test
    void readingInStripsGivesTheSameBytesAsReadingBandsWhole() {
        CellSource inStrips = noise(schema(globe(721, 1440), 2), 0, 1);
        CellSource whole = (CellSource) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {CellSource.class},
                (_, method, arguments) ->
                        method.getName().equals("chunkRows") ? inStrips.rows() : method.invoke(inStrips, arguments));
        for (long budget : new long[] {BUDGET, 5 << 20}) {
            assertThat(piecesOf(inStrips, budget)).isDeepEqualTo(piecesOf(whole, budget));
        }
    }

    @Test
    void noPieceReachesItsLimitHoweverManyLayersThereAre() {
        int[] axis = IntStream.range(1, 65).map(index -> index * 1000).toArray();
        Schema schema = schema(new RectilinearGrid(axis, axis), 1500);
        List<Batch> batches = cut(Halo.NONE, TILING, 1 << 30, List.of(noise(schema, 0, 2)));
        assertThat(batches.stream()
                        .flatMap(batch -> batch.pieces().values().stream())
                        .map(piece -> piece.length))
                .hasSizeGreaterThan(2)
                .allMatch(length -> length < 16 << 20);
        assertThat(batches.stream().mapToLong(Batch::cells).sum()).isEqualTo(2 * 64 * 64);
    }

    @Test
    void aHaloIsNoLargerThanItsGeometryNeeds() {
        Schema schema = schema(globe(720, 1440), 1);
        List<Batch> batches = cut(new Halo(100_000_000, 0), TILING, BUDGET, List.of(noise(schema, 0, 1)));
        // The area within 100 km of each level-2 trixel adds 24%; weigh cells by their area to compare.
        double[] area = new double[2];
        for (Patch patch : patches(batches, schema)) {
            for (int cell = 0; cell < patch.cellCount(); cell++) {
                area[patch.isOwned() ? 0 : 1] += Math.cos(Math.toRadians(patch.latitude(cell) / 1e6));
            }
        }
        assertThat(area[1] / area[0]).isBetween(0.23, 0.25);
    }

    @Test
    void readingOneLayerOfOnePatchReadsLittleElse() {
        Schema schema = schema(globe(900, 1800), 2);
        byte[] piece = cut(Halo.NONE, new Tiling(0, DAY_MILLIS), BUDGET, List.of(noise(schema, 0, 1)))
                .getFirst()
                .pieces()
                .firstEntry()
                .getValue();
        AtomicInteger read = new AtomicInteger();
        PieceBytes counted = new PieceBytes() {
            @Override
            public int length() {
                return piece.length;
            }

            @Override
            public void read(int offset, int length, byte[] into) {
                read.addAndGet(length);
                PieceBytes.of(piece).read(offset, length, into);
            }
        };
        Piece.open(counted)
                .patches(dataset(schema, Halo.NONE), _ -> true)
                .getFirst()
                .layer(1);
        assertThat(read.get()).isLessThan(piece.length / 100);
    }

    @Test
    void aUnitTwiceIsRefused() {
        assertRefused(ErrorCode.BAD_FILE, "1970-01-01T02:00", noise(SMALL, 0, 3), noise(SMALL, 2, 1));
    }

    @Test
    void aFileThatDoesNotFitIsRefusedWithTheDifference() {
        CellSource first = noise(SMALL, 0, 1);
        assertRefused(ErrorCode.SCHEMA_MISMATCH, "4 x 9", first, noise(schema(globe(4, 9), 1), 1, 1));
        assertRefused(ErrorCode.SCHEMA_MISMATCH, "[v0, v1]", first, noise(schema(globe(4, 8), 2), 1, 1));
        List<Variable> celsius = List.of(new Variable("v0", "degC", List.of()));
        Schema otherUnits = new Schema(SMALL.geometry(), SMALL.timing(), SMALL.calendar(), celsius);
        assertRefused(ErrorCode.SCHEMA_MISMATCH, "'degC'", first, noise(otherUnits, 1, 1));
        Schema otherCalendar = new Schema(SMALL.geometry(), SMALL.timing(), Calendar.DAY_360, SMALL.variables());
        assertRefused(ErrorCode.SCHEMA_MISMATCH, "360_day", first, noise(otherCalendar, 1, 1));
    }

    @Test
    void anotherScalarCoordinateIsRefusedWithBothValues() {
        Function<String, Schema> at = height -> new Schema(
                SMALL.geometry(),
                SMALL.timing(),
                SMALL.calendar(),
                List.of(new Variable(
                        "v0",
                        "K",
                        List.of(),
                        List.of(new Variable.ScalarCoordinate("height", height)),
                        TimeSampling.UNKNOWN)));
        CellSource first = noise(at.apply("2 m"), 0, 1);
        assertRefused(ErrorCode.SCHEMA_MISMATCH, "height = 10 m, but", first, noise(at.apply("10 m"), 1, 1));
        assertRefused(ErrorCode.SCHEMA_MISMATCH, "has height = 2 m", first, noise(SMALL, 1, 1));
    }

    @Test
    void aStepOfAnotherLengthIsRefusedWhateverItsSourceClaims() {
        var sums = new Schema(
                SMALL.geometry(),
                Schema.Timing.BOUNDED,
                SMALL.calendar(),
                SMALL.variables(),
                Optional.of(new Accumulation(6 * Calendar.HOUR_MILLIS)));
        var step = new IngestUnit.Step(0, new TimeRange(0, 12 * Calendar.HOUR_MILLIS));
        CellSource longer = ArraySource.ofGrid(
                sums, List.of(step), List.of(List.of(noise(SMALL, 0, 1).read(0, 0, 0, 4))));
        assertRefused(ErrorCode.SCHEMA_MISMATCH, "over 12h, but", longer);
    }

    @Test
    void aHaloOfMillenniaIsRefused() {
        assertThatThrownBy(() -> cut(new Halo(0, 1L << 50), TILING, BUDGET, List.of(noise(SMALL, 0, 1))))
                .hasMessageContaining("narrower halo");
    }

    private static void assertRefused(ErrorCode code, String detail, CellSource... files) {
        assertThatThrownBy(() -> cut(Halo.NONE, TILING, BUDGET, List.of(files)))
                .hasMessageContaining(detail)
                .isInstanceOfSatisfying(
                        TrixelException.class, e -> assertThat(e.code()).isEqualTo(code));
    }

    private static Schema schema(RectilinearGrid grid, int layers) {
        return Scenario.schema(grid, Schema.Timing.INSTANTS, layers);
    }

    private static Dataset dataset(Schema schema, Halo halo) {
        return new Dataset("data", schema, halo, Map.of());
    }

    /** Hourly steps of values that do not compress. */
    private static CellSource noise(Schema schema, int firstHour, int steps) {
        RectilinearGrid grid = (RectilinearGrid) schema.geometry();
        LayerValues values = new LayerValues.Doubles(
                new Random(1).doubles((long) grid.rows() * grid.columns()).toArray(), Packing.NONE);
        return ArraySource.ofGrid(
                schema,
                IntStream.range(firstHour, firstHour + steps)
                        .mapToObj(hour -> IngestUnit.Step.at(hour * HOUR_MILLIS))
                        .toList(),
                Collections.nCopies(steps, Collections.nCopies(schema.layerCount(), values)));
    }

    private static List<Batch> cut(Halo halo, Tiling tiling, long budget, List<CellSource> files) {
        return new Scenario(dataset(files.getFirst().schema(), halo), tiling, budget, files).cut();
    }

    private static List<Patch> patches(List<Batch> batches, Schema schema) {
        return batches.stream()
                .flatMap(batch -> batch.pieces().values().stream())
                .flatMap(piece ->
                        Piece.open(PieceBytes.of(piece)).patches(dataset(schema, Halo.NONE), _ -> true).stream())
                .toList();
    }

    private static byte[][] piecesOf(CellSource file, long budget) {
        return cut(Halo.DEFAULT, TILING, budget, List.of(file)).stream()
                .flatMap(batch -> batch.pieces().values().stream())
                .toArray(byte[][]::new);
    }

    private static long bytesOf(Batch batch) {
        return batch.pieces().values().stream().mapToLong(piece -> piece.length).sum();
    }
}
