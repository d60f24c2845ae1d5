package org.trixel.model.result;

import com.google.common.collect.Streams;
import com.google.common.primitives.Doubles;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.trixel.model.dataset.Variable;
import org.trixel.model.time.Calendar;

/** A dimension of a result, with its coordinate values. */
public sealed interface ResultAxis {

    /**
     * The start of each period, which lasts until the next.
     *
     * @param end that of the last period; empty if the times are steps' stamps
     * @param bounds the start and the end of each step in turn, if the times are stamps of steps that have bounds
     * @param isNoleap whether the dates stand for those of the {@code noleap} calendar
     */
    record Time(Calendar calendar, long[] starts, OptionalLong end, long[] bounds, boolean isNoleap)
            implements ResultAxis {
        public Time(Calendar calendar, long[] starts, OptionalLong end, long[] bounds) {
            this(calendar, starts, end, bounds, false);
        }

        public Time(Calendar calendar, long[] starts, OptionalLong end) {
            this(calendar, starts, end, new long[0]);
        }

        public Time asNoleap() {
            return new Time(calendar, starts, end, bounds, true);
        }

        /** Whether all its times are whole numbers of a unit, in milliseconds. */
        public boolean isWholeIn(long unit) {
            return Streams.concat(Arrays.stream(starts), end.stream(), Arrays.stream(bounds))
                    .allMatch(time -> time % unit == 0);
        }
    }

    /** {@code hour_of_day}, {@code day_of_year}, {@code month_of_year} or {@code y}: whole numbers from {@code first} on. */
    record Cycle(String name, int first, int length) implements ResultAxis {}

    /**
     * @param width of each row, in microdegrees, but the pole cuts the last short; 0 if they have no common one
     * @param reaches if the rows' extents come from bounds, how far each reaches before and after its centre, in half microdegrees
     */
    record Latitude(double[] degrees, int width, int[] reaches) implements ResultAxis {
        public Latitude(double[] degrees, int width) {
            this(degrees, width, new int[0]);
        }
    }

    /** @param width as for {@link Latitude}; the antimeridian cuts the column west of it short */
    record Longitude(double[] degrees, int width, int[] reaches) implements ResultAxis {
        public Longitude(double[] degrees, int width) {
            this(degrees, width, new int[0]);
        }
    }

    /**
     * The name of each feature, or an empty string if it has none.
     *
     * @param sha256 of the regions' file, in hexadecimal
     */
    record Regions(List<String> names, String sha256) implements ResultAxis {}

    /**
     * The columns of a curvilinear grid, {@code x}, with the positions of all its cells. The axis before it has the rows.
     *
     * @param latitudes in microdegrees, row by row; {@link #NOWHERE} for a cell that is not stored
     */
    record Curvilinear(int length, int[] latitudes, int[] longitudes) implements ResultAxis {
        public static final int NOWHERE = Integer.MIN_VALUE;
    }

    /**
     * Groups by value, each with its label: a member of a set, or the lower edge of a bin.
     *
     * @param names if the labels number a stage's regions, the name of each; otherwise none
     */
    record Values(Variable.Dimension dimension, List<String> names) implements ResultAxis {
        public Values(Variable.Dimension dimension) {
            this(dimension, List.of());
        }

        public String name() {
            return dimension.name();
        }

        public double[] labels() {
            return Doubles.toArray(dimension.values());
        }
    }

    /** Its groups are known only at the end: the ids that any {@link ResultBlock.Sparse} block names, ascending. */
    sealed interface Sparse extends ResultAxis {}

    record Trixels(int level) implements Sparse {}

    /** A swath's cells. Their ids give only their order, so a file numbers them from 0. */
    record Cells() implements Sparse {
        public static final String NAME = "cell";
    }
}
