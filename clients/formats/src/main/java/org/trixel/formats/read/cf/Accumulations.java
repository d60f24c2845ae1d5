package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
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

    private Accumulations() {}

    /** The commonest length, since a month's last dekad, say, is not typical. Refuses steps of unlike lengths. */
    static Optional<Accumulation> lengthOf(VariableSelection selection, FileIngestUnits fileUnits, Calendar calendar) {
        if (fileUnits.timing() != Schema.Timing.BOUNDED
                || selection.variables().stream().noneMatch(variable -> isSum(variable, selection.frame()))) {
            return Optional.empty();
        }
        List<TimeRange> bounds = fileUnits.units().stream()
                .map(unit -> ((IngestUnit.Step) unit).bounds())
                .toList();
        return usualLengthOf(bounds, calendar);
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
                                + " length, or subtract running totals from each other",
                        usual.get(), Accumulation.describe(step.length()));
            }
        }
        return usual;
    }

    /** From the bounds of the lead times, for steps that have none of their own. Refuses unlike lengths. */
    static Optional<Accumulation> lengthByLeadTimes(CoordinateFrame frame, ArrayDirectory directory, ChunkCache cache)
            throws IOException {
        if (!(frame.time().orElse(null) instanceof TimeCoordinates.AfterReference time)) {
            return Optional.empty();
        }
        Optional<FileArray> bounds = directory
                .seenFrom(time.offsets(), time.offsets().attributes().text("bounds"))
                .filter(array -> array.dimensions().size() > 1
                        && array.dimensions().getLast().length() == 2);
        if (bounds.isEmpty()) {
            return Optional.empty();
        }
        LayerValues ends = PlaneReader.readAll(
                bounds.get(), ArrayPlane.oneColumn(bounds.get().dimensions()), cache);
        List<TimeRange> steps = IntStream.range(0, ends.length() / 2)
                .mapToDouble(step -> Math.abs(ends.value(2 * step + 1) - ends.value(2 * step)))
                .mapToObj(length -> new TimeRange(0, Math.round(length * time.unitMillis())))
                .toList();
        return usualLengthOf(steps, time.calendar());
    }

    /** cfgrib drops the intervals, and most forecasts' accumulations are running totals from their start. */
    static void checkNotRunningTotals(FileArray variable, CoordinateFrame frame, ArrayDirectory directory) {
        if (variable.attributes().text("GRIB_stepType").equals("accum")
                && !(frame.time().orElse(null) instanceof TimeCoordinates.Elapsed time
                        && time.array().attributes().has("bounds"))
                && directory
                        .axesOf(variable)
                        .filter(axis -> axis.shape()[0] > 1)
                        .anyMatch(axis -> CoordinateRole.standardName(axis).equals("forecast_period"))) {
            throw new UnreadableFile(
                    "it has accumulations for several forecast steps, which may be running totals, and does not say"
                            + " over how long. Give its time bounds of one length");
        }
    }

    /** Any statistic of GRIB's counts, since forecasts give them all over overlapping intervals. */
    static boolean isSum(FileArray variable, CoordinateFrame frame) {
        ArrayAttributes attributes = variable.attributes();
        if (attributes.has("Grib_Statistical_Interval_Type")
                || attributes.text("GRIB_stepType").equals("accum")) {
            return true;
        }
        return CellMethods.lastInTime(variable, frame)
                .map(method -> method.equals("sum") || method.startsWith("acc"))
                .orElseGet(
                        () -> Stream.of(variable.name(), attributes.text("standard_name"), attributes.text("long_name"))
                                .anyMatch(name -> AMOUNT.matcher(name).find()));
    }
}
