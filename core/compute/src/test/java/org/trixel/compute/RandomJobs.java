package org.trixel.compute;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trixel.job.Job;
import org.trixel.job.JobSpec;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;

/**
 * Draws jobs whose driver is {@code d}, and whose partners are {@code p}, {@code q} and {@code d} itself, and {@code s}
 * if there is one.
 */
final class RandomJobs {
    private static final String REGIONS = """
            {"type": "FeatureCollection", "features": [%s, %s, %s]}""".formatted(
                    region("[[150, -10], [180, -10], [180, 90], [150, -10]]"),
                    region("[[172, 19], [179, 19], [179, 27], [172, 27], [172, 19]]"),
                    region("[[-180, 0], [-150, 20], [-180, 80], [-180, 0]]"));

    private final Random random;
    private final Map<String, Archive> archives;
    private final List<String> aliases = new ArrayList<>();

    /** The time fields and loop variables of the job in hand. Only an analysis has any. */
    private final List<String> uniforms = new ArrayList<>();

    RandomJobs(Random random, Map<String, Archive> archives) {
        this.random = random;
        this.archives = archives;
    }

    static Job bind(String text, Map<String, Archive> archives) {
        return Job.bind(
                JobSpec.parse(text),
                REGIONS,
                name -> Optional.ofNullable(archives.get(name)).map(Archive::dataset));
    }

    private static String region(String ring) {
        return """
                {"type": "Feature", "properties": {}, "geometry": {"type": "Polygon", "coordinates": [%s]}}""".formatted(ring);
    }

    String next() {
        uniforms.clear();
        return job();
    }

    /** A job with loops, time fields, groups by grid and by value, and aggregates of pairs. */
    String nextAnalysis() {
        uniforms.clear();
        uniforms.addAll(isTimeless() ? List.of("k") : List.of("k", "hour", "day_of_365", "time"));
        return "for_each: {k: %s}\n".formatted(pick("[1]", "[2, 0.5]", "-1..1")) + job();
    }

    /** A job of sums and extremes by cell or by row, perhaps regridded, and perhaps with running values. */
    String nextSeries() {
        uniforms.clear();
        uniforms.addAll(List.of("k", "hour"));
        StringBuilder text = source().append("for_each: {k: %s}\n".formatted(pick("[1]", "[2, 0.5]")));
        boolean runs = random.nextBoolean();
        if (runs) {
            text.append("running: {r: {start: '%s', next: 'if(%s, r + 1, u)'}, u: {start: 0, next: 'r - %s'}}\n"
                            .formatted(
                                    number(1),
                                    pick("missing(d.a) or d.a > 0", condition(1)),
                                    pick("k", "lat", number(1))))
                    .append(pick("", "restart: day\n", "restart: 7h\n"));
        }
        String coarse = "grid: {lat: {start: -90, step: 6, count: 31}, lon: {start: 1, step: 5, count: 72}}";
        String grid = text.indexOf("region") >= 0 ? coarse : pick(coarse, "grid: d", "grid: d", "grid: p");
        String space = runs && random.nextInt(4) == 0
                ? pick("", "degrees: 7")
                : grid
                        + pick(
                                "",
                                "",
                                ", keep: lat",
                                ", keep: lon",
                                ", regrid: nearest",
                                ", regrid: bilinear",
                                ", regrid: conservative");
        return text.append(random.nextInt(3) == 0 ? "where: '" + condition(1) + "'\n" : "")
                .append(groupOf(
                        space,
                        pick("", "time: day", "time: 17h"),
                        pick("", "by: {k: each}", "by: {h: {of: hour, bins: [0, 9, 20]}}")))
                .append("compute: {m: 'mean(%s, %s)', s: 'sum(%s)', x: '%s(%s)'}\n"
                        .formatted(
                                number(0),
                                space.contains("regrid") ? "weight" : number(1),
                                runs ? "r" : "d.a",
                                pick("count", "min", "max", "sum"),
                                number(2)))
                .toString();
    }

    private boolean drawsAnalysis(int oneIn) {
        return !uniforms.isEmpty() && random.nextInt(oneIn) == 0;
    }

    private StringBuilder source() {
        aliases.clear();
        aliases.add("d");
        StringBuilder text = new StringBuilder("from: d\n").append(joins());
        text.append(pick("time: [2020-02-28, 2020-03-03]\n", "time: ['2020-02-28T21:00:00', '2020-02-29T07:30:00']\n"));
        text.append(pick(
                "",
                "",
                "region: {south: 20.1, north: 90, west: 171.3, east: -171}\n",
                "region: {south: -30, north: 25, west: 10, east: 179}\n"));
        return text;
    }

    private String job() {
        StringBuilder text = source();
        text.append(random.nextInt(5) == 0 ? "" : "where: '" + condition(2) + "'\n")
                .append(group(text.indexOf("region") >= 0))
                .append("compute:\n");
        for (int entry = random.nextInt(1, 5); entry > 0; entry--) {
            String arithmetic = random.nextInt(5) == 0 ? pick(" - ", " / ", " * -") + aggregate() : "";
            text.append("  e")
                    .append(entry)
                    .append(": '")
                    .append(aggregate())
                    .append(arithmetic)
                    .append("'\n");
        }
        return text.toString();
    }

