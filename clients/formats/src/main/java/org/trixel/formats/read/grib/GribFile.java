package org.trixel.formats.read.grib;

import com.google.common.collect.ImmutableMap;
import com.google.common.io.Closer;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.ArrayFile;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.FileBytes;
import org.trixel.formats.read.array.NumberType;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.model.dataset.Accumulation;
import org.trixel.model.dataset.ForecastRuns;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.Durations;
import org.trixel.model.time.TimeRange;
import ucar.unidata.io.RandomAccessFile;

/**
 * Opens a GRIB file as an {@link ArrayFile}. Fields of the same name are stacked into one array by time, ensemble
 * member and level, and are given CF coordinates. Unlike other GRIB readers, it writes no index beside the file.
 *
 * <p>netCDF-Java reads plain GRIB2, which therefore needs no Python. {@link EccodesFields} gives the fields of all else.
 */
public final class GribFile {
    private final Optional<Duration> accumulation;
    private final GribCoordinates coordinates = new GribCoordinates();

    private GribFile(Optional<Duration> accumulation) {
        this.accumulation = accumulation;
    }

    public static boolean followsHeader(FileBytes bytes) throws IOException {
        return GribMessages.headerLength(bytes).isPresent();
    }

    /**
     * @param accumulation of fields that cover an interval, only those of this length are read
     * @param wanted the variables that will be read; empty for all
     */
    public static ArrayFile open(Path path, FileBytes bytes, Optional<Duration> accumulation, List<String> wanted)
            throws IOException {
        Closer resources = Closer.create();
        try {
            resources.register(bytes);
            var input = new RandomAccessFile(path.toString(), "r");
            resources.register(input::close);
            input.order(RandomAccessFile.BIG_ENDIAN);
            var eccodes = resources.register(new EccodesFields(path, bytes));
            var messages = new GribMessages(bytes, input, eccodes);
            Optional<List<FileArray>> own = messages.read().map(new GribFile(accumulation)::arraysOf);
            if (own.isPresent() && (messages.areAllPlain() || hasAll(own.get(), wanted) || !eccodes.open())) {
                return new ArrayFile("GRIB2", own.get(), Map::of, resources);
            }
            List<FileArray> arrays = new GribFile(accumulation).arraysOf(eccodes.neededFor("GRIB edition 1"));
            arrays.addAll(eccodes.positions());
            return new ArrayFile(eccodes.format(), arrays, Map::of, resources);
        } catch (Throwable e) {
            resources.close();
            throw e;
        }
    }

    private static boolean hasAll(List<FileArray> arrays, List<String> wanted) {
        return !wanted.isEmpty()
                && arrays.stream()
                        .filter(array -> array.content() instanceof FileArray.Numbers)
                        .map(FileArray::name)
                        .toList()
                        .containsAll(wanted);
    }

    private List<FileArray> arraysOf(List<GribField> fields) {
        var byName = fields.stream().collect(Collectors.groupingBy(GribField::name, TreeMap::new, Collectors.toList()));
        var arrays = new ArrayList<FileArray>();
        for (var entry : byName.entrySet()) {
            String name = entry.getKey() + levelSuffix(entry.getValue());
            try {
                arrays.add(variable(name, ofOneLength(entry.getValue())));
            } catch (UnreadableFile e) {
                arrays.add(new FileArray(
                        "/", name, List.of(), new ArrayAttributes(Map.of()), new FileArray.Opaque(e.getMessage())));
            }
        }
        arrays.addAll(coordinates.arrays());
        return arrays;
    }

