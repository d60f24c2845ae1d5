package org.trixel.compute;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

/** Draws small datasets of every geometry, with variables {@code a} and {@code b}, leaning to awkward values. */
final class RandomArchives {
    static final long START = Instant.parse("2020-02-28T00:00:00Z").toEpochMilli();
    private static final long HOUR = Calendar.HOUR_MILLIS;
    private static final int DEGREE = 1_000_000;

    private final Random random;
    private final int leastSteps;
    private final Queue<DoubleSupplier> chosenKinds = new ArrayDeque<>();

    RandomArchives(Random random) {
        this(random, 1);
    }

    /** Its grids have at least so many steps, and up to ten more. */
    RandomArchives(Random random, int leastSteps) {
        this.random = random;
        this.leastSteps = leastSteps;
    }

    /** As {@link #grid}, where {@code b} is a mask of a few classes, which is stored as planes. */
    Archive gridWithClasses(String name) {
        Archive grid = grid(name, Schema.Timing.INSTANTS);
        return new Archive(
                grid.dataset(),
                grid.fields().stream()
                        .map(field -> new Archive.Field(
                                field.unit(),
                                field.columns(),
                                field.latitudes(),
                                field.longitudes(),
                                field.times(),
                                List.of(
                                        field.layers().getFirst(),
                                        layer(() -> random.nextInt(4), field.latitudes().length))))
                        .toList());
    }

    Archive grid(String name, Schema.Timing timing) {
        RectilinearGrid grid = random.nextInt(3) == 0 ? global() : regional();
        int cells = grid.rows() * grid.columns();
        int[] latitudes = IntStream.range(0, cells)
                .map(cell -> grid.latitude(cell / grid.columns()))
                .toArray();
        int[] longitudes = IntStream.range(0, cells)
                .map(cell -> grid.longitude(cell % grid.columns()))
                .toArray();
        return stepped(name, grid, timing, grid.columns(), latitudes, longitudes);
    }

    /** A grid whose {@code a} is as a rule a few classes, and whose {@code b} is small values with rare outliers. */
    Archive everyday(String name, Schema.Timing timing) {
        int least = random.nextInt(-1, 1);
        double scale = random.nextInt(3) == 0 ? 0x1p-200 : 1;
        chosenKinds.add(() -> random.nextInt(100_000) == 0 ? 0.5 : random.nextInt(least, 4));
        chosenKinds.add(() -> random.nextInt(20_000) == 0
                ? 50 * random.nextInt(-2, 3)
                : random.nextInt(3) * (random.nextBoolean() ? scale : 1) * random.nextFloat());
        return grid(name, timing);
    }

    /** A grid whose values come from two suppliers, cell after cell. */
    Archive gridOf(String name, DoubleSupplier a, DoubleSupplier b) {
        chosenKinds.addAll(List.of(a, b));
        return grid(name, Schema.Timing.INSTANTS);
    }

    /** Floats in runs, with long dry stretches between them. */
    DoubleSupplier showers() {
        int gap = List.of(10, 200, 3000).get(random.nextInt(3));
        boolean[] isWet = {false};
        return () -> {
            isWet[0] ^= random.nextInt(isWet[0] ? 4 : gap) == 0;
            return isWet[0] ? (float) random.nextGaussian() : 0;
        };
    }

    Archive curvilinear(String name) {
        Geometry geometry = new Geometry.CurvilinearGrid(50, 60, "0".repeat(64));
        return stepped(name, geometry, Schema.Timing.INSTANTS, 60, latitudes(3000), longitudes(3000));
    }

    Archive swath(String name) {
        List<DoubleSupplier> kinds = List.of(values(), values());
        List<Archive.Field> granules = new ArrayList<>();
        for (int granule = 0; granule < 4; granule++) {
            long first = START + random.nextInt(48) * HOUR;
            long[] times = LongStream.range(0, 3000)
                    .map(cell -> first + cell / 30 * HOUR / 4)
                    .toArray();
            granules.add(new Archive.Field(
                    new IngestUnit.Granule("g" + granule),
                    30,
                    latitudes(3000),
                    longitudes(3000),
                    times,
                    layers(kinds, 3000)));
        }
        return new Archive(dataset(name, new Geometry.Swath(), Schema.Timing.INSTANTS), granules);
    }

