package org.trixel.piece.cut;

import static org.trixel.model.time.Calendar.DAY_MILLIS;
import static org.trixel.model.time.Calendar.HOUR_MILLIS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.trixel.mesh.Htm;
import org.trixel.mesh.Microdegrees;
import org.trixel.mesh.Trixel;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.Patch;
import org.trixel.piece.codec.BlockStyle;
import org.trixel.testing.fixtures.ArraySource;

/** A random ingest that leans to poles, the seam, trixel edges and bucket edges. */
public record Scenario(Dataset dataset, Tiling tiling, long budgetBytes, List<CellSource> sources) {
    private static final int DEGREE = 1_000_000;

    public static Scenario random(long seed) {
        Random random = new Random(seed);
        Tiling tiling = new Tiling(random.nextInt(4), pick(random, 6, 24, 96) * HOUR_MILLIS);
        Halo halo = new Halo(pick(random, 0, 0, 1, 50, 400, 1500) * 1_000_000L, pick(random, 0, 1, 1, 7) * HOUR_MILLIS);
        List<CellSource> sources = switch (random.nextInt(4)) {
            case 0 -> swaths(random);
            case 1 -> curvilinear(random);
            default -> rectilinear(random);
        };
        Dataset dataset = new Dataset("data", sources.getFirst().schema(), halo, Map.of());
        return new Scenario(dataset, tiling, pick(random, 5_000, 100_000, 50_000_000), sources);
    }

    public static Schema schema(Geometry geometry, Schema.Timing timing, int layers) {
        List<Variable> variables = IntStream.range(0, layers)
                .mapToObj(layer -> new Variable("v" + layer, "K", List.of()))
                .toList();
        return new Schema(geometry, timing, Calendar.STANDARD, variables);
    }

    /** Cells that cover the globe, with their centres half a step from the poles and the antimeridian. */
    public static RectilinearGrid globe(int rows, int columns) {
        return new RectilinearGrid(
                IntStream.range(0, rows)
                        .map(row -> (int) ((row + 0.5) * 180e6 / rows - 90e6))
                        .toArray(),
                IntStream.range(0, columns)
                        .map(column -> (int) ((column + 0.5) * 360e6 / columns - 180e6))
                        .toArray());
    }

    public Scenario withHalo(Halo halo) {
        return new Scenario(new Dataset("data", dataset.schema(), halo, Map.of()), tiling, budgetBytes, sources);
    }