    private void checkAlike(List<GribField> fields) {
        GribField first = fields.getFirst();
        first.grid().check();
        for (GribField field : fields) {
            if (!field.grid().equals(first.grid())) {
                throw new UnreadableFile("its fields have different grids. Separate them with `grib_copy`");
            }
        }
        if (fields.stream().map(GribField::units).distinct().count() > 1) {
            throw new UnreadableFile("its fields have different units. Separate them with `grib_copy`");
        }
        if (fields.stream().map(GribField::otherSurface).distinct().count() > 1) {
            throw new UnreadableFile("its layers end at different kinds of surface. Separate them with `grib_copy`");
        }
        if (fields.stream().map(GribField::level).distinct().count()
                < fields.stream()
                        .map(field -> List.of(field.level(), field.secondLevel()))
                        .distinct()
                        .count()) {
            throw new UnreadableFile("it has different layers that begin at one level. Separate them with `grib_copy`");
        }
    }

    private FileArray variable(String name, List<GribField> fields) {
        checkAlike(fields);
        GribField first = fields.getFirst();
        var dimensions = new ArrayList<ArrayDimension>();
        var indexers = new ArrayList<Function<GribField, Integer>>();
        List<TimeRange> periods = fields.stream()
                .map(GribField::period)
                .distinct()
                .sorted(Comparator.comparingLong(TimeRange::end))
                .toList();
        dimensions.add(coordinates.time(periods, first.isInterval()));
        indexers.add(field -> periods.indexOf(field.period()));
        Map<String, Function<GribField, Double>> further = ImmutableMap.of(
                "member",
                field -> (double) field.member().orElse(0),
                first.product().level().name(),
                field -> field.level().orElse(0.0));
        further.forEach((dimension, valueOf) -> {
            List<Double> values =
                    fields.stream().map(valueOf).distinct().sorted().toList();
            if (values.size() > 1) {
                dimensions.add(coordinates.axis(dimension, "", values));
                indexers.add(field -> values.indexOf(valueOf.apply(field)));
            }
        });
        dimensions.addAll(first.grid().dimensionsIn(coordinates));

        int[] shape = IntStream.range(0, dimensions.size())
                .map(axis -> axis < indexers.size() ? 1 : dimensions.get(axis).length())
                .toArray();
        var byIndex = fields.stream()
                .collect(Collectors.groupingBy(field ->
                        indexers.stream().map(indexer -> indexer.apply(field)).toList()));
        var numbers = new FileArray.Numbers(NumberType.FLOAT32, FieldChunks.ORDER, new FieldChunks(shape, byIndex));
        ArrayAttributes attributes = attributesOf(fields);
        if (attributes.has(ArrayAttributes.FORMER_NAME)) {
            // A field knows only what its parameter was called.
            String suffix = name.substring(first.parameter().name().length());
            attributes =
                    attributes.with(ArrayAttributes.FORMER_NAME, attributes.text(ArrayAttributes.FORMER_NAME) + suffix);
        }
        return new FileArray("/", name, dimensions, attributes, numbers);
    }

    private ArrayAttributes attributesOf(List<GribField> fields) {
        GribField first = fields.getFirst();
        ArrayAttributes attributes = first.attributes().with("units", first.units());
        if (first.isInterval()) {
            attributes = attributes.with("Grib_Statistical_Interval_Type", first.statisticName());
        }
        if (fields.stream().anyMatch(field -> field.secondLevel().isPresent())) {
            attributes = attributes.with("second_levels", secondLevelsOf(fields));
        }
        attributes = attributes
                .with(
                        ArrayAttributes.ASIDE + "typeOfGeneratingProcess",
                        allOf(fields, field -> String.valueOf(field.product().process())))
                .with(
                        GribField.ORIGIN,
                        allOf(fields, field -> field.attributes().text(GribField.ORIGIN)))
                .with(
                        ArrayAttributes.LABELS,
                        allOf(fields, field -> field.attributes().text(ArrayAttributes.LABELS)));
        var scalars = new ArrayList<String>();
        first.parameter().definingCentre().ifPresent(centre -> scalars.add(coordinates.scalar("centre", centre)));
        first.otherSurface().ifPresent(kind -> scalars.add(coordinates.scalar("second_surface", kind)));
        if (first.member().isPresent()
                && fields.stream().map(GribField::member).distinct().count() == 1) {
            scalars.add(coordinates.scalar("realization", first.member().get()));
        }
        return withRun(attributes, fields).with("coordinates", String.join(" ", scalars));
    }

