package org.trixel.formats.read.cf;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.UnreadableFile;

/**
 * Finds the array of offsets that must be added to a file's CF time where that time is only a reference: each cell's
 * delay after the start of its granule, as in GHRSST and TROPOMI, or a forecast's lead time. If the file leaves the
 * matter in doubt it is refused, with the options that settle it.
 */
final class TimeOffsets {
    private static final Set<String> NAMES = Set.of("sstdtime", "dtime", "deltatime", "timeoffset");
    private static final Pattern LEAD_TIME =
            Pattern.compile("step|lead|leadtime|forecast(period|hour|time)|predictiontimedelta");

    private final ArrayDirectory directory;
    private final CoordinateHints hints;

    private final DateFieldFinder dateFields;
    private final List<FileArray> namedAsTime;
    private final List<FileArray> forecastPeriods;

    TimeOffsets(ArrayDirectory directory, CoordinateHints hints, DateFieldFinder dateFields) {
        this.directory = directory;
        this.hints = hints;
        this.dateFields = dateFields;
        namedAsTime = directory.all().stream()
                .filter(array -> hasKnownName(array) || TimeWords.areIn(array.name()))
                .filter(array -> !directory.isBounds(array))
                .toList();
        forecastPeriods = directory.all().stream()
                .filter(array -> CoordinateRole.standardName(array).equals("forecast_period"))
                .toList();
    }

    /** The reference itself, if nothing refines it. */
    TimeCoordinates refine(TimeCoordinates.Elapsed reference, FileArray variable, CoordinateFrame spatial) {
        if (hints.time().isEmpty()) {
            boolean isStart = CoordinateRole.standardName(reference.array()).equals("forecast_reference_time");
            Optional<FileArray> period = isStart ? periodOf(variable, reference.array()) : Optional.empty();
            if (period.isPresent()) {
                return TimeCoordinates.AfterReference.of(reference, period.get());
            }
        }
        return spatial.hasAxes() ? reference : withCellTimes(reference, variable, spatial);
    }

    /** The one that the variable names, or else the only one, if that is no other variable's. */
    private Optional<FileArray> periodOf(FileArray variable, FileArray start) {
        List<FileArray> serving = forecastPeriods.stream()
                .filter(array -> serves(array, variable))
                .toList();
        List<FileArray> named = serving.stream()
                .filter(array -> directory.lists(variable, array)
                        || (array.isAxis() && variable.dimensions().containsAll(array.dimensions())))
                .toList();
        List<FileArray> likely = named.isEmpty() ? serving : named;
        boolean listsALead = directory.listedBy(variable).anyMatch(TimeOffsets::isLeadTime);
        boolean isOfOthers = named.isEmpty()
                && serving.stream()
                        .anyMatch(array -> !array.isSameAs(variable) && (listsALead || directory.isListed(array)));
        if (likely.size() > 1 || isOfOthers) {
            throw new UnreadableFile(
                    "its time, %1$s, is when the forecast began, but it does not say whether its lead time is in %2$s. If so,"
                            + " give `--time %1$s,%3$s` or the like; if it has none, `--time %1$s`",
                    start.path(), ArrayDirectory.list(likely), likely.getFirst().path());
        }
        return likely.stream().findFirst();
    }

    static boolean isLeadTime(FileArray array) {
        return TimeUnits.isDuration(array.attributes().text("units"))
                && (CoordinateRole.standardName(array).equals("forecast_period")
                        || LEAD_TIME.matcher(TimeWords.joined(array.name())).matches());
    }

