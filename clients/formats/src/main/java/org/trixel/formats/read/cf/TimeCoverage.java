package org.trixel.formats.read.cf;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

/**
 * The period of observation that a file's attributes state, such as ACDD's {@code time_coverage_start} and
 * {@code time_coverage_end}. {@link FileDate} uses it to date a file that has no time coordinate.
 *
 * @param period empty for an instant
 * @param source the attributes' names, for people
 */
record TimeCoverage(TimeRange period, String source) {
    /**
     * Names as {@link TimeWords#joined} gives them. One that ends in "date" has its time of day in the one that ends in
     * "time".
     *
     * @param needsEnd where a start alone may be that of a model's run, and not of the data
     */
    private record Convention(String start, List<String> ends, boolean needsEnd) {}

    private static final List<Convention> CONVENTIONS = List.of(
            new Convention("timecoveragestart", List.of("timecoverageend", "timecoveragestop"), false),
            new Convention("rangebeginningdate", List.of("rangeendingdate"), false),
            new Convention("startgranuledatetime", List.of("stopgranuledatetime"), false),
            new Convention("startutc", List.of("endutc"), true),
            new Convention("startdate", List.of("enddate", "stopdate"), true),
            new Convention("begindate", List.of("enddate"), true),
            new Convention("starttime", List.of("endtime", "stoptime"), true),
            new Convention("imageacquisitiontime", List.of(), false));

    /** In ODIM's groups named {@code what}. Elsewhere a plain "date" is as often the day that the file was written. */
    private static final Convention ODIM_NOMINAL = new Convention("date", List.of(), false);

    /** What OPeNDAP and GDAL put before the names of the attributes that they copy. */
    private static final Pattern PREFIX = Pattern.compile("^.*(?:_GLOBAL|FILE_ATTRIBUTES)[._#]");

    private static final Pattern FILE_HEADER_ENTRY = Pattern.compile("(\\w{1,40})=([^;\\n]{0,80});");
    private static final Pattern CORE_METADATA_ENTRY =
            Pattern.compile("\\bOBJECT\\s*=\\s*(RANGE\\w{1,40})[^\"]{0,400}\"([^\"]{0,80})\"");

    private record Entry(String name, String text) {}

    /** @param group the path of the attributes' group, or of their variable */
    static Optional<TimeCoverage> in(ArrayAttributes attributes, String group) {
        Map<String, Entry> entries = entriesOf(attributes);
        return Stream.concat(CONVENTIONS.stream(), Stream.of(ODIM_NOMINAL).filter(_ -> group.endsWith("/what/")))
                .flatMap(convention -> by(convention, entries).stream())
                .findFirst();
    }

    /** The middle, since a day's or a month's observations often begin a little before that day or month does. */
    long time() {
        return period.start() + period.length() / 2;
    }

    private static Optional<TimeCoverage> by(Convention convention, Map<String, Entry> entries) {
        Optional<Entry> first = dateAndTime(convention.start(), entries);
        Optional<Entry> last = convention.ends().stream()
                .flatMap(key -> dateAndTime(key, entries).stream())
                .findFirst();
        if (first.isEmpty() || (last.isEmpty() && convention.needsEnd())) {
            return Optional.empty();
        }
        long start = parse(first.get());
        if (last.isEmpty()) {
            return Optional.of(
                    new TimeCoverage(new TimeRange(start, start), first.get().name()));
        }
        long end = DateText.isDateAlone(last.get().text()) ? endOfDay(start, last.get()) : parse(last.get());
        if (end < start) {
            throw refusal(last.get(), "is before " + first.get().name());
        }
        return Optional.of(new TimeCoverage(
                new TimeRange(start, end),
                first.get().name() + " and " + last.get().name()));
    }

    /**
     * The last day is included, but producers who write 1 January to 1 February, or to 2 January, may not mean that.
     */
    private static long endOfDay(long start, Entry last) {
        long day = parse(last);
        boolean areFirstsOfMonths = Calendar.STANDARD.dateOf(start).day() == 1
                && Calendar.STANDARD.dateOf(day).day() == 1;
        if (day == start + Calendar.DAY_MILLIS || (areFirstsOfMonths && day > start)) {
            throw refusal(last, "may mean the start of that day or its end");
        }
        return day + Calendar.DAY_MILLIS;
    }

    private static Optional<Entry> dateAndTime(String key, Map<String, Entry> entries) {
        Entry date = entries.get(key);
        Entry time = key.endsWith("date") ? entries.get(key.replace("date", "time")) : null;
        if (date == null || time == null || !DateText.isDateAlone(date.text())) {
            return Optional.ofNullable(date);
        }
        return Optional.of(new Entry(date.name() + "+" + time.name(), DateText.join(date.text(), time.text())));
    }

    private static Map<String, Entry> entriesOf(ArrayAttributes attributes) {
        var entries = new HashMap<String, Entry>();
        for (String name : attributes.values().keySet().stream().sorted().toList()) {
            String key = TimeWords.joined(PREFIX.matcher(name).replaceFirst(""));
            if (key.equals("fileheader") || key.startsWith("coremetadata")) {
                (key.equals("fileheader") ? FILE_HEADER_ENTRY : CORE_METADATA_ENTRY)
                        .matcher(attributes.text(name))
                        .results()
                        .forEach(found ->
                                add(TimeWords.joined(found.group(1)), found.group(1), found.group(2), entries));
            } else if (key.matches(".*(date|time|utc).*")) {
                add(key, name, attributes.text(name), entries);
            }
        }
        return entries;
    }

    private static void add(String key, String name, String text, Map<String, Entry> entries) {
        if (!text.isBlank()) {
            entries.putIfAbsent(key, new Entry(name, text.strip()));
        }
    }

    private static long parse(Entry entry) {
        return DateText.parse(entry.text()).orElseThrow(() -> refusal(entry, "is not a date that Trixel understands"));
    }

    private static UnreadableFile refusal(Entry entry, String fault) {
        return new UnreadableFile(
                "it is dated only by its attributes, and %s, '%.60s', %s. %s",
                entry.name(), entry.text(), fault, FileDate.REMEDY);
    }
}