    private static String allOf(List<GribField> fields, Function<GribField, String> textOf) {
        return fields.stream().map(textOf).distinct().sorted().collect(Collectors.joining("; "));
    }

    /** Runs overlap in time. A file of one is known by its start, and one of several by its lead times and its runs. */
    private static ArrayAttributes withRun(ArrayAttributes attributes, List<GribField> fields) {
        var starts = new TreeSet<Long>();
        var leads = new TreeSet<Long>();
        var steps = new HashSet<ForecastRuns.Step>();
        for (GribField field : fields) {
            long start = field.product().referenceTime().orElse(field.period().end());
            steps.add(new ForecastRuns.Step(field.period().end(), start));
            starts.add(start);
            leads.add(field.period().end() - start);
        }
        if (leads.last() <= 0) {
            return attributes;
        }
        return starts.size() == 1
                ? attributes.with(
                        ArrayAttributes.ASIDE + "reference_time",
                        Instant.ofEpochMilli(starts.first()).toString())
                : attributes
                        .with(
                                ArrayAttributes.ASIDE + "lead_times",
                                leads.stream().map(Durations::format).collect(Collectors.joining(" ")))
                        .with(ArrayAttributes.RUNS, ForecastRuns.describe(steps.stream()));
    }

    /** A dimension has only where its layers begin. Files are compared by this attribute, as by any that names levels. */
    private static String secondLevelsOf(List<GribField> fields) {
        var byFirst = new TreeMap<Double, Double>();
        fields.forEach(field ->
                byFirst.put(field.level().orElse(0.0), field.secondLevel().orElse(0.0)));
        return byFirst.values().stream().map(String::valueOf).collect(Collectors.joining(", "));
    }

    /** Forecasts hold overlapping intervals, and a sum over all of them would count the same rain many times. */
    private List<GribField> ofOneLength(List<GribField> fields) {
        fields.forEach(GribField::checkUnderstood);
        var byLength = fields.stream()
                .collect(Collectors.groupingBy(GribField::lengthMillis, TreeMap::new, Collectors.toList()));
        if (fields.stream().noneMatch(GribField::isInterval) || (accumulation.isEmpty() && areOneSeries(fields))) {
            return fields;
        }
        if (byLength.lastKey() == 0) {
            throw new UnreadableFile("its fields cover no time, as at a forecast's start. Leave this step out");
        }
        return accumulation
                .map(length -> byLength.get(length.toMillis()))
                .orElseThrow(() -> new UnreadableFile(
                        "its fields cover intervals of %s%s. Choose one of those with the option 'accumulation'",
                        byLength.keySet().stream().map(Durations::format).collect(Collectors.joining(", ")),
                        accumulation
                                .map(length -> ", not of " + Durations.format(length.toMillis()))
                                .orElse("")));
    }

    /** Months differ in length, but running totals are no series even where they are all about a month long. */
    private static boolean areOneSeries(List<GribField> fields) {
        List<TimeRange> periods =
                fields.stream().map(GribField::period).distinct().toList();
        long length = periods.getFirst().length();
        return length > 0
                && periods.stream().allMatch(period -> new Accumulation(length).admits(period, Calendar.STANDARD))
                && periods.stream().map(TimeRange::start).distinct().count() == periods.size();
    }

    /** A lone level is part of the name, so that a file of another level is not taken for the same variable. */
    private static String levelSuffix(List<GribField> fields) {
        GribField first = fields.getFirst();
        if (fields.stream().map(GribField::level).distinct().count() > 1) {
            return "";
        }
        return Stream.concat(first.level().stream(), first.secondLevel().stream())
                .filter(level -> level != 0)
                .map(level -> "_"
                        + BigDecimal.valueOf(level)
                                .stripTrailingZeros()
                                .toPlainString()
                                .replaceAll("\\W", "_"))
                .collect(Collectors.joining());
    }
}
