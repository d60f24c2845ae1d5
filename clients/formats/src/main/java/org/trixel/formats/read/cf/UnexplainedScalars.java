package org.trixel.formats.read.cf;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.model.dataset.Variable.ScalarCoordinate;

/**
 * Finds the numbers and dates that a grid's file holds without saying what they are. One file cannot show whether such a
 * number is a level or a tally, or whether such a date is that of the cells or of a source, so they refuse nothing here.
 * The schema keeps them, and a later file that has another value in the same place is refused.
 */
record UnexplainedScalars(ArrayDirectory directory, CoordinateFrame frame, ChunkCache cache) {
    /** Of each kind, which bounds the size of the schema. */
    private static final int MAX_KEPT = 16;

    /** Levels, lead times and scales are chosen, and so are round. What was measured seldom is. */
    private static final int MAX_DIGITS = 4;

    private static final List<String> EXPLANATIONS =
            List.of("standard_name", "long_name", "description", "comment", "cell_methods", "flag_meanings");

    /** Tallies, statistics and bookkeeping, which differ from file to file of one series. */
    private static final Pattern OF_ONE_FILE = TimeWords.anyOf("n|n[^aeiouy ][a-z]*|no|nobs|niter[a-z]*|num[a-z]*"
            + "|count[a-z]*|cnt|total|sum|avg|rmse?|sd|score|weight|fraction|frac|pct|coverage|obs[a-z]*|samples?"
            + "|stations?|pixels?|points?|cells?|records?|iter[a-z]*|idx|seq[a-z]*|serial|batch|job|seed|checksum|crc"
            + "|hash|qc|qa|quality|status|good|ok|complete[a-z]*|precision|resolution|constant"
            + "|edition|stdev|variance|peak|frame|segment|part|istep");

    /** Single numbers beside the variables. One for each step is a measurement in time like any other. */
    List<ScalarCoordinate> beside(List<FileArray> variables) throws IOException {
        var found = new TreeMap<String, String>();
        for (FileArray array : directory.all()) {
            if (isBare(array) && variables.stream().anyMatch(variable -> isBeside(array, variable))) {
                roundValueOf(array).ifPresent(value -> found.put(array.path(), value));
            }
        }
        return kept(found, ScalarCoordinate.Doubt.NUMBER);
    }

    /** Among the variable's attributes. The file's own are mostly its bookkeeping. */
    static List<ScalarCoordinate> on(FileArray variable) {
        ArrayAttributes attributes = variable.attributes();
        List<Number> packing = Stream.of("scale_factor", "add_offset")
                .flatMap(name -> attributes.numbers(name).stream())
                .toList();
        var found = new TreeMap<String, String>();
        for (String name : attributes.readableNames()) {
            List<Number> numbers = attributes.numbers(name);
            if (numbers.size() == 1 && !isKnown(name) && !packing.contains(numbers.getFirst())) {
                round(numbers.getFirst().doubleValue()).ifPresent(value -> found.put(name, value));
            }
        }
        return kept(found, ScalarCoordinate.Doubt.NUMBER);
    }

    /** A namesake in another group may be a first guess, or of another band. No name shows that it is not. */
    static ScalarCoordinate groupOf(FileArray variable) {
        return ScalarCoordinate.groupOf(
                variable.name(), LongText.abbreviated(variable.group().replaceAll("^/|/$", "")));
    }

    /** For a file that has passed as timeless. */
    List<ScalarCoordinate> dates(String fileName, Map<String, ArrayAttributes> groups, List<FileArray> variables) {
        var found = new TreeMap<String, String>();
        groups.forEach((path, attributes) -> addDates(path.substring(1), attributes, found));
        for (FileArray array : directory.all()) {
            if (array.isAxis()
                    || array.dimensions().isEmpty()
                    || frame.isPosition(array)
                    || variables.stream().anyMatch(array::isSameAs)) {
                addDates(array.path() + ":", array.attributes(), found);
            }
        }
        // Only names that are alike but for their digits are compared.
        found.put(fileName.replaceAll("\\d", "#"), String.join(", ", DateShapes.possibleInFileName(fileName)));
        found.values().removeIf(String::isEmpty);
        return kept(found, ScalarCoordinate.Doubt.DATE);
    }

    private static void addDates(String owner, ArrayAttributes attributes, Map<String, String> found) {
        for (String name : attributes.readableNames()) {
            found.put(owner + name, String.join(", ", DateSigns.possibleDatesIn(name, attributes)));
        }
    }

    private boolean isBare(FileArray array) {
        return array.content() instanceof FileArray.Numbers
                && array.hasOneElement()
                && !frame.isPosition(array)
                && !ScalarCoordinates.isOfOneFile(array)
                && !isKnown(array.name())
                && EXPLANATIONS.stream().noneMatch(array.attributes()::has)
                && array.attributes().text("units").matches("(?i)|1|-|none|n/a|unknown");
    }

    private boolean isBeside(FileArray array, FileArray variable) {
        return variable.group().startsWith(array.group())
                && Collections.disjoint(array.dimensions(), variable.dimensions())
                && !directory.lists(variable, array);
    }

    /** Coordinates are named tersely. A name of several words, such as {@code sensor_temperature}, is a description. */
    private static boolean isKnown(String name) {
        return name.startsWith("_")
                || TimeWords.split(name).stream()
                                .filter(word -> word.length() > 2)
                                .count()
                        > 1
                || TimeWords.say(name, OtherLevels.NO_LEVEL)
                || TimeWords.say(name, OF_ONE_FILE)
                || TimeWords.mayBeIn(name)
                || TimeWords.areOfMaking(name)
                || ScalarCoordinates.speaksOfOneFile(name)
                || RivalPackings.knows(name);
    }

    private Optional<String> roundValueOf(FileArray scalar) throws IOException {
        try {
            return round(PlaneReader.readAll(scalar, ArrayPlane.oneColumn(scalar.dimensions()), cache)
                    .value(0));
        } catch (UnreadableFile _) {
            // Nothing says that the cells depend on it.
            return Optional.empty();
        }
    }

    /** As float32, since one file may keep it so and the next as float64. */
    private static Optional<String> round(double value) {
        return Optional.of((float) value)
                .filter(Float::isFinite)
                .map(narrow -> new BigDecimal(narrow.toString()).stripTrailingZeros())
                .filter(decimal -> decimal.precision() <= MAX_DIGITS)
                .map(BigDecimal::toPlainString);
    }

    private static List<ScalarCoordinate> kept(Map<String, String> found, ScalarCoordinate.Doubt doubt) {
        var kept = new ArrayList<ScalarCoordinate>();
        found.forEach(
                (place, value) -> kept.add(doubt.about(LongText.abbreviated(place), LongText.abbreviated(value))));
        return kept.subList(0, Math.min(kept.size(), MAX_KEPT));
    }
}
