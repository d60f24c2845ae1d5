package org.trixel.formats.read.cf;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.TimeRange;

/** Dates a file by its name, with a pattern in the manner of strftime. A series of GeoTIFFs has its dates nowhere else. */
final class TimeInName {
    private static final Pattern PART = Pattern.compile("(?s)%.?|[^%]+");
    private static final Pattern FIELDS = Pattern.compile("%Y((%m%d|%j)(%H(%M(%S)?)?)?|%m)?");
    private static final List<String> ORDER = List.of("%Y", "%m", "%d", "%j", "%H", "%M", "%S");

    private TimeInName() {}

    /** The first instant that the name gives. */
    static TimeCoverage of(String name, String pattern) {
        List<String> parts =
                PART.matcher(pattern).results().map(part -> part.group()).toList();
        List<String> fields =
                parts.stream().filter(part -> part.startsWith("%")).toList();
        if (!FIELDS.matcher(fields.stream()
                        .sorted(Comparator.comparingInt(ORDER::indexOf))
                        .collect(Collectors.joining()))
                .matches()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "Option 'time-in-name' is '%s'. Write %%Y, with any of %%m and %%d or %%j, and %%H, %%M and %%S, as in"
                            + " rain_%%Y%%m%%d.",
                    pattern);
        }
        String digits = parts.stream()
                .map(part -> switch (part) {
                    case "%Y" -> "(\\d{4})";
                    case "%j" -> "(\\d{3})";
                    default -> part.startsWith("%") ? "(\\d\\d)" : Pattern.quote(part);
                })
                .collect(Collectors.joining(
                        "",
                        parts.getFirst().startsWith("%") ? "(?<!\\d)" : "",
                        parts.getLast().startsWith("%") ? "(?!\\d)" : ""));
        List<Long> times = Pattern.compile(digits)
                .matcher(name)
                .results()
                .flatMap(found ->
                        timeOf(Maps.toMap(fields, field -> Integer.valueOf(found.group(1 + fields.indexOf(field)))))
                                .stream())
                .distinct()
                .toList();
        if (times.size() != 1) {
            throw new UnreadableFile(
                    "its name has %s of the form %s. Give --time-in-name a pattern that fits it once",
                    times.isEmpty() ? "no date" : "several dates", pattern);
        }
        return new TimeCoverage(new TimeRange(times.getFirst(), times.getFirst()), "the file's name");
    }

    private static Optional<Long> timeOf(Map<String, Integer> fields) {
        try {
            int year = requireNonNull(fields.get("%Y"));
            LocalDate day = fields.containsKey("%j")
                    ? LocalDate.ofYearDay(year, fields.get("%j"))
                    : LocalDate.of(year, fields.getOrDefault("%m", 1), fields.getOrDefault("%d", 1));
            return Optional.of(
                    day.atTime(fields.getOrDefault("%H", 0), fields.getOrDefault("%M", 0), fields.getOrDefault("%S", 0))
                            .toInstant(ZoneOffset.UTC)
                            .toEpochMilli());
        } catch (DateTimeException _) {
            return Optional.empty();
        }
    }
}
