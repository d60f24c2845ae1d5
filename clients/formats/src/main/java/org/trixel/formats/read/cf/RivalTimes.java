package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.time.Calendar;

/**
 * Refuses a file in which something other than the time that {@link CoordinateFinder} chose may be the cells' time, or
 * may have to be added to it. Such a <i>rival</i> is known by its units and dimensions, and is harmless if it gives the
 * same times. The check is not made once the user has named the time.
 */
final class RivalTimes {
    /** Two ways of writing one time may differ by their rounding. */
    private static final long ROUNDING_MILLIS = 1000;

    private static final int CELLS_AT_ONCE = 1 << 16;
    private static final Pattern START = TimeWords.anyOf(
            "ref(erence|time|date)?|init[a-z]*|base(time|date)?|start(time)?|analysis|run(time)?|issu[a-z]*|cycle|epoch");
    private static final Pattern EDGE = TimeWords.anyOf("start|begin(ning)?|end|stop|first|last|bounds?|bnds");
    private static final Pattern VALID = TimeWords.anyOf("valid[a-z]*|verif[a-z]*|target");
    private static final Pattern LEAD =
            TimeWords.anyOf("lead(time)?|forecast[a-z]*|fcst|fc|fhr|fhour|frtime|horizon|tau|prediction");
    /** Unlike {@code tau} or {@code fc}, these mean nothing else. */
    private static final Pattern SURELY_LEAD = TimeWords.anyOf(
            "^lead$|lead ?times?|fhr|fhour|frtime|(forecast|fcst) ?(hour|time|period|step|horizon|lead)s?");

    private static final Pattern TIME_AHEAD = TimeWords.anyOf("lead(time)?|f?hours?|fhr");
    private static final Pattern OFFSET = TimeWords.anyOf("offsets?|delay|delta|elapsed|since|after|dtime|dt");
    private static final Pattern LENGTH = TimeWords.anyOf("length|duration|width|weights?|month");
    private static final Pattern ZONE = Pattern.compile("timezone|tz|(utc|gmt)offset");
    /** Anywhere but on the time, a bare {@code zone} is one of a map projection or a climate. */
    private static final Pattern ZONE_OF_TIME = Pattern.compile("zone|" + ZONE.pattern());

    private static final Pattern IS_UTC =
            Pattern.compile("(?i)(etc/|utc?|gmt|z|coordinated universal time|[-+0:.() ])*+");

    private final ArrayDirectory directory;
    private final CoordinateFrame frame;
    private final TimeCoordinates time;
    private final FileArray first;
    private final DateSigns signs;
    private final ChunkCache cache;

    RivalTimes(ArrayDirectory directory, CoordinateFrame frame, TimeCoordinates time, ChunkCache cache) {
        this.directory = directory;
        this.frame = frame;
        this.time = time;
        this.cache = cache;
        first = time.arrays().getFirst();
        signs = new DateSigns(directory, frame, cache);
    }

    void checkNone(List<FileArray> variables, ArrayAttributes global) throws IOException {
        for (FileArray array : directory.all()) {
            List<FileArray> served = variables.stream()
                    .filter(variable -> mayServe(array, variable))
                    .toList();
            if (!served.isEmpty()) {
                check(array, served);
            }
        }
        if (time instanceof TimeCoordinates.Elapsed && (isStart() || !isValidTime())) {
            checkNoLeadIn(global);
            for (FileArray variable : variables) {
                checkNoLeadIn(variable.attributes());
            }
        }
        checkNoZoneIn(first.attributes(), ZONE_OF_TIME);
        checkNoZoneIn(global, ZONE);
        variables.forEach(variable -> checkNoZoneIn(variable.attributes(), ZONE));
    }

    private void checkNoZoneIn(ArrayAttributes attributes, Pattern zone) {
        for (String name : attributes.readableNames()) {
            if (zone.matcher(TimeWords.joined(name)).matches()
                    && !IS_UTC.matcher(attributes.text(name)).matches()) {
                throw doubt(
                        "that in the zone of its attribute " + name,
                        "If so, end its units with the offset, like +10:00, and remove that");
            }
        }
    }

