package org.trixel.formats.read.cf;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayAttributes;

/**
 * Finds a variable's method over time where its producer states it, but not as CF spells it. Taken for an instant, a
 * mean that is stamped at its end would fall in the next period.
 */
final class InformalMethods {
    /** Renaming the time leaves its old name in {@code cell_methods}. */
    private static final Pattern ENTRY =
            Pattern.compile("\\b(?:t|time\\w*+|(?:ocean|valid)_time)\\s*+[:,]\\s*+(?:\\w++:\\s*+)*+(\\w++)");

    /** Those of XIOS, CICE, cfgrib, netCDF-Java and NOAA's PSL. */
    private static final List<String> ATTRIBUTES =
            List.of("online_operation", "time_rep", "GRIB_stepType", "Grib_Statistical_Interval_Type", "statistic");

    private static final Pattern IN_NAME = Pattern.compile(
            "\\b(?:hourly|daily|weekly|monthly|seasonal|annual|yearly|time)[ _-](mean|average|total|sum|max|min)");

    private InformalMethods() {}

    /** In CF's spelling. */
    static Optional<String> of(ArrayAttributes attributes) {
        return Stream.of(
                        matches(ENTRY, attributes.text("cell_methods") + " " + attributes.text("cell_method")),
                        ATTRIBUTES.stream().map(attributes::text),
                        Stream.of("mean").filter(_ -> attributes.has("time_avg_info")),
                        matches(IN_NAME, attributes.text("long_name")))
                .flatMap(words -> words)
                .map(InformalMethods::inCf)
                .filter(method -> !method.isEmpty())
                .findFirst();
    }

    private static Stream<String> matches(Pattern pattern, String text) {
        return pattern.matcher(text.toLowerCase(Locale.ROOT)).results().map(match -> match.group(1));
    }

    private static String inCf(String word) {
        return switch (word.toLowerCase(Locale.ROOT)) {
            case "mean", "average", "averaged", "avg", "ave" -> "mean";
            case "sum", "total", "acc", "accum", "accumulate", "accumulated", "accumulation" -> "sum";
            case "maximum", "max" -> "maximum";
            case "minimum", "min" -> "minimum";
            case "point", "inst", "instant", "instantaneous" -> "point";
            default -> "";
        };
    }
}
