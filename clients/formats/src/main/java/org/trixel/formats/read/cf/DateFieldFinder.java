package org.trixel.formats.read.cf;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.UnreadableFile;

/**
 * Finds times that are stored as separate arrays of year, month, day and so on in one group, as in GPM's
 * {@code ScanTime} and in ocean colour's swaths. It is used where a file has no CF time coordinate for its cells.
 */
final class DateFieldFinder {
    private static final List<String> TO_THE_SECOND =
            List.of("year", "month", "day|dayofmonth", "hour", "minute", "second");
    private static final String MILLISECOND = "milli.*|msec";
    private static final List<String> ORDINAL = List.of("year", "day|dayofyear", "msec");

    private final List<TimeCoordinates> candidates;

    DateFieldFinder(ArrayDirectory directory) {
        candidates = directory.all().stream().collect(Collectors.groupingBy(FileArray::group)).values().stream()
                .flatMap(group -> timeIn(group).stream())
                .toList();
    }

    /** Of several swaths in one file, each has its own, in the group nearest to its latitudes. */
    Optional<TimeCoordinates> timeOf(FileArray variable, CoordinateFrame spatial) {
        Comparator<TimeCoordinates> nearest = Comparator.comparingLong(timeCoordinates ->
                -ArrayDirectory.sharedDepth(timeCoordinates.arrays().getFirst(), spatial.latitude()));
        List<TimeCoordinates> fitting = candidates.stream()
                .filter(timeCoordinates -> variable.dimensions().containsAll(timeCoordinates.dimensions()))
                .sorted(nearest)
                .toList();
        if (fitting.size() > 1 && nearest.compare(fitting.get(0), fitting.get(1)) == 0) {
            throw new UnreadableFile(
                    "its time could be in %s or in %s. Name the fields with the option 'time'",
                    ArrayDirectory.list(fitting.get(0).arrays()),
                    ArrayDirectory.list(fitting.get(1).arrays()));
        }
        return fitting.stream().findFirst();
    }

    /** A date alone is not taken: its time of day may be in a variable of some other name. */
    private static Optional<TimeCoordinates> timeIn(List<FileArray> group) {
        List<FileArray> fields = fieldsIn(group, TO_THE_SECOND);
        if (fields.size() == TO_THE_SECOND.size()) {
            named(group, MILLISECOND).ifPresent(fields::add);
            return Optional.of(new TimeCoordinates.DateFields(List.copyOf(fields)));
        }
        List<FileArray> ordinal = fieldsIn(group, ORDINAL);
        boolean isOrdinal = ordinal.size() == ORDINAL.size()
                && named(group, "month|hour|second").isEmpty();
        return isOrdinal ? Optional.of(new TimeCoordinates.OrdinalFields(List.copyOf(ordinal))) : Optional.empty();
    }

    private static List<FileArray> fieldsIn(List<FileArray> group, List<String> patterns) {
        var fields = new ArrayList<FileArray>();
        patterns.forEach(pattern -> named(group, pattern).ifPresent(fields::add));
        return fields;
    }

    private static Optional<FileArray> named(List<FileArray> group, String pattern) {
        Pattern names = Pattern.compile(pattern);
        return group.stream()
                .filter(array -> names.matcher(TimeWords.joined(array.name())).matches())
                .findFirst();
    }
}