    private boolean mayServe(FileArray array, FileArray variable) {
        List<ArrayDimension> own = ownDimensions(array);
        boolean isRelated = variable.group().startsWith(array.group())
                || !Collections.disjoint(own, variable.dimensions())
                || directory.lists(variable, array);
        return isRelated
                && own.stream()
                        .allMatch(along ->
                                along.length() == 1 || variable.dimensions().contains(along))
                && time.arrays().stream().noneMatch(array::isSameAs)
                && !frame.isPosition(array)
                && !directory.isBounds(array)
                && (!TimeWords.areOfMaking(array.name()) || isDeclared(array) || directory.lists(variable, array));
    }

    private void check(FileArray array, List<FileArray> variables) throws IOException {
        boolean isListed = variables.stream().anyMatch(variable -> directory.lists(variable, array));
        String units = array.attributes().text("units");
        if (TimeUnits.resembles(units) && array.holdsNumbers()) {
            if (!areAllOnOtherTimes(array, variables)
                    && mayReplace(array, isListed)
                    && differs(array, isEarlierByName(array) ? RivalTimes::isLater : RivalTimes::isApart)) {
                throw doubt(array.path(), "If so, give `--time %s`".formatted(array.path()));
            }
        } else if (time instanceof TimeCoordinates.Elapsed elapsed) {
            if (TimeUnits.isDuration(units) && array.holdsNumbers()) {
                if (mayBeAdded(array, isListed)
                        && differs(TimeCoordinates.AfterReference.of(elapsed, array), RivalTimes::isApart)) {
                    throw doubt(
                            "that plus " + array.path(),
                            "If so, give `--time %s,%s`".formatted(first.path(), array.path()));
                }
            } else if (mayBeTimeInOtherTerms(array, isListed) || givesOtherDates(array)) {
                throw doubt(
                        "given by " + array.path(),
                        "If so, make that numbers with units like 'hours since 2020-01-01', and name it with --time");
            }
        }
    }

    /** NEMO keeps the times of its means and of its instants side by side, and each variable lists its own. */
    private boolean areAllOnOtherTimes(FileArray array, List<FileArray> variables) {
        return isDeclared(array)
                && !says(array, VALID)
                && (!array.isAxis() || directory.listedTimesAlong(array.dimensions()) > 1)
                && variables.stream()
                        .allMatch(variable -> !directory.lists(variable, array)
                                && directory
                                        .listedBy(variable)
                                        .anyMatch(own -> isDeclared(own)
                                                && !own.isAxis()
                                                && own.dimensions().equals(array.dimensions())));
    }

    /** For an array with CF's units of time. */
    private boolean mayReplace(FileArray array, boolean isListed) {
        Set<ArrayDimension> own = varying(array.dimensions());
        Set<ArrayDimension> chosen = varying(time.dimensions());
        if (chosen.containsAll(own) && !own.containsAll(chosen)) {
            return isListed && says(array, VALID) && !isValidTime();
        }
        boolean isDeclared = CoordinateRole.standardName(array).equals("time");
        if (signs.isPerCell(array) && !isListed && !isDeclared) {
            // A measured time, such as that of the day's highest wind, unless the cells have only a reference.
            return !frame.hasAxes() && chosen.isEmpty();
        }
        boolean isOfOthers = !isListed && !array.isAxis() && directory.isListed(array) && isDeclared(first);
        if (isOfOthers && chosen.containsAll(own) && !isStart()) {
            return false;
        }
        if (CoordinateRole.standardName(array).equals("forecast_reference_time")) {
            return false;
        }
        boolean isEdge = says(array, EDGE) && !isDeclared && !says(array, VALID);
        return !(isEdge && chosen.containsAll(own) && !isStart());
    }

    /** A forecast's start is no rival to its valid time, so long as it does come first. */
    private boolean isEarlierByName(FileArray array) {
        return says(array, START)
                && !says(array, VALID)
                && !isStart()
                && varying(time.dimensions()).containsAll(varying(array.dimensions()));
    }

    /** For an array whose units are a length of time. */
    private boolean mayBeAdded(FileArray array, boolean isListed) {
        if (!CoordinateRole.standardName(array).matches("|time|forecast_period")) {
            return false;
        }
        Set<ArrayDimension> chosen = varying(time.dimensions());
        if (signs.isPerCell(array)) {
            boolean isOffset = says(array, OFFSET) || says(array, LEAD) || isDeclared(array);
            boolean mayBeGranule = frame.isSwath()
                    || frame.positionDimensions().size() == 1
                    || isStart()
                    || TimeWords.areWithin(TimeWords.namesOf(array));
            return isListed
                    || (!frame.hasAxes()
                            && !signs.isPerCell(first)
                            && (isOffset || (chosen.isEmpty() && mayBeGranule)));
        }
        if (!chosen.containsAll(varying(array.dimensions())) || isStart() || (isListed && says(array, OFFSET))) {
            return true;
        }
        return !isValidTime()
                && ((isListed && !says(array, LENGTH)) || array.isAxis() || says(array, LEAD) || says(array, OFFSET));
    }

