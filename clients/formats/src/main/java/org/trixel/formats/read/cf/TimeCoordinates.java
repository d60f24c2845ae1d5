package org.trixel.formats.read.cf;

import java.time.Year;
import java.util.List;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.NoleapTime;

/**
 * The arrays that give a file's times, with the rule that combines their values into milliseconds since 1970. There is
 * one implementation for each way in which files store time.
 */
sealed interface TimeCoordinates {
    List<FileArray> arrays();

    Calendar calendar();

    default boolean isNoleap() {
        return false;
    }

    /** Whether its standard dates say that they stand for those of the {@code noleap} calendar, as a result's do. */
    default boolean standsForNoleap() {
        return calendar() == Calendar.STANDARD
                && arrays().getFirst()
                        .attributes()
                        .text(NoleapTime.SOURCE_CALENDAR)
                        .equals(NoleapTime.CF_NAME);
    }

    /** From the values of {@link #arrays} at one index; {@link TimeUnits#NONE} if they give no time. */
    long timeOf(double[] values);

    default List<ArrayDimension> dimensions() {
        return arrays().stream()
                .flatMap(array -> array.dimensions().stream())
                .distinct()
                .toList();
    }

    default long[] times(List<LayerValues> columns) {
        long[] times = new long[columns.getFirst().length()];
        double[] values = new double[columns.size()];
        for (int index = 0; index < times.length; index++) {
            // Whole scans of a swath share one time.
            boolean changed = index == 0;
            for (int part = 0; part < values.length; part++) {
                double value = columns.get(part).value(index);
                changed |= value != values[part];
                values[part] = value;
            }
            times[index] = changed ? timeOf(values) : times[index - 1];
        }
        return times;
    }

    /** CF's time coordinate. */
    record Elapsed(FileArray array, TimeUnits units) implements TimeCoordinates {
        @Override
        public List<FileArray> arrays() {
            return List.of(array);
        }

        @Override
        public Calendar calendar() {
            return units.calendar().kept();
        }

        @Override
        public boolean isNoleap() {
            return units.calendar() == FileCalendar.NOLEAP;
        }

        @Override
        public long timeOf(double[] values) {
            return units.timeOf(values[0]);
        }
    }

    /** A reference time, such as a granule's or a forecast's, and each cell's or step's time after it. */
    record AfterReference(Elapsed reference, FileArray offsets, double unitMillis) implements TimeCoordinates {
        static AfterReference of(Elapsed reference, FileArray offsets) {
            String unit = offsets.attributes().text("units");
            if (!TimeUnits.isDuration(unit)) {
                throw new UnreadableFile(
                        "the offsets from its time, %s, have the units '%s'. Give them units like 'seconds'",
                        offsets.path(), unit);
            }
            return new AfterReference(
                    reference,
                    offsets,
                    TimeUnits.millisIn(unit, reference.units().calendar()));
        }

        @Override
        public List<FileArray> arrays() {
            return List.of(reference.array(), offsets);
        }

        @Override
        public Calendar calendar() {
            return reference.calendar();
        }

        @Override
        public boolean isNoleap() {
            return reference.isNoleap();
        }

        @Override
        public long timeOf(double[] values) {
            double offset = Math.rint(values[1] * unitMillis);
            return Math.abs(offset) < 1e15 ? reference.units().timeOf(values[0], (long) offset) : TimeUnits.NONE;
        }
    }

    /** Year, day of the year from 1, and millisecond of the day. */
    record OrdinalFields(List<FileArray> arrays) implements TimeCoordinates {
        private static final int MAX_YEAR = 9999;
        private static final long MAX_DAY_MILLIS = Calendar.DAY_MILLIS + 1000;

        @Override
        public Calendar calendar() {
            return Calendar.STANDARD;
        }

        @Override
        public long timeOf(double[] values) {
            int year = (int) values[0];
            int day = (int) values[1];
            boolean isDate = year == values[0]
                    && year >= 0
                    && year <= MAX_YEAR
                    && day == values[1]
                    && day >= 1
                    && day <= Year.of(year).length();
            return isDate && values[2] >= 0 && values[2] < MAX_DAY_MILLIS
                    ? calendar().startOf(year, 1, 1) + (day - 1) * Calendar.DAY_MILLIS + (long) Math.rint(values[2])
                    : TimeUnits.NONE;
        }
    }

    /** Year, month and day, and then as many as are given of hour, minute, second and millisecond. */
    record DateFields(List<FileArray> arrays) implements TimeCoordinates {
        private static final int DATE_FIELDS = 3;
        private static final double[] MILLIS = {Calendar.HOUR_MILLIS, 60_000, 1000, 1};

        /** Second 60, a leap second, runs into the next minute. */
        private static final int[] LIMITS = {10_000, 13, 32, 24, 60, 61, 1000};

        @Override
        public Calendar calendar() {
            return Calendar.STANDARD;
        }

        @Override
        public long timeOf(double[] values) {
            double ofDay = 0;
            for (int field = 0; field < values.length; field++) {
                double value = values[field];
                if (!(value >= 0 && value < LIMITS[field]) || (field < DATE_FIELDS && value != Math.rint(value))) {
                    return TimeUnits.NONE;
                }
                ofDay += field < DATE_FIELDS ? 0 : value * MILLIS[field - DATE_FIELDS];
            }
            int year = (int) values[0];
            int month = (int) values[1];
            int day = (int) values[2];
            return calendar().has(year, month, day)
                    ? calendar().startOf(year, month, day) + (long) Math.rint(ofDay)
                    : TimeUnits.NONE;
        }
    }
}
