package org.trixel.formats.read.cf;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.UnreadableFile;

/**
 * Finds the time of variables that have no time coordinate, from attributes such as {@code time_coverage_start}. The
 * variables are accepted as timeless only if nothing in the file looks like a time of observation. A mistake there
 * would be costly: a timeless unit matches in every period, and the next file replaces it.
 *
 * @param groups the attributes of each group
 */
record FileDate(ArrayDirectory directory, Map<String, ArrayAttributes> groups) {
    static final String REMEDY = "Set the global attributes time_coverage_start and time_coverage_end to times like"
            + " 2020-01-31T00:00:00Z (`ncatted` can), or give --timeless if it holds at every time";

    private static final String HDF_EOS_ATTRIBUTES = "/HDFEOS/ADDITIONAL/FILE_ATTRIBUTES/";
    private static final Pattern OF_A_PERIOD = Pattern.compile(
            "start|begin|stop|period|temporal|day|month|acquisition|sensing|(obs|ref|valid|base)(date|time)");
    private static final Pattern OF_THE_FILE_ITSELF = Pattern.compile("creat|modif|process|produc(ed|tion)|generat"
            + "|issue|histor|version|update|revis|build|compil|publi|releas|writ|download|access|conver");

    /** As scalars, these date a file. As dimensions, they are those of a climatology, which a job picks from. */
    private static final Pattern PART_OF_A_DATE =
            Pattern.compile("month|week|day|dayofyear|hour|season|pentad|dekad|yyyymm(dd)?|ymd");

    /** A year, or seconds since 1970, at the start of a number. */
    private static final Pattern DATE_LIKE = Pattern.compile("(?<![\\d.])((1[89]|20)\\d\\d|1\\d{9}|1\\.\\d+E9)");

    /**
     * Empty if the variables are timeless. Throws {@link UnreadableFile} if they have a time that is not understood.
     */
    Optional<TimeCoverage> coverageOf(VariableSelection selection) {
        List<FileArray> timeLike = directory.all().stream()
                .filter(array -> looksLikeTime(array) && !isGriddedValue(array, selection.frame()))
                .toList();
        selection.variables().forEach(variable -> timeLike.forEach(time -> checkUnrelated(variable, time)));

        List<Optional<TimeCoverage>> found =
                selection.variables().stream().map(this::coverageOf).toList();
        if (found.stream()
                        .map(coverage -> coverage.map(TimeCoverage::period))
                        .distinct()
                        .count()
                > 1) {
            throw new UnreadableFile("its variables' attributes give different times. Choose some with --variables");
        }
        if (found.getFirst().isEmpty()) {
            if (!timeLike.isEmpty()) {
                throw notUnderstood(timeLike.getFirst());
            }
            groups.values().forEach(FileDate::checkUndated);
            for (FileArray variable : selection.variables()) {
                checkUndated(variable.attributes());
                if (!Collections.disjoint(
                        variable.dimensions(), selection.frame().ignoredDimensions())) {
                    throw new UnreadableFile(
                            "%s has a time dimension, but nothing gives its time. %s", variable.path(), REMEDY);
                }
            }
        }
        return found.getFirst();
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
            throw notUnderstood(time);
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
        for (String name : attributes.readableNames()) {
            String key = TimeWords.joined(name);
            boolean isTimeOfBand = name.startsWith(SeriesAttributes.GDAL_COORDINATE) && TimeWords.areIn(name);
            if (isTimeOfBand
                    || ((TimeWords.areIn(name) || OF_A_PERIOD.matcher(key).find())
                            && !OF_THE_FILE_ITSELF.matcher(key).find()
                            && DATE_LIKE.matcher(attributes.text(name)).find())) {
                throw new UnreadableFile(
                        "it has no time variable, but its attribute %s, '%.60s', may say when it was observed. %s",
                        name, attributes.text(name), REMEDY);
            }
        }
    }

    /** HDF-EOS5 keeps its dates in a variable of text, which is not read. */
    private static boolean looksLikeTime(FileArray array) {
        return CoordinateRole.isMeantAsTime(array)
                || CoordinateRole.TIME.fits(array)
                || TimeWords.areIn(array.name())
                || (array.dimensions().isEmpty()
                        && PART_OF_A_DATE
                                .matcher(TimeWords.joined(array.name()))
                                .matches())
                || TimeWords.joined(array.name()).startsWith("coremetadata");
    }

    /** Such as a map of travel times, or of the year in which forest was lost. */
    private static boolean isGriddedValue(FileArray array, CoordinateFrame frame) {
        return frame.hasAxes() && array.dimensions().containsAll(frame.positionDimensions());
    }

    private static UnreadableFile notUnderstood(FileArray time) {
        return new UnreadableFile(
                "%s may say when it was observed, but is not understood as its time. Name with --time a variable that has"
                        + " units like 'hours since 2020-01-01', or the fields of a date; or give --timeless if it holds at"
                        + " every time",
                time.path());
    }
}
