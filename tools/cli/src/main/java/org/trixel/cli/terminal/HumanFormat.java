package org.trixel.cli.terminal;

import java.time.Instant;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Formats counts, byte sizes and tables for people to read, alike in every locale. Sizes are in powers of 1000. */
public final class HumanFormat {
    private static final List<String> BYTE_UNITS = List.of("B", "kB", "MB", "GB", "TB", "PB", "EB");

    private HumanFormat() {}

    public static String count(long number) {
        return String.format(Locale.ROOT, "%,d", number);
    }

    /** For a noun whose plural ends in s. */
    public static String count(long number, String noun) {
        return count(number) + " " + noun + (number == 1 ? "" : "s");
    }

    public static String bytes(long bytes) {
        if (bytes < 1000) {
            return bytes + " B";
        }
        int unit = (int) Math.log10((double) bytes) / 3;
        return String.format(Locale.ROOT, "%.1f %s", bytes / Math.pow(1000, unit), BYTE_UNITS.get(unit));
    }

    /** Lines up the columns of rows that are equally long. */
    public static String table(List<List<String>> rows) {
        int[] widths = new int[rows.getFirst().size()];
        rows.forEach(row -> Arrays.setAll(
                widths, column -> Math.max(widths[column], row.get(column).length())));
        return rows.stream().map(row -> line(row, widths)).collect(Collectors.joining("\n"));
    }

    /** A table under its headings, or else a sentence which says that there are no such things. */
    public static String list(String things, List<String> headings, Stream<List<String>> rows) {
        List<List<String>> all = Stream.concat(Stream.of(headings), rows).toList();
        return all.size() == 1 ? "There are no " + things + "." : table(all);
    }

    /** ISO 8601 in UTC, always with milliseconds, so that times sort as text. */
    public static String time(long millis) {
        return new DateTimeFormatterBuilder()
                .appendInstant(3)
                .toFormatter(Locale.ROOT)
                .format(Instant.ofEpochMilli(millis));
    }

    private static String line(List<String> row, int[] widths) {
        return IntStream.range(0, widths.length)
                .mapToObj(column -> row.get(column)
                        + " ".repeat(widths[column] - row.get(column).length()))
                .collect(Collectors.joining("  "))
                .stripTrailing();
    }
}
