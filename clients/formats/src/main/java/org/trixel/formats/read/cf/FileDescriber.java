package org.trixel.formats.read.cf;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ArrayFile;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.NumberType;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.dataset.FileDescription;
import org.trixel.model.dataset.ForecastRuns;

/**
 * Gathers a file's {@link FileDescription}: the attributes of the file, its groups, the variables that are stored and their further
 * axes, its single values with their attributes, the ids of its tracks, and its forecast's run.
 * It judges none of them, and leaves out only those that the reading takes for a packing.
 */
record FileDescriber(
        ArrayFile file, ArrayDirectory directory, CoordinateFrame frame, PackingChoice packing, ChunkCache cache) {
    private static final Pattern START_OF_RUN = Pattern.compile("(?i)(forecast_)?(ref(erence)?|init(ial)?)_?time\\d*");
    private static final Pattern START_AS_ATTRIBUTE = Pattern.compile(
            "(?i)(forecast_|model_)?(ref(erence)?|init(ial(i[sz]ation)?)?|base|analysis|run|issue|cycle)_?(time|date)");

    FileDescription describe(List<FileArray> variables) throws IOException {
        Map<String, String> said = new HashMap<>();
        file.groupAttributes().get().forEach((group, attributes) -> add(group.substring(1), attributes, said));
        for (FileArray variable : variables) {
            add(variable.name(), variable.attributes(), said);
            said.put(
                    FileDescription.RUNS + variable.name(),
                    variable.attributes().text(ArrayAttributes.RUNS));
            said.put(
                    FileDescription.LABELS + variable.name(),
                    variable.attributes().text(ArrayAttributes.LABELS));
            frame.furtherDimensionsOf(variable).stream()
                    .flatMap(dimension -> directory.axisOf(variable, dimension).stream())
                    .forEach(axis -> addCoordinate(axis, said));
        }
        frame.time().filter(_ -> !frame.isSwath()).stream()
                .flatMap(time -> time.arrays().stream())
                .forEach(time -> addStartOfRun(time, said));
        boolean hasStart = directory.all().stream().anyMatch(this::isStartOfRun);
        var ids = new TrackIds(frame, variables, cache);
        for (FileArray array : directory.all()) {
            if (ScalarCoordinates.isSingleValue(array, frame)
                    && !array.attributes().has("grid_mapping_name")
                    && !packing.names().contains(array.name())
                    && frame.time().stream().noneMatch(time -> time.arrays().contains(array))) {
                addCoordinate(array, said);
                // A forecast's start is often 0, in units of time since itself.
                said.put(
                        array.path(),
                        (valueOf(array) + " " + array.attributes().text("units").replaceFirst("[ T]00:00:00$", ""))
                                .trim());
            } else if (ids.areIn(array)) {
                said.put(FileDescription.LIST + array.path(), listOf(ids, array));
            } else if (hasStart ? isStartOfRun(array) : isOfSteps(array) && TimeOffsets.isLeadTime(array)) {
                addRuns(array, frame.time().orElseThrow(), said);
            }
        }
        return FileDescription.of(said);
    }

    private static String listOf(TrackIds ids, FileArray array) throws IOException {
        try {
            return FileDescription.listOf(ids.in(array).map(FileDescriber::textOf));
        } catch (UnreadableFile _) {
            return "unreadable";
        }
    }

    /** wgrib2 keeps it among the time's attributes. Its types 1 and 2 are analyses, which belong to no run. */
    private static void addStartOfRun(FileArray time, Map<String, String> said) {
        ArrayAttributes given = time.attributes();
        if (!given.text("reference_time_type").matches("[12]")) {
            given.readableNames().stream()
                    .filter(START_AS_ATTRIBUTE.asMatchPredicate())
                    .forEach(name -> said.put(time.path() + ":" + name, textOf(given, name)));
        }
    }

    private boolean isOfSteps(FileArray array) {
        return frame.time().isPresent()
                && !frame.isSwath()
                && frame.timeDimensions().containsAll(array.dimensions());
    }

    private boolean isStartOfRun(FileArray array) {
        return isOfSteps(array)
                && (CoordinateRole.standardName(array).equals("forecast_reference_time")
                        || START_OF_RUN.matcher(array.name()).matches())
                && TimeUnits.resembles(array.attributes().text("units"));
    }

    /** Runs overlap in time. A file of one is known by its start, and one of several by its lead times and its runs. */
    private void addRuns(FileArray startOrLead, TimeCoordinates time, Map<String, String> said) throws IOException {
        try {
            long[] steps = timesOf(time);
            long[] starts = startsOf(startOrLead, steps);
            var leads = new TreeSet<Long>();
            for (int step = 0; step < steps.length; step++) {
                leads.add(steps[step] - starts[step]);
            }
            if (leads.stream().allMatch(lead -> lead == 0)) {
                return;
            }
            said.put(
                    startOrLead.path(),
                    Arrays.stream(starts).distinct().count() == 1
                            ? hoursOf(starts[0]) + " hours since 1970-01-01"
                            : leads.stream()
                                    .map(FileDescriber::hoursOf)
                                    .collect(Collectors.joining(" ", "", " hours earlier")));
            said.put(
                    FileDescription.RUNS + startOrLead.path(),
                    ForecastRuns.describe(IntStream.range(0, steps.length)
                            .mapToObj(step -> new ForecastRuns.Step(steps[step], starts[step]))));
        } catch (UnreadableFile _) {
            said.put(startOrLead.path(), "unreadable");
        }
    }

    private long[] startsOf(FileArray startOrLead, long[] steps) throws IOException {
        String units = startOrLead.attributes().text("units");
        if (!TimeUnits.isDuration(units)) {
            return timesOf(new TimeCoordinates.Elapsed(
                    startOrLead, TimeUnits.parse(units, startOrLead.attributes().text("calendar"))));
        }
        double unitMillis = TimeUnits.millisIn(units, FileCalendar.STANDARD);
        LayerValues leads = PlaneReader.readAll(startOrLead, ArrayPlane.oneColumn(frame.timeDimensions()), cache);
        return IntStream.range(0, steps.length)
                .mapToLong(step -> steps[step] - Math.round(leads.value(step) * unitMillis))
                .toArray();
    }

    private long[] timesOf(TimeCoordinates time) throws IOException {
        var columns = new ArrayList<LayerValues>();
        for (FileArray array : time.arrays()) {
            columns.add(PlaneReader.readAll(array, ArrayPlane.oneColumn(frame.timeDimensions()), cache));
        }
        return time.times(columns);
    }

    private static String hoursOf(long millis) {
        return textOf(millis / 3.6e6);
    }

    /** Its units are compared with its values, and the others that are left out depend on what wrote the file. */
    private void addCoordinate(FileArray array, Map<String, String> said) {
        add(array.path(), array.attributes().without("units", "calendar", "dtype", "bounds", "NAME", "CLASS"), said);
    }

    private void add(String owner, ArrayAttributes given, Map<String, String> said) {
        ArrayAttributes attributes = given.withAsides();
        for (String name : attributes.readableNames()) {
            // Those with a slash are the readers' own notes.
            if (!name.startsWith("/") && !packing.names().contains(name)) {
                said.put(owner + ":" + name, textOf(attributes, name));
            }
        }
    }

    private String valueOf(FileArray scalar) throws IOException {
        try {
            if (scalar.content() instanceof FileArray.Text text) {
                return textOf(text.value().get());
            }
            double value = PlaneReader.readAll(scalar, ArrayPlane.oneColumn(scalar.dimensions()), cache)
                    .value(0);
            return scalar.numbers().type() == NumberType.FLOAT32 ? textOf((float) value) : textOf(value);
        } catch (UnreadableFile _) {
            // Nothing says that the cells depend on it.
            return "unreadable";
        }
    }

    private static String textOf(ArrayAttributes attributes, String name) {
        return attributes.values().getOrDefault(name, List.of()).stream()
                .map(FileDescriber::textOf)
                .collect(Collectors.joining(" "));
    }

    /** A number is written as its shortest decimal, so that it is the same in every type. */
    private static String textOf(Object value) {
        return value instanceof Number number && Double.isFinite(number.doubleValue())
                ? new BigDecimal(number.toString()).stripTrailingZeros().toPlainString()
                : value.toString().trim();
    }
}
