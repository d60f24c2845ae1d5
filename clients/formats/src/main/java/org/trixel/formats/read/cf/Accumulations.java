package org.trixel.formats.read.cf;

import com.google.common.collect.Streams;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.dataset.Accumulation;
import org.trixel.model.dataset.Schema;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

/**
 * Recognises variables that are sums over time, such as accumulated rainfall, and finds the length of time that each
 * step sums. The dataset's schema records that length, so that hourly and six-hourly totals are never mixed in one
 * series.
 */
final class Accumulations {
    private static final Pattern AMOUNT =
            Pattern.compile("(?i)(precipitation|rainfall|snowfall)_amount|_wrt_time|accumulat");

    /** Other methods over lead times, such as a lagged ensemble's mean, say nothing of a step. */
    private static final Pattern SUM_OVER_LEAD_TIMES =
            Pattern.compile("\\b(forecast_period|lead(_?time)?|step):\\s*(\\w+:\\s*)*(sum|acc)");

    private Accumulations() {}

    /** The commonest length, since a month's last dekad, say, is not typical. Refuses steps of unlike lengths. */
    static Optional<Accumulation> lengthOf(
            List<FileArray> variables, CoordinateFrame frame, FileIngestUnits fileUnits) {
        if (fileUnits.timing() != Schema.Timing.BOUNDED
                || variables.stream().noneMatch(variable -> isSum(variable, frame))) {
            return Optional.empty();
        }
        List<TimeRange> bounds = fileUnits.units().stream()
                .map(unit -> ((IngestUnit.Step) unit).bounds())
                .toList();
        return usualLengthOf(bounds, frame.calendar());
    }

    private static Optional<Accumulation> usualLengthOf(List<TimeRange> bounds, Calendar calendar) {
        Optional<Accumulation> usual = bounds.stream()
                .filter(step -> step.length() > 0)
                .collect(Collectors.groupingBy(TimeRange::length, TreeMap::new, Collectors.counting()))
                .entrySet()
                .stream()
                .max(Map.Entry.comparingByValue())
                .map(commonest -> new Accumulation(commonest.getKey()));
        for (TimeRange step : bounds) {
            if (usual.isPresent() && !usual.get().admits(step, calendar)) {
                throw new UnreadableFile(
                        "it has accumulations over %s and over %s, which are not one series. Keep the steps of one"
                                + " length; or if they are running totals, give `--totals running`",
                        usual.get(), Accumulation.describe(step.length()));
            }
        }
        return usual;
    }

    /** From the bounds of the lead times, for steps that have none of their own. Refuses unlike lengths. */
    static Optional<Accumulation> lengthByLeadTimes(
            FileArray variable,
            CoordinateFrame frame,
            FileIngestUnits fileUnits,
            ArrayDirectory directory,
            ChunkCache cache)
            throws IOException {
        Optional<FileArray> lead = leadTimesOf(variable, frame, directory);
        Optional<FileArray> bounds = lead.flatMap(
                        array -> directory.seenFrom(array, array.attributes().text("bounds")))
                .filter(array -> array.dimensions().size() > 1
                        && array.dimensions().getLast().length() == 2)
                .filter(array -> array.dimensions()
                        .subList(0, array.dimensions().size() - 1)
                        .equals(lead.get().dimensions()));
        if (bounds.isEmpty()) {
            return Optional.empty();
        }
        TimeCoordinates time = frame.time().orElseThrow();
        double unitMillis = time instanceof TimeCoordinates.AfterReference after
                ? after.unitMillis()
                : TimeCoordinates.AfterReference.of((TimeCoordinates.Elapsed) time, lead.get())
                        .unitMillis();
        ArrayPlane plane = ArrayPlane.inFileOrder(
                time.dimensions(), bounds.get().dimensions().getLast());
        LayerValues leads = PlaneReader.readAll(lead.get(), plane, cache);
        LayerValues ends = PlaneReader.readAll(bounds.get(), plane, cache);
        // The calendar must see where a step lies, to admit a month's last dekad.
        IntToLongFunction timeOf = end -> ((IngestUnit.Step) fileUnits.units().get(end / 2)).time()
                + Math.round((ends.value(end) - leads.value(end)) * unitMillis);
        List<TimeRange> steps = IntStream.range(0, fileUnits.units().size())
                .mapToObj(
                        step -> FileIngestUnits.between(timeOf.applyAsLong(2 * step), timeOf.applyAsLong(2 * step + 1)))
                .toList();
        return usualLengthOf(steps, time.calendar());
    }

    /** Those that were added to the forecast's start, or that have bounds along the valid times and are no other's. */
    private static Optional<FileArray> leadTimesOf(
            FileArray variable, CoordinateFrame frame, ArrayDirectory directory) {
        return frame.time().flatMap(time -> switch (time) {
            case TimeCoordinates.AfterReference after -> Optional.of(after.offsets());
            case TimeCoordinates.Elapsed _ ->
                Streams.concat(directory.listedBy(variable), directory.axesOf(variable), unlistedLeadTimes(directory))
                        .filter(array -> TimeOffsets.isLeadTime(array)
                                && array.attributes().has("bounds")
                                && time.dimensions().containsAll(array.dimensions()))
                        .findFirst();
            default -> Optional.empty();
        });
    }

    private static Stream<FileArray> unlistedLeadTimes(ArrayDirectory directory) {
        return directory.all().stream()
                .filter(array ->
                        TimeOffsets.isLeadTime(array) && !array.dimensions().isEmpty() && !directory.isListed(array));
    }

    /** Any statistic of GRIB's counts, since forecasts give them all over overlapping intervals. */
    static boolean isSum(FileArray variable, CoordinateFrame frame) {
        ArrayAttributes attributes = variable.attributes();
        if (attributes.has("Grib_Statistical_Interval_Type")
                || attributes.text("GRIB_stepType").equals("accum")
                || SUM_OVER_LEAD_TIMES.matcher(attributes.text("cell_methods")).find()) {
            return true;
        }
        return CellMethods.lastInTime(variable, frame)
                .map(method -> method.equals("sum") || method.startsWith("acc"))
                .orElseGet(
                        () -> Stream.of(variable.name(), attributes.text("standard_name"), attributes.text("long_name"))
                                .anyMatch(name -> AMOUNT.matcher(name).find()));
    }
}
