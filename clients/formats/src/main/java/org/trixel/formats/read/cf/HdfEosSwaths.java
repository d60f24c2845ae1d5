package org.trixel.formats.read.cf;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.FileArray;

/** Restates in CF's terms what HDF-EOS5 says by its paths alone: which fields are a swath's positions and levels. */
final class HdfEosSwaths {
    private static final Pattern SWATH = Pattern.compile("/HDFEOS/SWATHS/([^/]+)/(Geolocation|Data) Fields/");
    private static final String LEVELS = "Pressure";

    private HdfEosSwaths() {}

    /** Empty for an array outside any swath. */
    static String nameOf(FileArray array) {
        Matcher swath = SWATH.matcher(array.group());
        return swath.matches() ? swath.group(1) : "";
    }

    /** A reading that names the positions takes the file for plain HDF5, whose levels are only numbered. */
    static List<FileArray> restate(List<FileArray> arrays, CoordinateHints hints) {
        if (hints.latitude().isPresent()) {
            return arrays;
        }
        List<FileArray> undeclared = arrays.stream()
                .filter(array -> isGeolocation(array, "Latitude") && !CoordinateRole.LATITUDE.isDeclaredBy(array))
                .toList();
        Map<String, ArrayDimension> levels = new HashMap<>();
        for (FileArray latitude : undeclared) {
            arrays.stream()
                    .filter(array -> array.path().equals(latitude.group().substring(1) + LEVELS)
                            && array.dimensions().size() == 1)
                    .map(array -> array.dimensions().getFirst())
                    .filter(level -> level.isUnnamed() && !latitude.dimensions().contains(level))
                    .forEach(level -> levels.put(nameOf(latitude), level));
        }
        return undeclared.isEmpty()
                ? arrays
                : arrays.stream()
                        .map(array -> restate(array, levels.get(nameOf(array))))
                        .toList();
    }

    private static FileArray restate(FileArray array, @Nullable ArrayDimension level) {
        if (isGeolocation(array, "Latitude") || isGeolocation(array, "Longitude")) {
            return array.with(
                    array.attributes().with("standard_name", array.name().toLowerCase(Locale.ROOT)));
        }
        List<ArrayDimension> named = array.dimensions().stream()
                .map(own -> own.equals(level) ? new ArrayDimension(nameOf(array), LEVELS, own.length()) : own)
                .toList();
        // An axis serves only the groups below its own.
        String group =
                level != null && isGeolocation(array, LEVELS) ? ArrayDirectory.parentOf(array.group()) : array.group();
        return new FileArray(group, array.name(), named, array.attributes(), array.content());
    }

    private static boolean isGeolocation(FileArray array, String name) {
        return array.name().equals(name)
                && array.group().endsWith("/Geolocation Fields/")
                && !nameOf(array).isEmpty();
    }
}
