package org.trixel.compute;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.trixel.mesh.Distance;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.GridAxes;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

/** Small archives and jobs that crowd one awkward place and one bucket edge, on a lattice coarse enough for ties. */
final class RandomJoins {
    static final long HOUR = Calendar.HOUR_MILLIS;
    static final Halo HALO = new Halo(600_000_000, 6 * HOUR);

    private static final long FIRST_TIME = 20 * HOUR;
    private static final int[][] CENTRES = {{90, 0}, {-90, 0}, {0, 180}, {0, 0}, {45, -90}, {0, 45}, {60, 180}, {20, 30}
    };

    private final Random random;
    private final int latitude;
    private final int longitude;
    private final int spacing;

    RandomJoins(Random random) {
        this.random = random;
        int[] centre = CENTRES[random.nextInt(CENTRES.length)];
        latitude = centre[0] * 1_000_000;
        longitude = centre[1] * 1_000_000;
        spacing = pick(1, 7, 50_000, 250_000, 250_000);
    }

    /** With the datasets {@code a}, which drives, and {@code b}. */
    record Case(String job, Map<String, Archive> archives) {}

    Case draw(String match) {
        boolean sharesGrid = match.equals("window") || match.equals("offset");
        Geometry driving = sharesGrid ? rectilinear() : geometry();
        Archive a = archive("a", driving, random.nextInt(8) == 0);
        boolean isTimeless = a.dataset().schema().isTimeless() || random.nextInt(8) == 0;
        Geometry other = sharesGrid ? driving : a.dataset().schema().isTimeless() ? rectilinear() : geometry();
        Archive b = archive("b", other, isTimeless);
        Archive partner = random.nextInt(4) == 0 ? a : b;
        String job = """
                from: a
                time: [1970-01-01T21:00:00, 1970-01-03]
                join: {p: {dataset: %s, match: %s, %s%s}}
                compute: {n: "count(%s)"}
                %s""".formatted(
                partner.dataset().name(),
                match,
                arguments(match, a, partner),
                match.equals("offset") ? "" : eligibility(partner.dataset().schema()),
                pick("p.u + p.v", "p.u + p.v", "p.v", "a.u"),
                random.nextInt(4) == 0 ? region() : "");
        return new Case(job, Map.of("a", a, "b", b));
    }

    /** Six granules on top of each other, often with many cells at each place. */
    Case drawCrowded(String match, int cellsEach) {
        Archive a = new Archive(dataset("a", new Geometry.Swath(), Schema.Timing.INSTANTS), granules(1, 20, 12));
        Archive b = new Archive(
                dataset("b", new Geometry.Swath(), Schema.Timing.INSTANTS), granules(6, cellsEach, pick(1, 2, 40)));
        String job = """
                from: a
                time: [1970-01-01, 1970-01-03]
                join: {p: {dataset: b, match: %s, %s, within: %s}}
                compute: {n: count(p.u)}""".formatted(match, arguments(match, a, b), pick("1h", "6h"));
        return new Case(job, Map.of("a", a, "b", b));
    }

    /** Sheared scan lines with holes, and driving cells that are all but equally far from two neighbours in them. */
    Case drawNearTies(int drivingCells) {
        int side = 14;
        int step = pick(300, 20_000, 220_000);
        int south = pick(-3, 40, 70, 80, 86, -86) * 1_000_000;
        int wide = (int) (step / Math.cos(Math.toRadians(south / 1e6)));
        int[] kept = IntStream.range(0, side * side)
                .filter(_ -> random.nextInt(12) > 0)
                .toArray();
        int[] latitudes = Arrays.stream(kept)
                .map(cell -> south + cell / side * step + cell % side * step / 20)
                .toArray();
        int[] longitudes = Arrays.stream(kept)
                .map(cell -> longitude + (cell % side - side / 2) * wide + cell / side * wide / 7)
                .toArray();
        int[][] ties = new int[2][drivingCells];
        for (int cell = 0; cell < drivingCells; cell++) {
            int from = random.nextInt(kept.length - side);
            int to = from + pick(1, side - 2, side - 1, side);
            int[] tie = halfway(latitudes[from], longitudes[from], latitudes[to], longitudes[to]);
            ties[0][cell] = tie[0] + random.nextInt(-1, 2);
            ties[1][cell] = tie[1] + random.nextInt(-1, 2);
        }
        Archive a = scan("a", ties[0], ties[1]);
        Archive b = scan("b", latitudes, longitudes);
        String job = """
                from: a
                time: [1970-01-01, 1970-01-03]
                join: {p: {dataset: b, match: nearest, %s, within: %s}}
                compute: {n: count(p.u)}""".formatted(kilometres(a, b), pick("1m", "1h", "1h"));
        return new Case(job, Map.of("a", a, "b", b));
    }