    private String joins() {
        StringBuilder text = new StringBuilder();
        for (String name : List.of("p", "q", "d")) {
            Schema schema = requireNonNull(archives.get(name)).dataset().schema();
            boolean mayJoin = schema.geometry() instanceof RectilinearGrid && (schema.isTimeless() || !isTimeless());
            if (mayJoin && random.nextInt(4) < (name.equals("d") ? 1 : 3)) {
                aliases.add(name + "j");
                text.append(
                        "  %sj: {dataset: %s, match: cell%s}\n".formatted(name, name, eligibility(schema.timing())));
            }
        }
        if (archives.containsKey("s") && random.nextBoolean()) {
            aliases.add("sj");
            text.append("  sj: {dataset: %s, match: nearest, km: %s%s}\n"
                    .formatted(pick("s", "s", "s", "d"), pick("15", "40", "200"), eligibility(Schema.Timing.INSTANTS)));
        }
        return text.isEmpty() ? "" : "join:\n" + text;
    }

    private String eligibility(Schema.Timing timing) {
        if (timing == Schema.Timing.BOUNDED && random.nextBoolean()) {
            return ", within: bounds";
        }
        return timing == Schema.Timing.TIMELESS
                ? ""
                : pick("", ", within: 1h", ", within: 3h", ", within: 2h, direction: backward");
    }

    private boolean isTimeless() {
        return requireNonNull(archives.get("d")).dataset().schema().isTimeless();
    }

    private String group(boolean hasRegion) {
        String space = pick(
                "",
                "degrees: 2.5",
                "degrees: 7",
                "degrees: 30",
                "trixel: 1",
                "trixel: 5",
                "trixel: 20",
                "regions: r.geojson");
        String time = isTimeless() ? "" : pick("", "", "time: day", "time: day", "time: month", "time: month_of_year");
        if (!isTimeless() && !space.equals("degrees: 2.5") && random.nextInt(4) == 0) {
            time = pick("time: hour", "time: hour_of_day");
        }
        if (drawsAnalysis(2)) {
            // A region may hold no cell of a regional grid.
            String global = "grid: {lat: {start: -90, step: 6, count: 31}, lon: {start: 1, step: 5, count: 72}}";
            space = pick(hasRegion ? global : pick("grid: p", "grid: q"), "degrees: 7")
                    + pick("", ", keep: lat", ", keep: lon");
            time = isTimeless() ? "" : pick("", "time: season", "time: 17h");
        }
        String by = drawsAnalysis(2)
                ? pick("by: {k: each}", "by: {c: {of: '%s', bins: [-1, 0, 1, 280]}, k: each}".formatted(number(0)))
                : "";
        return groupOf(space, time, by);
    }

    private static String groupOf(String space, String time, String by) {
        String keys = Stream.of(space, time, by).filter(key -> !key.isEmpty()).collect(Collectors.joining(", "));
        return keys.isEmpty() ? "" : "group: {" + keys + "}\n";
    }

    private String aggregate() {
        String x = number(random.nextInt(3));
        if (drawsAnalysis(3)) {
            return "%s(%s, %s)"
                    .formatted(pick("cov", "slope", "corr", "at_max", "at_min"), x, number(random.nextInt(2)));
        }
        if (drawsAnalysis(10)) {
            return "quantile(%s, %s, \"%s\")".formatted(x, pick("0", "0.3", "0.99"), pick("linear", "weibull"));
        }
        return switch (random.nextInt(10)) {
            case 0 -> "mean(%s, %s)".formatted(x, pick("cos(radians(lat))", "lon", number(1)));
            case 1, 2 -> "quantile(%s, %s)".formatted(x, pick("0", "0.1", "0.5", "0.95", "1"));
            default -> pick("count", "min", "max", "sum", "mean", "var", "std") + "(" + x + ")";
        };
    }

    private String condition(int depth) {
        return switch (depth == 0 ? random.nextInt(4, 9) : random.nextInt(9)) {
            case 0, 1, 2 -> "(%s %s %s)".formatted(condition(depth - 1), pick("and", "or"), condition(depth - 1));
            case 3 -> "(not " + condition(depth - 1) + ")";
            case 4 -> pick(variable(), "missing(" + variable() + ")", "(lat > 22.3)", "(lon < 175)");
            case 5 -> "(%s %s %s)".formatted(number(depth), comparison(), number(0));
            default -> "(%s %s %s)".formatted(variable(), comparison(), pick("0", "0", "1", "0.5", "280"));
        };
    }

    private String comparison() {
        return pick("==", "!=", "<", "<=", ">", ">=");
    }

    private String number(int depth) {
        if (drawsAnalysis(5)) {
            return depth == 0
                    ? pick(uniforms.toArray(String[]::new))
                    : "%s(%s, %s)".formatted(pick("mod", "atan2"), number(depth - 1), number(depth - 1));
        }
        if (depth == 0) {
            // A bare longitude could not be compared with 1e300.
            return random.nextInt(4) > 0 ? variable() : pick("lat", "least(lon, 180)", "0", "2", "0.1", "1e300");
        }
        String x = number(depth - 1);
        return switch (random.nextInt(9)) {
            case 0, 1, 2, 3 -> "(%s %s %s)".formatted(x, pick("+", "-", "*", "/"), number(depth - 1));
            case 4 -> pick("abs", "sqrt", "floor", "exp", "log", "sin", "-") + "(" + x + ")";
            case 5 -> "%s(%s, %s)".formatted(pick("least", "greatest", "pow"), x, number(depth - 1));
            case 6 -> "if(%s, %s, %s)".formatted(condition(depth - 1), x, number(depth - 1));
            case 7 -> "bits(%s, %d, %d)".formatted(x, random.nextInt(2), random.nextInt(1, 63));
            default -> condition(depth - 1);
        };
    }

    private String variable() {
        return (random.nextInt(3) == 0 ? "d" : aliases.get(random.nextInt(aliases.size()))) + pick(".a", ".a", ".b");
    }

    private String pick(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
