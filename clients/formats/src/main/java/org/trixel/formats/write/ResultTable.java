package org.trixel.formats.write;

import com.google.common.math.LongMath;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.trixel.model.result.ResultAxis;
import org.trixel.model.result.ResultLayout;

/**
 * The description of a result that a {@link TableWriter} starts from: its dimensions, all of known length, its
 * {@code compute} entries, and their CF attributes.
 */
record ResultTable(ResultLayout layout, List<ResultDimension> dimensions) {
    private static final Set<String> DURATIONS =
            Set.of("days", "hours", "minutes", "seconds", "milliseconds", "microseconds", "nanoseconds");

    List<ResultLayout.Entry> entries() {
        return layout.entries();
    }

    boolean hasEntry(String name) {
        return entries().stream().anyMatch(entry -> entry.name().equals(name));
    }

    int[] shape() {
        return dimensions.stream().mapToInt(ResultDimension::length).toArray();
    }

    static long groupCount(List<ResultDimension> dimensions) {
        return dimensions.stream().mapToLong(ResultDimension::length).reduce(1, LongMath::saturatedMultiply);
    }

    Map<String, Object> attributes() {
        Map<String, Object> attributes = new LinkedHashMap<>();
        attributes.put("Conventions", "CF-1.8");
        attributes.put("source", "Trixel");
        attributes.put("job", layout.jobText());
        attributes.put("snapshot", layout.snapshot());
        return attributes;
    }

    /** Readers turn numbers with some units into dates or durations, which would lose bits. So those are avoided. */
    static Map<String, Object> attributes(ResultLayout.Entry entry) {
        Map<String, Object> attributes = new LinkedHashMap<>();
        attributes.put("long_name", entry.expression());
        String units = entry.isCount() ? "1" : entry.units();
        if (!units.isEmpty() && !units.contains("since")) {
            attributes.put("units", DURATIONS.contains(units) ? units.substring(0, units.length() - 1) : units);
        }
        return attributes;
    }

    /** The names of the regions, if they have any and no entry is called {@link ResultDimension#REGION_NAME}. */
    Optional<List<String>> regionNames() {
        if (hasEntry(ResultDimension.REGION_NAME)) {
            return Optional.empty();
        }
        return layout.axes().stream()
                .flatMap(axis ->
                        axis instanceof ResultAxis.Regions regions ? Stream.of(regions.names()) : Stream.empty())
                .filter(names -> names.stream().anyMatch(name -> !name.isEmpty()))
                .findFirst();
    }
}