    /** Curved scan lines over the regional grids and the antimeridian, or up to a pole; some cells lie on edges. */
    Archive scanLines(String name, int pixels, int lines) {
        DoubleSupplier counts = () -> random.nextInt(-3, 4) * random.nextInt(1 << 20) / 64f;
        List<DoubleSupplier> kinds = List.of(random.nextBoolean() ? counts : values(), values());
        List<Archive.Field> granules = new ArrayList<>();
        for (int granule = 0; granule < 3; granule++) {
            int south = (granule == 2 ? 78 : 17) * DEGREE + random.nextInt(DEGREE);
            int west = 167 * DEGREE + random.nextInt(DEGREE);
            int grain = List.of(1, 1, 50_000).get(random.nextInt(3));
            long first = START + 20 * HOUR + granule * 3L * HOUR + random.nextInt(30) * HOUR / 60;
            long duration = List.of(HOUR / 60, HOUR / 2, 3 * HOUR).get(random.nextInt(3));
            int count = pixels * lines;
            int[] latitudes = new int[count];
            int[] longitudes = new int[count];
            long[] times = new long[count];
            for (int cell = 0; cell < count; cell++) {
                int line = cell / pixels;
                double along = (double) line / lines;
                double across = (double) (cell % pixels) / pixels;
                int latitude = south + (int) (DEGREE * (12 * along + across * across));
                latitudes[cell] = Math.min(latitude / grain * grain, 90 * DEGREE);
                longitudes[cell] = wrap((west + (long) (DEGREE * (16 * across + 2 * along))) / grain * grain);
                times[cell] = first + (long) (along * duration);
            }
            granules.add(new Archive.Field(
                    new IngestUnit.Granule("g" + granule), pixels, latitudes, longitudes, times, layers(kinds, count)));
        }
        Schema schema =
                dataset(name, new Geometry.Swath(), Schema.Timing.INSTANTS).schema();
        return new Archive(new Dataset(name, schema, new Halo(200_000_000, 3 * HOUR), Map.of()), granules);
    }

    private int[] latitudes(int count) {
        return random.ints(count, -40, 361)
                .map(quarters -> quarters * DEGREE / 4)
                .toArray();
    }

    private int[] longitudes(int count) {
        return random.ints(count, 600, 840)
                .map(quarters -> wrap((long) quarters * DEGREE / 4))
                .toArray();
    }

    private RectilinearGrid global() {
        int step = List.of(2_500_000, 3_000_000, 5_000_000, 10_000_000).get(random.nextInt(4));
        int shift = random.nextBoolean() ? 0 : step / 2;
        return new RectilinearGrid(
                IntStream.iterate(-90 * DEGREE + shift, at -> at <= 90 * DEGREE, at -> at + step)
                        .toArray(),
                IntStream.iterate(-180 * DEGREE + shift, at -> at < 180 * DEGREE, at -> at + step)
                        .toArray());
    }

    /** Near the antimeridian, so that regional grids overlap each other in part; evenly spaced or not. */
    private RectilinearGrid regional() {
        int step = List.of(100_000, 250_000, 400_000).get(random.nextInt(3));
        int jitter = random.nextBoolean() ? 1 : step / 2;
        int south = random.nextInt(18, 24) * DEGREE;
        int west = random.nextInt(168, 178) * DEGREE;
        return new RectilinearGrid(
                IntStream.range(0, random.nextInt(2, 80))
                        .map(row -> south + row * step + random.nextInt(jitter))
                        .toArray(),
                IntStream.range(0, random.nextInt(2, 150))
                        .map(column -> wrap(west + column * step + random.nextInt(jitter)))
                        .toArray());
    }