    /** As text, say, or as numbers like 20200131. These cannot be compared, so they need some sign of being meant. */
    private boolean mayBeTimeInOtherTerms(FileArray array, boolean isListed) throws IOException {
        if (signs.isPerCell(array) && frame.hasAxes()) {
            return false;
        }
        Set<ArrayDimension> chosen = varying(time.dimensions());
        if (!chosen.containsAll(varying(ownDimensions(array)))) {
            boolean isMeant = isListed || (chosen.isEmpty() && (!signs.isPerCell(array) || DateSigns.isElapsed(array)));
            return (array.isAxis() && TimeWords.say(array.name(), LEAD)) || (isMeant && signs.mayBeTime(array));
        }
        if (isStart()) {
            return !says(array, START) && !signs.isPerCell(array) && (says(array, LEAD) || signs.mayBeTime(array));
        }
        boolean isLead = array.holdsNumbers()
                && ((isListed && TimeWords.say(array.name(), LEAD))
                        || (!signs.isPerCell(array) && isSurelyLead(array)));
        return !isValidTime()
                && (isLead || (TimeWords.areOfObserving(TimeWords.namesOf(array)) && signs.mayBeTime(array)));
    }

    /** One of 0 changes nothing, whatever its units. */
    private boolean isSurelyLead(FileArray array) throws IOException {
        if (!TimeWords.say(array.name(), SURELY_LEAD) && !says(array, SURELY_LEAD)) {
            return false;
        }
        LayerValues leads = PlaneReader.readAll(array, ArrayPlane.oneColumn(array.dimensions()), cache);
        return IntStream.range(0, leads.length()).anyMatch(index -> Math.abs(leads.value(index)) > 0);
    }

    /** Even a time that is declared is in doubt beside a date of observation that it is far from. */
    private boolean givesOtherDates(FileArray array) throws IOException {
        if (!TimeWords.areOfObserving(array.name()) || signs.isPerCell(array) || says(array, EDGE)) {
            return false;
        }
        return isFarFromAny(
                switch (array.content()) {
                    case FileArray.Text text -> List.of(text.value().get());
                    case FileArray.Labels labels -> labels.values().get();
                    case FileArray.Numbers _
                    when array.dimensions().size() < 2 && TimeWords.areWithin(array.name()) -> {
                        LayerValues values =
                                PlaneReader.readAll(array, ArrayPlane.oneColumn(array.dimensions()), cache);
                        yield IntStream.range(0, values.length())
                                .mapToDouble(values::value)
                                .filter(DateShapes::fit)
                                .mapToObj(DateShapes::digitsOf)
                                .toList();
                    }
                    case FileArray.Numbers _, FileArray.Opaque _ -> List.<String>of();
                });
    }

    /** Whether one of the dates is a day or more outside the file's times. */
    private boolean isFarFromAny(List<String> texts) throws IOException {
        long[] dates = texts.stream()
                .flatMapToLong(text -> DateText.parse(text.trim()).stream())
                .toArray();
        if (dates.length == 0 || time.dimensions().size() > 1 || time.calendar() != Calendar.STANDARD) {
            return false;
        }
        ArrayPlane plane = ArrayPlane.oneColumn(time.dimensions());
        LongSummaryStatistics span = LongStream.of(read(time, plane, 0, plane.rows()))
                .filter(each -> each != TimeUnits.NONE)
                .summaryStatistics();
        return span.getCount() > 0
                && LongStream.of(dates)
                        .anyMatch(date -> date <= span.getMin() - Calendar.DAY_MILLIS
                                || date >= span.getMax() + Calendar.DAY_MILLIS);
    }

    private void checkNoLeadIn(ArrayAttributes attributes) throws IOException {
        for (String name : attributes.readableNames()) {
            boolean isLead = TimeWords.say(name, LEAD)
                    && (isStart() || TimeWords.say(name, TIME_AHEAD))
                    && !TimeWords.say(name, START)
                    && attributes.text(name).matches("(?s)\\+?0*[1-9].*");
            boolean isValid = TimeWords.say(name, VALID)
                    && TimeWords.areWithin(name)
                    && (isStart() || isFarFromAny(List.of(attributes.text(name))));
            if (isLead || isValid) {
                throw doubt(
                        "given by the attribute " + name,
                        "If so, add a variable with units like 'hours since 2020-01-01', and name it with --time");
            }
        }
    }

