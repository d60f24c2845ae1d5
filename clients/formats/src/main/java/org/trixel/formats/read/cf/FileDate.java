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
import org.trixel.model.dataset.Schema;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

/**
 * Finds the time of variables that have no time coordinate, from attributes such as {@code time_coverage_start}. Variables
 * without a time are refused until they are declared timeless: a timeless unit matches in every period, and the next
 * file replaces it.
 *
 * @param groups the attributes of each group
 */
record FileDate(ArrayDirectory directory, Map<String, ArrayAttributes> groups, ChunkCache cache) {
    static final String REMEDY = "Set the global attributes time_coverage_start and time_coverage_end to times like"
            + " 2020-01-31T00:00:00Z (`ncatted` can), or give --timeless if it holds at every time";

    private static final String HDF_EOS_ATTRIBUTES = "/HDFEOS/ADDITIONAL/FILE_ATTRIBUTES/";

    /**
     * Empty if the variables have a time coordinate, or are timeless.
     *
     * @param dataset one from before readings may be timeless without its reading saying so
     */
    Optional<TimeCoverage> coverageOf(VariableSelection selection, CoordinateHints hints, Optional<Schema> dataset)
            throws IOException {
        if (selection.frame().time().isPresent() || hints.timeless()) {
            return Optional.empty();
        }
        if (!hints.datedByAttributes()) {
            directory.all().stream()
                    .filter(array -> looksLikeTime(array) && !isGriddedValue(array, selection.frame()))
                    .forEach(time -> selection.variables().forEach(variable -> checkUnrelated(variable, time)));
        }
        Optional<TimeCoverage> coverage = stated(selection);
        if (coverage.isEmpty() && dataset.filter(Schema::isTimeless).isEmpty()) {
            throw new UnreadableFile(
                    "no variable or attribute that Trixel knows gives its time. If a variable does, name it with --time. If its name"
                            + " does, give a pattern such as `--time-in-name %%Y%%m%%d`. %s",
                    REMEDY);
        }
        if (coverage.isPresent() && !hints.datedByAttributes()) {
            checkNoOtherTime(selection);
            checkUncontested(coverage.get(), selection);
        }
        return coverage;
    }

    /** For variables that are declared timeless: whether the file gives them a time all the same. */
    boolean isDated(VariableSelection selection) {
        boolean hasCoordinate = selection.variables().stream()
                .anyMatch(variable -> !Collections.disjoint(
                                variable.dimensions(), selection.frame().ignoredDimensions())
                        || directory.listedBy(variable).anyMatch(CoordinateRole.TIME::fits));
        try {
            return hasCoordinate || stated(selection).isPresent();
        } catch (UnreadableFile _) {
            // A period that is not understood is a date too.
            return true;
        }
    }

    private void checkNoOtherTime(VariableSelection selection) throws IOException {
        var signs = new DateSigns(directory, selection.frame(), cache);
        for (FileArray array : directory.all()) {
            if (selection.variables().stream().anyMatch(own -> isOf(own, array)) && signs.mayBeTime(array)) {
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

    private static boolean looksLikeTime(FileArray array) {
        return CoordinateRole.isMeantAsTime(array) || CoordinateRole.TIME.fits(array) || TimeWords.areIn(array.name());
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