    private static int wrap(long longitude) {
        return Math.floorMod(longitude + 180 * DEGREE, 360 * DEGREE) - 180 * DEGREE;
    }

    private Archive stepped(
            String name, Geometry geometry, Schema.Timing timing, int columns, int[] latitudes, int[] longitudes) {
        List<DoubleSupplier> kinds = List.of(values(), values());
        List<Archive.Field> fields = new ArrayList<>();
        for (IngestUnit.Step step : steps(timing)) {
            long[] times = new long[latitudes.length];
            Arrays.fill(times, step.time());
            fields.add(new Archive.Field(step, columns, latitudes, longitudes, times, layers(kinds, latitudes.length)));
        }
        return new Archive(dataset(name, geometry, timing), fields);
    }

    private List<IngestUnit.Step> steps(Schema.Timing timing) {
        if (timing == Schema.Timing.TIMELESS) {
            return List.of(IngestUnit.Step.TIMELESS);
        }
        List<IngestUnit.Step> steps = new ArrayList<>();
        long time = START + random.nextInt(14, 22) * HOUR;
        for (int step = random.nextInt(leastSteps, leastSteps + 11); step > 0; step--) {
            TimeRange bounds = new TimeRange(time - random.nextInt(8) * HOUR, time + random.nextInt(1, 8) * HOUR);
            steps.add(timing == Schema.Timing.BOUNDED ? new IngestUnit.Step(time, bounds) : IngestUnit.Step.at(time));
            time += random.nextInt(1, 5) * HOUR;
        }
        return steps;
    }

    static Dataset dataset(String name, Geometry geometry, Schema.Timing timing) {
        List<Variable> variables = List.of(new Variable("a", "", List.of()), new Variable("b", "", List.of()));
        return new Dataset(
                name, new Schema(geometry, timing, Calendar.STANDARD, variables), new Halo(0, 3 * HOUR), Map.of());
    }

    private DoubleSupplier values() {
        if (!chosenKinds.isEmpty()) {
            return chosenKinds.remove();
        }
        return switch (random.nextInt(8)) {
            case 0, 1 -> () -> random.nextInt(8) > 0 ? 0 : (float) Math.exp(3 * random.nextGaussian());
            case 2 -> () -> random.nextInt(-1, 3);
            case 3 -> () -> (float) (280 + 10 * random.nextGaussian());
            case 4 -> () -> Math.scalb(random.nextGaussian(), random.nextInt(-70, 70));
            case 5 ->
                () -> random.nextInt(4) == 0
                        ? -0.0
                        : (float) Math.scalb(random.nextGaussian(), random.nextInt(-60, 60));
            case 6 -> () -> (float) (Math.max(0, random.nextInt(-300, 300)) / 100.0);
            default ->
                () -> random.nextInt(50) > 0
                        ? random.nextGaussian()
                        : Math.scalb(random.nextDouble(-1, 1), random.nextInt(-1074, 1024));
        };
    }

    private List<LayerValues> layers(List<DoubleSupplier> kinds, int cells) {
        return kinds.stream().map(kind -> layer(kind, cells)).toList();
    }

    private LayerValues layer(DoubleSupplier kind, int cells) {
        double missing = List.of(0.0, 0.0, 0.02, 0.02, 0.5, 1.0).get(random.nextInt(6));
        Packing packing = random.nextInt(8) == 0 ? new Packing(0.1, -0.1) : Packing.NONE;
        double[] doubles = new double[cells];
        float[] floats = new float[cells];
        boolean fitsFloats = true;
        for (int cell = 0; cell < cells; cell++) {
            doubles[cell] = random.nextDouble() < missing ? Double.NaN : kind.getAsDouble();
            floats[cell] = (float) doubles[cell];
            fitsFloats &= Double.compare(floats[cell], doubles[cell]) == 0;
        }
        return fitsFloats ? new LayerValues.Floats(floats, packing) : new LayerValues.Doubles(doubles, packing);
    }
}