    private TimeCoordinates withCellTimes(
            TimeCoordinates.Elapsed reference, FileArray variable, CoordinateFrame spatial) {
        List<FileArray> finer = namedAsTime.stream()
                .filter(array -> CoordinateFinder.spans(variable, array) && isFiner(array, reference, spatial))
                .toList();
        List<FileArray> known = finer.stream()
                .filter(array -> hasKnownName(array) && serves(array, variable))
                .toList();
        boolean isSingle = reference.array().hasOneElement();
        if (isSingle && known.size() == 1) {
            FileArray offsets = known.getFirst();
            if (hints.time().isEmpty() && !directory.lists(variable, offsets)) {
                checkNoneListed(finer, offsets, reference.array(), variable);
            }
            return TimeUnits.resembles(offsets.attributes().text("units"))
                    ? LeapSecondDetector.timeCoordinateOf(offsets, spatial, hints.countsLeapSeconds())
                    : TimeCoordinates.AfterReference.of(reference, offsets);
        }
        if (!hints.time().isEmpty()) {
            return reference;
        }
        boolean isSwath = !Collections.disjoint(reference.dimensions(), spatial.positionDimensions());
        if (!isSingle) {
            checkNone(isSwath ? known : List.of(), reference.array());
            return reference;
        }
        Optional<TimeCoordinates> fields = dateFields
                .timeOf(variable, spatial)
                .filter(timeCoordinates ->
                        finer.contains(timeCoordinates.arrays().getFirst()));
        if (fields.isPresent()) {
            return fields.get();
        }
        checkNone(
                finer.stream()
                        .filter(array -> hasTimeUnits(array) || isPerLine(array, spatial))
                        .toList(),
                reference.array());
        if (isSwath) {
            checkNotBareReference(reference.array());
        }
        return reference;
    }

    /** Offsets that are known only by their name do not come before those that the variable lists. */
    private void checkNoneListed(List<FileArray> finer, FileArray known, FileArray reference, FileArray variable) {
        Optional<FileArray> own = finer.stream()
                .filter(array -> directory.lists(variable, array)
                        && TimeUnits.isDuration(array.attributes().text("units")))
                .findFirst();
        if (own.isPresent()) {
            throw new UnreadableFile(
                    "the offsets from its time could be %2$s or %3$s. Choose with `--time %1$s,%2$s` or the like",
                    reference.path(), own.get().path(), known.path());
        }
    }

    /** A subsetting service keeps a granule's time coordinate, but drops the offsets unless they are asked for. */
    private static void checkNotBareReference(FileArray time) {
        if (TimeWords.split(time.attributes().text("long_name")).contains("reference")) {
            throw new UnreadableFile(
                    "its time, %s, is only a reference, and the offsets from it are absent. Get the file with them, or give"
                            + " `--time %s` to put every cell at that time",
                    time.path(), time.path());
        }
    }

    private static boolean isPerLine(FileArray array, CoordinateFrame spatial) {
        return !array.dimensions().containsAll(spatial.positionDimensions());
    }

    /** Whether it tells apart cells to which the reference gives one time. */
    private static boolean isFiner(FileArray array, TimeCoordinates reference, CoordinateFrame spatial) {
        List<ArrayDimension> own = reference.dimensions();
        return array.dimensions().stream()
                .anyMatch(dimension -> spatial.positionDimensions().contains(dimension) && !own.contains(dimension));
    }

    private boolean serves(FileArray offsets, FileArray variable) {
        return CoordinateFinder.spans(variable, offsets)
                && directory
                        .seenFrom(variable, offsets.name())
                        .filter(offsets::isSameAs)
                        .isPresent();
    }

    static boolean hasKnownName(FileArray array) {
        return NAMES.contains(TimeWords.joined(array.name()));
    }

    static boolean hasTimeUnits(FileArray array) {
        String units = array.attributes().text("units");
        return TimeUnits.resembles(units) || TimeUnits.isDuration(units);
    }

    private static void checkNone(List<FileArray> finer, FileArray reference) {
        if (finer.isEmpty()) {
            return;
        }
        FileArray own =
                finer.stream().filter(TimeOffsets::hasTimeUnits).findFirst().orElse(finer.getFirst());
        boolean isWhole = TimeUnits.resembles(own.attributes().text("units"));
        throw new UnreadableFile(
                "its time, %s, may be only a reference, with the cells' own in %s. If so, %sgive `--time %s`; if not, `--time %s`",
                reference.path(),
                own.path(),
                hasTimeUnits(own) ? "" : "make that numbers with units like 'seconds', and ",
                isWhole ? own.path() : reference.path() + "," + own.path(),
                reference.path());
    }
}
