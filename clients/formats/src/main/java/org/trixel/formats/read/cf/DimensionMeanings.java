package org.trixel.formats.read.cf;

import com.google.common.base.Ascii;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.FileArray;
import org.trixel.model.dataset.LabelUnits;
import org.trixel.model.dataset.Variable.Dimension;

/**
 * Describes what the values along a further dimension, such as level or ensemble member, stand for. The schema keeps
 * the description and compares it with later files', since equal numbers may mean other levels (hPa or metres) or other
 * members.
 *
 * @param variableCount of the dataset, each of which may repeat the labels in the catalog
 */
record DimensionMeanings(ArrayDirectory directory, int variableCount) {
    /** Labels past these limits would not fit the catalog, which then keeps only their checksum. */
    private static final int MAX_LABEL_CHARACTERS = 1024;

    private static final int MAX_CHARACTERS_OF_ALL = 1 << 18;

    /** With the units of its numeric coordinate, or else its labels, if it has either. */
    Dimension describe(FileArray variable, ArrayDimension dimension, List<Double> values) {
        Optional<FileArray> axis = directory.axisOf(variable, dimension).filter(FileArray::holdsNumbers);
        if (axis.isPresent()) {
            ArrayAttributes attributes = axis.get().attributes();
            String units = LongText.abbreviated(usualSpelling(attributes.text("units")));
            return new Dimension(dimension.name(), values, units, List.of(), timeKindOf(attributes));
        }
        Optional<List<String>> listed = along(variable, dimension)
                .flatMap(array ->
                        array.content() instanceof FileArray.Labels labels ? Stream.of(labels) : Stream.empty())
                .findFirst()
                .map(labels -> labels.values().get().stream().map(String::trim).toList());
        return new Dimension(
                dimension.name(),
                values,
                listed.map(labels -> LongText.abbreviated(String.join(", ", labels)))
                        .orElse(""),
                listed.or(() -> loneLabel(variable, dimension))
                        .filter(labels -> labels.size() == values.size() && fit(labels))
                        .orElse(List.of()),
                "");
    }

    private Stream<FileArray> along(FileArray variable, ArrayDimension dimension) {
        return Stream.concat(
                        directory.seenFrom(variable, dimension.name()).stream(),
                        directory.listedBy(variable).filter(array -> !ScalarCoordinates.isOfOneFile(array)))
                .filter(array -> array.dimensions().indexOf(dimension) == 0);
    }

    private Optional<List<String>> loneLabel(FileArray variable, ArrayDimension dimension) {
        return along(variable, dimension)
                .flatMap(array -> array.content() instanceof FileArray.Text text ? Stream.of(text) : Stream.empty())
                .findFirst()
                .map(text -> List.of(text.value().get().trim()));
    }

    private boolean fit(List<String> labels) {
        return labels.stream().allMatch(label -> label.length() <= MAX_LABEL_CHARACTERS)
                && labels.stream().mapToLong(label -> label.length() + 4L).sum() * variableCount
                        <= MAX_CHARACTERS_OF_ALL;
    }

    private static String timeKindOf(ArrayAttributes axis) {
        if (!LabelUnits.areOfDates(axis.text("units"))) {
            return axis.text("dtype").startsWith("timedelta64") ? Dimension.TIMEDELTA : "";
        }
        String calendar = Ascii.toLowerCase(axis.text("calendar"));
        return switch (calendar) {
            case "", "gregorian", "proleptic_gregorian" -> "standard";
            case "365_day" -> "noleap";
            case "366_day" -> "all_leap";
            default -> LongText.abbreviated(calendar);
        };
    }

    static String usualSpelling(String units) {
        if (units.matches("(?i)hpa|mb|mbar|millibars?")) {
            return "hPa";
        }
        return units.matches("(?i)met(er|re)s?") ? "m" : units;
    }
}