    /** A smooth field near where four trixels meet, with up to so many rows, twice as many columns, and steps. */
    public static Scenario smooth(long seed, int size) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        int rows = random.nextInt(size / 2, size);
        int columns = random.nextInt(size, 2 * size);
        RectilinearGrid grid = new RectilinearGrid(
                IntStream.range(0, rows).map(row -> (row - 3) * DEGREE / 2).toArray(),
                IntStream.range(0, columns)
                        .map(column -> (column - 5) * DEGREE / 2)
                        .toArray());
        Schema schema = schema(grid, Schema.Timing.INSTANTS, 1);
        List<IngestUnit.Step> steps = LongStream.range(0, random.nextInt(1, size))
                .mapToObj(step -> IngestUnit.Step.at(step * HOUR_MILLIS))
                .toList();
        List<List<LayerValues>> values =
                RandomValues.smooth(
                                random,
                                steps.size(),
                                IntStream.range(0, rows * columns).toArray(),
                                columns)
                        .stream()
                        .map(List::of)
                        .toList();
        Dataset dataset = new Dataset("data", schema, new Halo(100_000_000, HOUR_MILLIS), Map.of());
        return new Scenario(
                dataset,
                new Tiling(2, 24 * HOUR_MILLIS),
                50_000_000,
                List.of(ArraySource.ofGrid(schema, steps, values)));
    }

    public List<Batch> cut() {
        return cut(BlockStyle.PLAIN);
    }

    public List<Batch> cut(BlockStyle style) {
        List<Batch> batches = new ArrayList<>();
        PieceCutter cutter = new PieceCutter(dataset, tiling, budgetBytes, CutterLimits.NONE, style, batches::add);
        sources.forEach(cutter::add);
        cutter.finish();
        return batches;
    }

    List<Cell> cells() {
        return sources.stream().flatMap(source -> Cell.of(source).stream()).toList();
    }

    /** Cuts, and reads back the cells of some patches. */
    Map<Tile, List<Cell>> storedCells(Predicate<Patch> wanted) {
        Map<Tile, List<Cell>> stored = new HashMap<>();
        for (Batch batch : cut()) {
            batch.pieces()
                    .forEach((tile, piece) -> stored.computeIfAbsent(tile, _ -> new ArrayList<>())
                            .addAll(Cell.of(piece, dataset, wanted)));
        }
        return stored;
    }

    /** Whether a tile is for the second copy of long steps. */
    boolean isSecondCopy(Tile tile) {
        return tile.isTimeless() && !dataset.schema().isTimeless();
    }

    boolean isLong(Cell cell) {
        return cell.unit() instanceof IngestUnit.Step step && step.isLong(tiling.bucketMillis());
    }

    Tile tileOf(int latitude, int longitude, long time) {
        Trixel trixel = Htm.trixelOf(latitude, longitude, tiling.level());
        return dataset.schema().isTimeless() ? Tile.timeless(trixel) : new Tile(trixel, tiling.bucketOf(time));
    }

    private static List<CellSource> rectilinear(Random random) {
        int rows = pick(random, 2, 3, 7, 37);
        int columns = pick(random, 2, 4, 24, 72);
        RectilinearGrid grid = switch (random.nextInt(3)) {
            case 0 -> globe(rows, columns);
            case 1 ->
                new RectilinearGrid(
                        IntStream.range(0, rows)
                                .map(row -> row * (180 * DEGREE / (rows - 1)) - 90 * DEGREE)
                                .toArray(),
                        IntStream.range(0, columns)
                                .map(column -> (column - columns / 2) * (360 * DEGREE / columns))
                                .toArray());
            default ->
                new RectilinearGrid(
                        axis(random, pick(random, -90, -2, 42, 82) * DEGREE, rows),
                        Arrays.stream(axis(random, pick(random, -3, 43, 177) * DEGREE, columns))
                                .map(Microdegrees::wrap)
                                .toArray());
        };
        Schema schema = schema(grid, Schema.Timing.values()[random.nextInt(3)], 1 + random.nextInt(2));
        return files(random, schema).stream()
                .<CellSource>map(
                        steps -> ArraySource.ofGrid(schema, steps, values(random, schema, steps, rows * columns)))
                .toList();
    }

    private static int[] axis(Random random, int first, int count) {
        return IntStream.iterate(first, last -> last + pick(random, 100_000, 200_000))
                .limit(count)
                .toArray();
    }

    private static List<CellSource> curvilinear(Random random) {
        int count = pick(random, 1, 70, 3000);
        CellPositions positions = positions(random, count, new long[0]);
        Schema schema =
                schema(new Geometry.CurvilinearGrid(count, 1, ""), Schema.Timing.values()[random.nextInt(3)], 1);
        return files(random, schema).stream()
                .<CellSource>map(
                        steps -> ArraySource.ofPoints(schema, steps, positions, values(random, schema, steps, count)))
                .toList();
    }

    private static List<CellSource> swaths(Random random) {
        Schema schema = schema(new Geometry.Swath(), Schema.Timing.INSTANTS, 2);
        List<CellSource> sources = new ArrayList<>();
        for (int file = 0; file < 2; file++) {
            int count = pick(random, 1, 70, 5000);
            long[] times = LongStream.generate(() -> time(random)).limit(count).toArray();
            List<IngestUnit> granule = List.of(new IngestUnit.Granule("orbit-é" + file));
            sources.add(ArraySource.ofPoints(
                    schema, granule, positions(random, count, times), values(random, schema, granule, count)));
        }
        return sources;
    }

    private static CellPositions positions(Random random, int count, long[] times) {
        int latitude = pick(random, -90, -45, 0, 20, 45, 90) * DEGREE;
        int longitude = pick(random, -180, 0, 45, 100) * DEGREE;
        int stride = pick(random, 0, 1, 10_000, DEGREE / 4, 5 * DEGREE);
        int[] latitudes = new int[count];
        int[] longitudes = new int[count];
        for (int cell = 0; cell < count; cell++) {
            latitudes[cell] = random.nextInt(50) == 0
                    ? CellPositions.DROPPED
                    : Math.clamp(latitude + random.nextLong(-20, 21) * stride, -90 * DEGREE, 90 * DEGREE);
            longitudes[cell] = Microdegrees.wrap(longitude + random.nextLong(-36, 37) * stride);
        }
        return new CellPositions(latitudes, longitudes, times);
    }

    /** The steps of each file, in no order. */
    private static List<List<IngestUnit>> files(Random random, Schema schema) {
        if (schema.isTimeless()) {
            return List.of(List.of(IngestUnit.Step.TIMELESS));
        }
        List<IngestUnit> steps = new ArrayList<>();
        for (long time :
                LongStream.generate(() -> time(random)).distinct().limit(5).toArray()) {
            TimeRange bounds = new TimeRange(
                    time - pick(random, 0, 1, 2) * DAY_MILLIS / 2, time + pick(random, 0, 6, 24, 744) * HOUR_MILLIS);
            steps.add(
                    schema.timing() == Schema.Timing.BOUNDED
                            ? new IngestUnit.Step(time, bounds)
                            : IngestUnit.Step.at(time));
        }
        return List.of(steps.subList(0, 2), steps.subList(2, 5));
    }

    private static long time(Random random) {
        return random.nextInt(-8, 9) * HOUR_MILLIS + pick(random, -1, 0, 0, 1);
    }

    private static List<List<LayerValues>> values(Random random, Schema schema, List<IngestUnit> units, int cells) {
        return units.stream()
                .map(_ -> Stream.generate(() -> RandomValues.of(random, cells))
                        .limit(schema.layerCount())
                        .toList())
                .toList();
    }

    static int pick(Random random, int... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
