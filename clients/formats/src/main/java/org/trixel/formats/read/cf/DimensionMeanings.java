package org.trixel.formats.read.cf;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.FileArray;

/**
 * Describes what the values along a further dimension, such as level or ensemble member, stand for. The schema keeps
 * the description and compares it with later files', since equal numbers may mean other levels (hPa or metres) or other
 * members.
 */
final class DimensionMeanings {
    private DimensionMeanings() {}

    /** The units of its numeric coordinate, or else its labels; empty if it has neither. */
    static String of(FileArray variable, ArrayDimension dimension, ArrayDirectory directory) {
        Optional<FileArray> axis = directory.axisOf(variable, dimension).filter(FileArray::holdsNumbers);
        if (axis.isPresent()) {
            return LongText.abbreviated(usualSpelling(axis.get().attributes().text("units")));
        }
        return Stream.concat(
                        directory.seenFrom(variable, dimension.name()).stream(),
                        directory.listedBy(variable).filter(array -> !ScalarCoordinates.isOfOneFile(array)))
                .filter(array -> array.dimensions().indexOf(dimension) == 0)
                .flatMap(array ->
                        array.content() instanceof FileArray.Labels labels ? Stream.of(labels) : Stream.empty())
                .findFirst()
                .map(labels -> joined(labels.values().get()))
                .orElse("");
    }

    static String usualSpelling(String units) {
        if (units.matches("(?i)hpa|mb|mbar|millibars?")) {
            return "hPa";
        }
        return units.matches("(?i)met(er|re)s?") ? "m" : units;
    }

    private static String joined(List<String> labels) {
        return LongText.abbreviated(labels.stream().map(String::trim).collect(Collectors.joining(", ")));
    }
}
