package org.trixel.job;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.time.Calendar;

/** Datasets of every kind, for jobs to be bound to. */
public final class Fixtures {
    private static final RectilinearGrid GRID = new RectilinearGrid(
            IntStream.range(0, 180).map(row -> row * 1_000_000 - 89_500_000).toArray(),
            IntStream.range(0, 360)
                    .map(column -> column * 1_000_000 - 179_500_000)
                    .toArray());
    private static final RectilinearGrid SMALL_GRID =
            new RectilinearGrid(new int[] {0, 1_000_000}, new int[] {0, 1_000_000});
    private static final Variable TEMPERATURE = new Variable(
            "t",
            "K",
            List.of(
                    new Variable.Dimension("plev", List.of(100000.0, 85000.0, 50000.0)),
                    new Variable.Dimension("sigma", List.of((double) 0.1f, 0.5))));
    private static final Variable ODD_LEVELS = new Variable(
            "v", "", List.of(new Variable.Dimension("z", List.of(Double.NaN, 5.0, 5.0, (double) 0.1f, 0.1))));
    private static final List<Dataset> DATASETS = List.of(
            dataset("odd", SMALL_GRID, Schema.Timing.INSTANTS, Calendar.STANDARD, ODD_LEVELS),
            dataset("rain", GRID, Schema.Timing.INSTANTS, Calendar.STANDARD, plain("rate", "mm/h"), plain("2m-t", "K")),
            dataset("cloud", SMALL_GRID, Schema.Timing.INSTANTS, Calendar.STANDARD, plain("mask", "")),
            dataset("daily", GRID, Schema.Timing.BOUNDED, Calendar.STANDARD, plain("ps", "Pa"), TEMPERATURE),
            dataset("land", GRID, Schema.Timing.TIMELESS, Calendar.STANDARD, plain("height", "m")),
            dataset("model", GRID, Schema.Timing.INSTANTS, Calendar.DAY_360, plain("tas", "K")),
            dataset("orbit", new Geometry.Swath(), Schema.Timing.INSTANTS, Calendar.STANDARD, plain("tb", "K")));

    private Fixtures() {}

    public static Job bind(String text) {
        return bind(text, "");
    }

    public static Job bind(String text, String geoJson) {
        return Job.bind(
                JobSpec.parse(text),
                geoJson,
                name -> DATASETS.stream()
                        .filter(dataset -> dataset.name().equals(name))
                        .findFirst());
    }

    /** A job on the rain of 2015, with the given top-level lines added or put in place of its own. */
    public static Job rainJob(String... lines) {
        Map<String, String> byKey = new LinkedHashMap<>();
        Stream.concat(
                        Stream.of("from: rain", "time: [2015-01-01, 2016-01-01]", "compute: {n: count(rain.rate)}"),
                        Stream.of(lines))
                .forEach(line -> byKey.put(line.substring(0, line.indexOf(':')), line));
        return bind(String.join("\n", byKey.values()));
    }

    private static Variable plain(String name, String units) {
        return new Variable(name, units, List.of());
    }

    private static Dataset dataset(
            String name, Geometry geometry, Schema.Timing timing, Calendar calendar, Variable... variables) {
        return new Dataset(name, new Schema(geometry, timing, calendar, List.of(variables)), Halo.DEFAULT, Map.of());
    }
}
