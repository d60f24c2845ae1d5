package org.trixel.model.dataset;

import com.google.common.base.Splitter;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which forecast run each step of a file is of, as a run-length code in the text of a {@link FileDescription}. A year of
 * daily runs is {@code 365 from 2020-01-01T00:00:00Z every 24h at 3h to 21h}. Python's client writes the same.
 */
public final class ForecastRuns {
    private static final String SEPARATOR = "; ";
    private static final double HOUR = 3.6e6;
    private static final String HOURS = "(-?\\d{1,9}(?:\\.\\d+)?)h";
    private static final Pattern CYCLE =
            Pattern.compile("(\\d{1,6}) from (\\d{4}-\\S+) every %s at %1$s to %1$s".formatted(HOURS));

    /** Bounds the time of a comparison. A file of more runs agrees only with one of the same. */
    private static final int MAX_RUNS = 200_000;

    /** A step's time, and the start of its run. */
    public record Step(long time, long start) {}

    /** Runs that start at even intervals, each with the steps from the first lead time to the last. */
    private record Cycle(int count, long start, long every, long firstLead, long lastLead) {
        boolean goesOnTo(Cycle run) {
            return firstLead == run.firstLead
                    && lastLead == run.lastLead
                    && run.start > start
                    && (count == 1 || run.start == start + count * every);
        }

        String text() {
            return "%s from %s every %sh at %sh to %sh"
                    .formatted(count, Instant.ofEpochMilli(start), hours(every), hours(firstLead), hours(lastLead));
        }
    }

    private ForecastRuns() {}

    /** Empty if the steps have one start or one lead time, since that says as much. */
    public static String describe(Stream<Step> steps) {
        List<Cycle> runs = runsOf(steps);
        if (runs.stream().map(Cycle::start).distinct().count() <= 1
                || runs.stream()
                        .allMatch(run -> run.firstLead == runs.getFirst().firstLead && run.firstLead == run.lastLead)) {
            return "";
        }
        var cycles = new ArrayList<Cycle>();
        for (Cycle run : runs) {
            if (!cycles.isEmpty() && cycles.getLast().goesOnTo(run)) {
                Cycle last = cycles.removeLast();
                long every = (run.start - last.start) / last.count;
                cycles.add(new Cycle(last.count + 1, last.start, every, run.firstLead, run.lastLead));
            } else {
                cycles.add(run);
            }
        }
        return cycles.stream().map(Cycle::text).collect(Collectors.joining(SEPARATOR));
    }

    private static List<Cycle> runsOf(Stream<Step> steps) {
        var runs = new ArrayList<Cycle>();
        steps.sorted(Comparator.comparingLong(Step::time).thenComparingLong(Step::start))
                .forEachOrdered(step -> {
                    long lead = step.time - step.start;
                    boolean goesOn = !runs.isEmpty() && runs.getLast().start == step.start;
                    runs.add(new Cycle(1, step.start, 0, goesOn ? runs.removeLast().firstLead : lead, lead));
                });
        return runs;
    }

    /** Whether two files share some time, and have the same run wherever they do. False if a text was abbreviated. */
    static boolean agree(String one, String other) {
        List<Cycle> others = parse(other);
        boolean meet = false;
        for (Cycle own : parse(one)) {
            for (int run = 0; run < own.count; run++) {
                long start = own.start + run * own.every;
                for (Cycle their : others) {
                    long every = Math.max(1, their.every);
                    long ahead = start - their.start;
                    long first = Math.max(0, Math.ceilDiv(ahead + own.firstLead - their.lastLead, every));
                    long last = Math.min(their.count - 1, Math.floorDiv(ahead + own.lastLead - their.firstLead, every));
                    if (first < last || (first == last && first * every != ahead)) {
                        return false;
                    }
                    meet |= first == last;
                }
            }
        }
        return meet;
    }

    /** Empty unless all of it is understood. */
    private static List<Cycle> parse(String text) {
        var cycles = new ArrayList<Cycle>();
        for (String item : Splitter.on(SEPARATOR).split(text)) {
            Matcher parts = CYCLE.matcher(item);
            if (!parts.matches()) {
                return List.of();
            }
            try {
                cycles.add(new Cycle(
                        Integer.parseInt(parts.group(1)),
                        Instant.parse(parts.group(2)).toEpochMilli(),
                        millis(parts.group(3)),
                        millis(parts.group(4)),
                        millis(parts.group(5))));
            } catch (DateTimeParseException _) {
                return List.of();
            }
        }
        return cycles.stream().mapToInt(Cycle::count).sum() <= MAX_RUNS ? cycles : List.of();
    }

    private static String hours(long millis) {
        return BigDecimal.valueOf(millis / HOUR).stripTrailingZeros().toPlainString();
    }

    private static long millis(String hours) {
        return Math.round(Double.parseDouble(hours) * HOUR);
    }
}
