package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.Arrays;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.model.cells.LayerValues;

/**
 * Tells whether an array may hold times in other terms than CF's, by its values, units and shape as well as its names.
 */
record DateSigns(ArrayDirectory directory, CoordinateFrame frame, ChunkCache cache) {
    private static final int MAX_VALUES_READ = 1 << 16;

    /** With one value these date a file. With several, they are a climatology's, which a job picks from. */
    private static final Pattern PART_OF_A_DATE =
            Pattern.compile("(month|week|day|hour|season|pentad|dekad)s?(of(year|day))?");

    /** For an array that is not known to be a time. */
    boolean mayBeTime(FileArray array) throws IOException {
        if (frame.isPosition(array) || directory.isBounds(array) || TimeWords.areOfMaking(array.name())) {
            return false;
        }
        if (isPerCell(array)) {
            return !frame.hasAxes()
                    && (TimeWords.areWithin(array.name())
                            || isElapsed(array)
                            || (array.dimensions().size() == 1 && holdsDates(array)));
        }
        if (PART_OF_A_DATE.matcher(TimeWords.joined(array.name())).matches() && !array.hasOneElement()) {
            return holdsDates(array);
        }
        String units = array.attributes().text("units");
        return TimeWords.mayBeIn(TimeWords.namesOf(array) + " " + units)
                || TimeUnits.isDuration(units)
                || DateShapes.areIn(units)
                || (array.isAxis() && array.name().equals("t"))
                || isElapsed(array)
                || array.attributes().has("calendar")
                || holdsDates(array);
    }

    /** Whether or not the start is a date, as in "seconds since midnight". */
    static boolean isElapsed(FileArray array) {
        return array.attributes().text("units").matches("(?is)\\w+ (since|after|of (the )?day)\\b.*");
    }

    boolean isPerCell(FileArray array) {
        return !frame.positionDimensions().isEmpty() && array.dimensions().containsAll(frame.positionDimensions());
    }

    private boolean holdsDates(FileArray array) throws IOException {
        return switch (array.content()) {
            case FileArray.Text text -> isDate(text.value().get());
            case FileArray.Labels labels -> labels.values().get().stream().anyMatch(DateSigns::isDate);
            case FileArray.Numbers _ ->
                array.attributes().text("units").matches("(?i)|1|-|none|n/a") && areAllDates(array);
            case FileArray.Opaque _ -> false;
        };
    }

    private static boolean isDate(String text) {
        return DateShapes.areIn(text) || TimeWords.YEAR.matcher(text.trim()).matches();
    }

    private boolean areAllDates(FileArray array) throws IOException {
        double count = IntStream.of(array.shape()).asDoubleStream().reduce(1, (a, b) -> a * b);
        if (count < 1 || count > MAX_VALUES_READ || array.attributes().has("grid_mapping_name")) {
            return false;
        }
        LayerValues values;
        try {
            values = PlaneReader.readAll(array, ArrayPlane.oneColumn(array.dimensions()), cache);
        } catch (UnreadableFile _) {
            // It is left out of the dataset, and its names and units did not speak of time.
            return false;
        }
        double[] given = IntStream.range(0, values.length())
                .mapToDouble(values::value)
                .filter(Double::isFinite)
                .toArray();
        boolean areFields = given.length >= 3
                && given.length <= 7
                && DateShapes.areIn(DateShapes.digitsOf(given[0]) + "-" + DateShapes.digitsOf(given[1]) + "-1");
        return areFields || (given.length > 0 && Arrays.stream(given).allMatch(DateShapes::fit));
    }
}
