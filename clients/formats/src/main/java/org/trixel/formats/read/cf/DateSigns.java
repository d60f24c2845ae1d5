package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.model.cells.LayerValues;

/**
 * Tells whether an attribute or an array may hold a time of observation, by its values, units and shape as well as its
 * names. The lists here are of what is known to be harmless, so a name that nobody foresaw leads to a refusal, and not
 * to a wrong answer.
 */
record DateSigns(ArrayDirectory directory, CoordinateFrame frame, ChunkCache cache) {
    private static final int MAX_VALUES_READ = 1 << 16;

    /** Attributes that cite documents or software, or the run that a model's began from; and HDF5's own, of addresses. */
    private static final Pattern CITES = Pattern.compile("citation|licen[cs]e|copyright|acknowledg|doi$"
            + "|url$|link$|contact|convention|vocabulary|^table|tracking|uuid|checksum|md5|commit|software|^(nco|cd[oi]|gdal)$"
            + "|^ncproperties|^branch|^parent|^associatedfiles|^(dimension|reference)list$|^netcdf4");

    /** Attributes whose numbers are values, sizes or places, and may resemble a date by chance. */
    private static final Pattern MEASURES = Pattern.compile("fill|missing|nodata|range$|^valid(min|max)|scale|offset"
            + "|^flag|chunk|size|count|col(umn)?s$|rows$|lines$|samples$|width|height|length|resolution|spacing|^n[xyij]$"
            + "|^(min|max)|(min|max)(imum)?$|^statistics|^geospatial|east|west|north|south|elev|alti|depth|level"
            + "|epsg|crs|wkt|proj|spatialref|transform|^grib(n|param)");

    /** With one value these date a file. With several, they are a climatology's, which a job picks from. */
    private static final Pattern PART_OF_A_DATE =
            Pattern.compile("(month|week|day|hour|season|pentad|dekad)s?(of(year|day))?");

    /** The name of the first that may. */
    static Optional<String> firstDateIn(ArrayAttributes attributes) {
        return attributes.readableNames().stream()
                .filter(name -> mayBeDate(name, attributes))
                .findFirst();
    }

    /** For a coordinate's attributes, whose other dates are those of the grid. */
    static Optional<String> firstNamedDateIn(ArrayAttributes attributes) {
        return attributes.readableNames().stream()
                .filter(name -> TimeWords.areWithin(name) || TimeWords.areOfObserving(name))
                .filter(name -> mayBeDate(name, attributes) && DateShapes.areIn(attributes.text(name)))
                .findFirst();
    }

    /** What may be dates in an attribute that does not refuse the file. */
    static List<String> possibleDatesIn(String name, ArrayAttributes attributes) {
        String key = TimeWords.joined(name);
        String text = attributes.text(name);
        if (isHistory(key)) {
            return DateShapes.possibleInHistory(text);
        }
        boolean isMeasure = MEASURES.matcher(key).find() || key.equals("units");
        return isMeasure || key.equals("edition") || isOfMakingOrCites(name, text)
                ? List.of()
                : DateShapes.possibleIn(text);
    }

    private static boolean isHistory(String key) {
        return key.matches(".*histor(?!ic).*");
    }

    private static boolean isOfMakingOrCites(String name, String text) {
        String key = TimeWords.joined(name);
        boolean isLiterature =
                key.matches(".*references?") && !TimeWords.areWithin(name) && text.matches("(?s).*[A-Za-z]{4}.*");
        boolean cites = isLiterature || CITES.matcher(key).find();
        return TimeWords.areOfMaking(name) || (cites && !TimeWords.areOfObserving(name));
    }

    private static boolean mayBeDate(String name, ArrayAttributes attributes) {
        String key = TimeWords.joined(name);
        String text = attributes.text(name);
        if (isOfMakingOrCites(name, text)) {
            return isHistory(key) && DateShapes.areSelectedIn(text);
        }
        if (key.matches(".*title|longname") && DateShapes.areInTitle(text)) {
            return true;
        }
        if (TimeWords.mayBeIn(name) && (text.chars().anyMatch(Character::isDigit) || DateShapes.isMonth(text))) {
            return true;
        }
        if (TimeWords.areOfAPeriod(name) && TimeWords.YEAR.matcher(text).find()) {
            return true;
        }
        List<Number> numbers = attributes.numbers(name);
        if (numbers.isEmpty()) {
            return !key.matches(".*(wkt|spatialref).*") && DateShapes.areIn(text);
        }
        return !MEASURES.matcher(key).find()
                && (DateShapes.fit(numbers.getFirst().doubleValue()) || DateShapes.areIn(text));
    }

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

    /** A map of when each cell was observed, and not of travel times or of the year in which forest was lost. */
    boolean isMapOfDates(FileArray array) throws IOException {
        String names = TimeWords.namesOf(array);
        return isPerCell(array)
                && !TimeWords.areOfMaking(array.name())
                && (isElapsed(array)
                        || (TimeWords.areWithin(names) && (TimeWords.areOfObserving(names) || holdsDates(array))));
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