    private static int[] halfway(int latitude, int longitude, int toLatitude, int toLongitude) {
        double share = 0.5;
        int[] place = new int[2];
        for (double stride = 0.25; stride > 1e-8; stride /= 2) {
            place[0] = latitude + (int) (share * (toLatitude - latitude));
            place[1] = longitude + (int) (share * (toLongitude - longitude));
            boolean isShort = Distance.millimetres(place[0], place[1], latitude, longitude)
                    < Distance.millimetres(place[0], place[1], toLatitude, toLongitude);
            share += isShort ? stride : -stride;
        }
        return place;
    }

    private Archive scan(String name, int[] latitudes, int[] longitudes) {
        int count = latitudes.length;
        long[] times = random.longs(count, FIRST_TIME, FIRST_TIME + HOUR / 30).toArray();
        int[] wrapped = Arrays.stream(longitudes).map(Microdegrees::wrap).toArray();
        return new Archive(
                dataset(name, new Geometry.Swath(), Schema.Timing.INSTANTS),
                List.of(new Archive.Field(new IngestUnit.Granule("g"), 1, latitudes, wrapped, times, layers(count))));
    }

    private String region() {
        int south = Math.min(latitude, 89_000_000) + random.nextInt(3) * spacing;
        return String.format(
                Locale.ROOT,
                "region: {south: %.6f, north: 90, west: %.6f, east: -170}",
                south / 1e6,
                Microdegrees.wrap(longitude - random.nextInt(3) * spacing) / 1e6);
    }

    private String arguments(String match, Archive driver, Archive partner) {
        String reduce = "reduce: " + pick("count", "sum", "mean", "min", "max");
        return switch (match) {
            case "nearest" -> kilometres(driver, partner);
            case "radius" -> kilometres(driver, partner) + ", " + reduce;
            case "trixel" -> "level: %d, %s".formatted(random.nextInt(pick(4, 12, 21)), reduce);
            case "window" -> "rows: %d, columns: %d, %s".formatted(pick(0, 1, 2, 40), pick(0, 1, 3, 45, 500), reduce);
            default -> "rows: %d, columns: %d".formatted(pick(0, 1, -2, 33), pick(0, 1, -1, -64, 75));
        };
    }

    /** Exactly the distance between two cells, or a millimetre less. */
    private String kilometres(Archive driver, Archive partner) {
        Archive.Field from = driver.fields().getFirst();
        Archive.Field to = partner.fields().getFirst();
        int cell = random.nextInt(from.latitudes().length);
        long[] distances = IntStream.range(0, to.latitudes().length)
                .mapToLong(other -> Distance.millimetres(
                        from.latitudes()[cell], from.longitudes()[cell], to.latitudes()[other], to.longitudes()[other]))
                .sorted()
                .toArray();
        long millimetres = distances[random.nextInt(Math.min(distances.length, pick(5, 5000)))] - random.nextInt(2);
        return String.format(Locale.ROOT, "km: %.6f", Math.clamp(millimetres, 0, HALO.millimetres()) / 1e6);
    }

    private String eligibility(Schema partner) {
        if (partner.isTimeless()) {
            return "";
        }
        if (partner.timing() == Schema.Timing.BOUNDED && random.nextBoolean()) {
            return ", within: bounds";
        }
        return ", within: " + pick("0s", "30m", "1h", "6h") + pick("", "", ", direction: backward");
    }

    private Geometry geometry() {
        return switch (random.nextInt(4)) {
            case 0 -> rectilinear();
            case 1 -> new Geometry.CurvilinearGrid(random.nextInt(1, 12), random.nextInt(2, 20), "any");
            default -> new Geometry.Swath();
        };
    }

    /** Some span several patches, and some go round the globe. */
    private RectilinearGrid rectilinear() {
        boolean isTall = random.nextInt(4) == 0;
        int rows = isTall ? 36 : random.nextInt(2, 6);
        int columns = isTall ? random.nextInt(2, 6) : pick(2, 5, 12, 72);
        int south = Math.clamp(latitude - rows / 2 * spacing, -90_000_000, 90_000_000 - (rows - 1) * spacing);
        int step = random.nextInt(3) == 0 ? 360_000_000 / columns : spacing;
        int west = longitude - columns / 2 * step + random.nextInt(2) * step / 2;
        return GridAxes.order(
                        IntStream.range(0, rows)
                                .map(row -> south + row * spacing)
                                .toArray(),
                        IntStream.range(0, columns)
                                .map(column -> west + column * step)
                                .toArray())
                .grid();
    }