    /** Whether the chosen time calls itself the start of a forecast, or a reference. */
    private boolean isStart() {
        // A "time since initialization" only counts from the start.
        String names = TimeWords.namesOf(first).replaceFirst("(?is) (since|after|from|relative to) .*", "");
        return time instanceof TimeCoordinates.Elapsed && TimeWords.say(names, START) && !says(first, VALID);
    }

    /** It says so, or the forecast's start is in another variable. */
    private boolean isValidTime() {
        return isDeclared(first)
                || says(first, VALID)
                || directory.all().stream()
                        .anyMatch(other ->
                                !other.isSameAs(first) && CoordinateRole.TIME.fits(other) && says(other, START));
    }

    private static boolean isDeclared(FileArray array) {
        return CoordinateRole.standardName(array).equals("time");
    }

    private static boolean says(FileArray array, Pattern words) {
        return TimeWords.say(TimeWords.namesOf(array), words);
    }

    /** Without the one along which characters make up a string. */
    private static List<ArrayDimension> ownDimensions(FileArray array) {
        return switch (array.content()) {
            case FileArray.Text _ -> List.of();
            case FileArray.Labels _ -> array.dimensions().stream().limit(1).toList();
            case FileArray.Numbers _ -> array.dimensions();
            case FileArray.Opaque _ ->
                array.holdsNumbers() || array.dimensions().size() < 2
                        ? array.dimensions()
                        : array.dimensions().subList(0, array.dimensions().size() - 1);
        };
    }

    private static Set<ArrayDimension> varying(List<ArrayDimension> dimensions) {
        return dimensions.stream().filter(along -> along.length() > 1).collect(Collectors.toSet());
    }

    private boolean differs(FileArray array, LongPredicate matters) throws IOException {
        ArrayAttributes own = array.attributes();
        String calendar = (own.has("calendar") ? own : first.attributes()).text("calendar");
        TimeUnits units;
        try {
            units = TimeUnits.parse(own.text("units"), calendar);
        } catch (UnreadableFile _) {
            return true;
        }
        return differs(new TimeCoordinates.Elapsed(array, units), matters);
    }

    /** What cannot be read is taken to differ. */
    private boolean differs(TimeCoordinates rival, LongPredicate matters) throws IOException {
        List<ArrayDimension> all = Stream.concat(rival.dimensions().stream(), time.dimensions().stream())
                .distinct()
                .toList();
        if (all.stream().anyMatch(along -> along.length() == 0)) {
            return false;
        }
        ArrayPlane plane = all.size() < 2
                ? ArrayPlane.oneColumn(all)
                : ArrayPlane.inFileOrder(all.subList(0, all.size() - 1), all.getLast());
        int band = Math.max(1, CELLS_AT_ONCE / plane.columns());
        for (int row = 0; row < plane.rows(); row += band) {
            int rows = Math.min(band, plane.rows() - row);
            long[] chosen = read(time, plane, row, rows);
            long[] others;
            try {
                others = read(rival, plane, row, rows);
            } catch (UnreadableFile _) {
                return true;
            }
            for (int cell = 0; cell < chosen.length; cell++) {
                if (chosen[cell] != TimeUnits.NONE
                        && others[cell] != TimeUnits.NONE
                        && matters.test(others[cell] - chosen[cell])) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean isLater(long millis) {
        return millis >= ROUNDING_MILLIS;
    }

    private static boolean isApart(long millis) {
        return isLater(Math.abs(millis));
    }

    private long[] read(TimeCoordinates coordinates, ArrayPlane plane, int row, int rows) throws IOException {
        var columns = new ArrayList<LayerValues>();
        for (FileArray array : coordinates.arrays()) {
            columns.add(new PlaneReader(array, plane, cache).read(Map.of(), row, rows));
        }
        return coordinates.times(columns);
    }

    private UnreadableFile doubt(String rival, String remedy) {
        String chosen = time.arrays().stream().map(FileArray::path).collect(Collectors.joining(","));
        return new UnreadableFile(
                "its cells' time may be not %s, but %s. %s; if not, `--time %s`", chosen, rival, remedy, chosen);
    }
}
