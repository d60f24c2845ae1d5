package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

/**
 * Finds the time of variables that have no time coordinate, from attributes such as {@code time_coverage_start}. The
 * variables are accepted as timeless only if nothing in the file {@link DateSigns may be} a time of observation. A mistake there
 * would be costly: a timeless unit matches in every period, and the next file replaces it.
 *
 * @param groups the attributes of each group
 */
record FileDate(String fileName, ArrayDirectory directory, Map<String, ArrayAttributes> groups, ChunkCache cache) {
    static final String REMEDY = "Set the global attributes time_coverage_start and time_coverage_end to times like"
            + " 2020-01-31T00:00:00Z (`ncatted` can), or give --timeless if it holds at every time";

    private static final String HDF_EOS_ATTRIBUTES = "/HDFEOS/ADDITIONAL/FILE_ATTRIBUTES/";

    /**
     * Empty if the variables are timeless. Throws {@link UnreadableFile} if they have a time that is not understood.
     */
    Optional<TimeCoverage> coverageOf(VariableSelection selection) throws IOException {
        List<FileArray> timeLike = directory.all().stream()
                .filter(array -> looksLikeTime(array) && !isGriddedValue(array, selection.frame()))
                .toList();
        selection.variables().forEach(variable -> timeLike.forEach(time -> checkUnrelated(variable, time)));
        Optional<TimeCoverage> coverage = stated(selection);
        if (coverage.isEmpty() && !timeLike.isEmpty()) {
            throw notUnderstood(timeLike.getFirst().path());
        }
        var signs = new DateSigns(directory, selection.frame(), cache);
        for (FileArray array : directory.all()) {
            boolean counts =
                    coverage.isEmpty() || selection.variables().stream().anyMatch(own -> isOf(own, array));
            if ((counts && signs.mayBeTime(array)) || (coverage.isEmpty() && signs.isMapOfDates(array))) {
                throw notUnderstood(array.path());
            }
        }
        for (FileArray variable : selection.variables()) {
            for (ArrayDimension further : selection.frame().furtherDimensionsOf(variable)) {
                if (TimeWords.areWithin(further.name())) {
                    throw notUnderstood("the dimension " + further.name());
                }
            }
        }
        coverage.ifPresentOrElse(period -> checkUncontested(period, selection), () -> checkTimeless(selection));
        return coverage;
    }

    /** For when the user has said that the attributes give the time, whatever else the file holds. */
    TimeCoverage statedCoverageOf(VariableSelection selection) {
        return stated(selection).orElseThrow(() -> new UnreadableFile("no attribute gives its time. %s", REMEDY));
    }

    private Optional<TimeCoverage> stated(VariableSelection selection) {
        List<Optional<TimeCoverage>> found =
                selection.variables().stream().map(this::coverageOf).toList();
        if (found.stream()
                        .map(coverage -> coverage.map(TimeCoverage::period))
                        .distinct()
                        .count()
                > 1) {
            throw new UnreadableFile("its variables' attributes give different times. Choose some with --variables");
        }
        return found.getFirst();
    }

    private boolean isOf(FileArray variable, FileArray array) {
        boolean isBeside = array.group().equals(variable.group())
                && (CoordinateRole.TIME.fits(array) || TimeWords.areOfObserving(TimeWords.namesOf(array)));
        return isBeside
                || directory.lists(variable, array)
                || (!array.isSameAs(variable) && !Collections.disjoint(variable.dimensions(), array.dimensions()));
    }

    private void checkTimeless(VariableSelection selection) {
        groups.values().forEach(FileDate::checkUndated);
        for (FileArray array : directory.all()) {
            // Another variable's date is not these variables', but a scalar may be there only to hold attributes.
            if (array.dimensions().isEmpty() || selection.variables().stream().anyMatch(array::isSameAs)) {
                checkUndated(array.attributes());
            } else if (array.isAxis() || selection.frame().isPosition(array)) {
                DateSigns.firstNamedDateIn(array.attributes()).ifPresent(name -> refuse(name, array.attributes()));
            }
        }
        for (FileArray variable : selection.variables()) {
            if (DateShapes.areIn(variable.path())) {
                throw new UnreadableFile("the name %s may say when it was observed. %s", variable.path(), REMEDY);
            }
            if (!Collections.disjoint(variable.dimensions(), selection.frame().ignoredDimensions())) {
                throw new UnreadableFile(
                        "%s has a time dimension, but nothing gives its time. %s", variable.path(), REMEDY);
            }
        }
        if (DateShapes.areInFileName(fileName)) {
            throw new UnreadableFile("it has no time variable, but its name may say when it was observed. %s", REMEDY);
        }
    }

