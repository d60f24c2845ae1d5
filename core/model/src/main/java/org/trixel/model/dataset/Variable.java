package org.trixel.model.dataset;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A quantity that every cell of a dataset has. Its units are empty if the file names none. */
public record Variable(
        String name, String units, List<Dimension> dimensions, List<ScalarCoordinate> scalars, TimeSampling sampling) {

    /**
     * A CF scalar coordinate, which all of a variable's values share, such as one level or one ensemble member.
     *
     * @param value with its units, if it has any: {@code 2 m}
     */
    public record ScalarCoordinate(String name, String value) {
        private static final String ROOT = "/";

        /**
         * Marks one that is <i>unexplained</i>: the file holds it without saying what it is. Files must agree on it only
         * if both have it. The mark is the start of its name.
         */
        public enum Doubt {
            NUMBER("unexplained number "),
            DATE("unexplained date in "),
            GROUP("unexplained group of ");

            private final String mark;

            Doubt(String mark) {
                this.mark = mark;
            }

            /** Empty unless the scalar has this mark. */
            public Optional<String> placeOf(ScalarCoordinate scalar) {
                return Optional.of(scalar.name)
                        .filter(name -> name.startsWith(mark))
                        .map(name -> name.substring(mark.length()));
            }

            public ScalarCoordinate about(String place, String value) {
                return new ScalarCoordinate(mark + place, value);
            }
        }

        /** @param path empty for the root */
        public static ScalarCoordinate groupOf(String variable, String path) {
            return Doubt.GROUP.about(variable, path.isEmpty() ? ROOT : path);
        }

        private boolean isRootGroup() {
            return doubt().equals(Optional.of(Doubt.GROUP)) && value.equals(ROOT);
        }

        public Optional<Doubt> doubt() {
            return Stream.of(Doubt.values())
                    .filter(doubt -> name.startsWith(doubt.mark))
                    .findFirst();
        }

        @Override
        public String toString() {
            return name + " = " + value;
        }
    }

    public Variable {
        scalars = scalars.stream()
                .sorted(Comparator.comparing(ScalarCoordinate::toString))
                .toList();
    }

    public Variable(String name, String units, List<Dimension> dimensions) {
        this(name, units, dimensions, List.of(), TimeSampling.UNKNOWN);
    }

    /**
     * A dimension beyond space and time, such as pressure level. Without a coordinate, its values are 0, 1, ...
     *
     * @param meaning the units of the values, or the labels that they stand for, cut short if they are long; empty if the
     *     file gives neither
     * @param labels none, or the text of each value. A dataset from before format 9 has none, so read {@link #texts}.
     * @param timeKind {@link #TIMEDELTA}, or the calendar if the values are dates; otherwise empty
     */
    public record Dimension(String name, List<Double> values, String meaning, List<String> labels, String timeKind) {
        /** The values are marked as xarray's durations. */
        public static final String TIMEDELTA = "timedelta";

        private static final String BETWEEN_LABELS = ", ";
        private static final String CUT_SHORT = "... #";

        public Dimension {
            checkArgument(
                    labels.isEmpty() || labels.size() == values.size(), "A dimension needs one label for each value");
        }

        public Dimension(String name, List<Double> values, String meaning) {
            this(name, values, meaning, List.of(), "");
        }

        public Dimension(String name, List<Double> values) {
            this(name, values, "");
        }

        /** Whether the values only number labels of text, be those known in full or not. */
        public boolean isText() {
            return !labels.isEmpty()
                    || meaning.contains(CUT_SHORT)
                    || (meaning.contains(BETWEEN_LABELS)
                            && IntStream.range(0, values.size()).allMatch(level -> values.get(level) == level));
        }

        /** Its labels, or else those that its meaning lists, if that is whole and can be read only one way. */
        public List<String> texts() {
            if (!labels.isEmpty() || !isText() || meaning.contains(CUT_SHORT)) {
                return labels;
            }
            List<String> listed = Splitter.on(BETWEEN_LABELS).splitToList(meaning);
            return listed.size() == values.size() ? listed : List.of();
        }

        /** Empty if it has none. */
        public String units() {
            return isText() ? "" : meaning;
        }

        /** Whether both are dates, in calendars that are known to differ. */
        public boolean hasOtherCalendarThan(Dimension other) {
            return !timeKind.isEmpty() && !other.timeKind.isEmpty() && !timeKind.equals(other.timeKind);
        }

        /** The CF attributes by which readers know what its numbers mean. Dates of an unknown calendar have none. */
        public Map<String, Object> attributes() {
            Map<String, Object> attributes = new TreeMap<>();
            boolean areDates = LabelUnits.areOfDates(units());
            if (!units().isEmpty() && !(areDates && timeKind.isEmpty())) {
                attributes.put("units", units());
            }
            if (!timeKind.isEmpty()) {
                attributes.put(areDates ? "calendar" : "dtype", areDates ? timeKind : "timedelta64[ns]");
            }
            return attributes;
        }

        public Dimension named(String other) {
            return new Dimension(other, values, meaning, labels, timeKind);
        }

        /** Its name and numbers, without what they mean. */
        public Dimension bare() {
            return new Dimension(name, values);
        }
    }

    /** Whether its dataset's reading declares that each step includes the ones before it. */
    public boolean holdsRunningTotals() {
        return sampling.equals(TimeSampling.RUNNING_TOTAL);
    }

    /** Its scalar coordinates, without the unexplained ones. */
    public List<ScalarCoordinate> certainScalars() {
        return scalars.stream().filter(scalar -> scalar.doubt().isEmpty()).toList();
    }

    /** Those that a file is compared with. A dataset's variable that names no group was in the root. */
    public List<ScalarCoordinate> unexplainedScalars() {
        boolean namesGroup =
                scalars.stream().anyMatch(scalar -> scalar.doubt().equals(Optional.of(ScalarCoordinate.Doubt.GROUP)));
        return Stream.concat(
                        scalars.stream(), namesGroup ? Stream.empty() : Stream.of(ScalarCoordinate.groupOf(name, "")))
                .filter(scalar -> scalar.doubt().isPresent())
                .toList();
    }

    public Variable with(TimeSampling other) {
        return new Variable(name, units, dimensions, scalars, other);
    }

    Variable withoutRootGroup() {
        return new Variable(
                name,
                units,
                dimensions,
                scalars.stream().filter(scalar -> !scalar.isRootGroup()).toList(),
                sampling);
    }

    /** How many values a cell has: one for each combination of the further dimensions, in row-major order. */
    public int layerCount() {
        return dimensions.stream()
                .mapToInt(dimension -> dimension.values().size())
                .reduce(1, Math::multiplyExact);
    }
}