    private Archive archive(String name, Geometry geometry, boolean prefersTimeless) {
        boolean isSwath = geometry instanceof Geometry.Swath;
        Schema.Timing timing = isSwath
                ? Schema.Timing.INSTANTS
                : prefersTimeless ? Schema.Timing.TIMELESS : pick(Schema.Timing.INSTANTS, Schema.Timing.BOUNDED);
        return new Archive(
                dataset(name, geometry, timing),
                isSwath
                        ? granules(random.nextInt(1, 6), random.nextInt(1, 200), pick(1, 4, 12))
                        : steps(geometry, timing));
    }

    private static Dataset dataset(String name, Geometry geometry, Schema.Timing timing) {
        List<Variable> variables = List.of(new Variable("u", "", List.of()), new Variable("v", "", List.of()));
        Schema schema = new Schema(geometry, timing, Calendar.STANDARD, variables);
        return new Dataset(name, schema, HALO, Map.of());
    }

    private List<Archive.Field> granules(int granules, int count, int spread) {
        List<Archive.Field> fields = new ArrayList<>();
        long first = FIRST_TIME + HOUR + pick(0, 0, 10, 15) * HOUR / 60;
        int halfHours = pick(1, 3, 18);
        for (int granule = granules; granule > 0; granule--) {
            int[][] places = places(count, spread);
            long[] times = random.longs(count, 0, halfHours)
                    .map(half -> first + half * HOUR / 2)
                    .toArray();
            fields.add(new Archive.Field(
                    new IngestUnit.Granule("g" + granule), 1, places[0], places[1], times, layers(count)));
        }
        return fields;
    }

    private List<Archive.Field> steps(Geometry geometry, Schema.Timing timing) {
        int columns = geometry instanceof RectilinearGrid grid
                ? grid.columns()
                : ((Geometry.CurvilinearGrid) geometry).columns();
        int[][] places = geometry instanceof RectilinearGrid grid
                ? places(grid)
                : places(columns * ((Geometry.CurvilinearGrid) geometry).rows(), pick(2, 12));
        List<IngestUnit.Step> steps = timing == Schema.Timing.TIMELESS
                ? List.of(IngestUnit.Step.TIMELESS)
                : random.longs(random.nextInt(2, 12), 0, 18)
                        .distinct()
                        .mapToObj(half -> step(half, timing))
                        .toList();
        return steps.stream()
                .map(step ->
                        new Archive.Field(step, columns, places[0], places[1], new long[0], layers(places[0].length)))
                .toList();
    }

    /** Bounds overlap, nest and leave gaps. */
    private IngestUnit.Step step(long halfHours, Schema.Timing timing) {
        long time = FIRST_TIME + halfHours * HOUR / 2;
        return timing == Schema.Timing.BOUNDED
                ? new IngestUnit.Step(time, new TimeRange(time - pick(0, 1, 9) * HOUR, time + pick(1, 1, 9) * HOUR))
                : IngestUnit.Step.at(time);
    }

    private static int[][] places(RectilinearGrid grid) {
        int count = grid.rows() * grid.columns();
        return new int[][] {
            IntStream.range(0, count)
                    .map(cell -> grid.latitude(cell / grid.columns()))
                    .toArray(),
            IntStream.range(0, count)
                    .map(cell -> grid.longitude(cell % grid.columns()))
                    .toArray()
        };
    }

    private int[][] places(int count, int spread) {
        int step = Math.abs(latitude) == 90_000_000 ? 30_000_000 : spacing;
        return new int[][] {
            random.ints(count, -spread, spread)
                    .map(north -> Math.clamp(latitude + north * spacing, -90_000_000, 90_000_000))
                    .toArray(),
            random.ints(count, -spread, spread)
                    .map(east -> Microdegrees.wrap(longitude + east * step))
                    .toArray()
        };
    }

    /** Spread over so many binades that only an exact sum comes out right. */
    private List<LayerValues> layers(int count) {
        Supplier<LayerValues> layer = () -> new LayerValues.Doubles(
                random.doubles(count)
                        .map(draw -> draw < 0.2 ? Double.NaN : Math.scalb(draw - 0.6, random.nextInt(-60, 60)))
                        .toArray(),
                Packing.NONE);
        return List.of(layer.get(), layer.get());
    }

    @SafeVarargs
    private <T> T pick(T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