    /** A period may be left over from the file that this one was made from, or be that of a whole collection. */
    private void checkUncontested(TimeCoverage coverage, VariableSelection selection) {
        TimeRange period = coverage.period();
        List<ArrayAttributes> places = Stream.concat(
                        Stream.ofNullable(groups.get("/")),
                        selection.variables().stream().map(FileArray::attributes))
                .toList();
        for (ArrayAttributes attributes : places) {
            for (String name : attributes.readableNames()) {
                if ((TimeWords.areOfObserving(name) || (TimeWords.areWithin(name) && !TimeWords.areOfMaking(name)))
                        && DateText.parse(attributes.text(name)).stream()
                                .anyMatch(time -> time <= period.start() - Calendar.DAY_MILLIS
                                        || time >= period.end() + Calendar.DAY_MILLIS)) {
                    throw new UnreadableFile(
                            "its attribute %s, '%.60s', is outside the period of %s. Correct that period, or give"
                                    + " `--time attributes` if it is right",
                            name, attributes.text(name), coverage.source());
                }
            }
        }
    }

    /** From the variable's group and those above it, the nearest first. */
    private Optional<TimeCoverage> coverageOf(FileArray variable) {
        var paths = new ArrayList<String>();
        for (String group = variable.group(); !group.isEmpty(); group = ArrayDirectory.parentOf(group)) {
            paths.addAll(List.of(group, group + "what/"));
        }
        paths.add(HDF_EOS_ATTRIBUTES);
        return paths.stream()
                .flatMap(path -> Stream.ofNullable(groups.get(path))
                        .flatMap(attributes -> TimeCoverage.in(attributes, path).stream()))
                .findFirst()
                .or(() -> TimeCoverage.in(variable.attributes(), variable.path()));
    }

    /** The attributes would give the whole file's period, where these give each step's or each cell's time. */
    private static void checkUnrelated(FileArray variable, FileArray time) {
        if (!Collections.disjoint(variable.dimensions(), time.dimensions())) {
            throw notUnderstood(time.path());
        }
        if (CoordinateRole.isMeantAsTime(time) && variable.group().startsWith(time.group())) {
            throw new UnreadableFile(
                    "%s does not lie along the file's time, %s. Give --timeless if it holds at every time%s",
                    variable.path(),
                    time.path(),
                    time.hasOneElement() ? ", or `--time " + time.path() + "` if that is its time" : "");
        }
    }

    private static void checkUndated(ArrayAttributes attributes) {
        DateSigns.firstDateIn(attributes).ifPresent(name -> refuse(name, attributes));
    }

    private static void refuse(String name, ArrayAttributes attributes) {
        throw new UnreadableFile(
                "it has no time variable, but its attribute %s, '%.60s', may say when it was observed. %s",
                name, attributes.text(name), REMEDY);
    }

    /** HDF-EOS5 keeps its dates in a variable of text, which is not read. */
    private static boolean looksLikeTime(FileArray array) {
        return CoordinateRole.isMeantAsTime(array)
                || CoordinateRole.TIME.fits(array)
                || TimeWords.areIn(array.name())
                || TimeWords.joined(array.name()).startsWith("coremetadata");
    }

    /** Such as a map of travel times, or of the year in which forest was lost. */
    private static boolean isGriddedValue(FileArray array, CoordinateFrame frame) {
        return frame.hasAxes() && array.dimensions().containsAll(frame.positionDimensions());
    }

    private static UnreadableFile notUnderstood(String what) {
        return new UnreadableFile(
                "%s may say when it was observed, but is not understood as its time. Name with --time a variable that has"
                        + " units like 'hours since 2020-01-01', or the fields of a date; or set the global attributes"
                        + " time_coverage_start and time_coverage_end, and give `--time attributes`; or give --timeless if it"
                        + " holds at every time",
                what);
    }
}
