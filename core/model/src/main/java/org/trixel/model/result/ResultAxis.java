package org.trixel.model.result;

import java.util.List;
import org.trixel.model.time.Calendar;

/** A dimension of a result, with its coordinate values. */
public sealed interface ResultAxis {

    /** The start of each period. */
    record Time(Calendar calendar, long[] starts) implements ResultAxis {}

    /** {@code hour_of_day}, {@code day_of_year} or {@code month_of_year}: whole numbers from {@code first} on. */
    record Cycle(String name, int first, int length) implements ResultAxis {}

    record Latitude(double[] degrees) implements ResultAxis {}

    record Longitude(double[] degrees) implements ResultAxis {}

    /** The name of each feature, or an empty string if it has none. */
    record Regions(List<String> names) implements ResultAxis {}

    /** Its values are known only at the end: the ids that any {@link ResultBlock.Sparse} block names, ascending. */
    record Trixels(int level) implements ResultAxis {}
}
