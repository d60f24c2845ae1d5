package org.trixel.job.group;

import com.google.common.base.Ascii;
import java.util.Locale;
import java.util.regex.Pattern;
import org.trixel.job.text.JobField;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.Durations;
import org.trixel.model.time.TimeRange;

/** Reads the {@code time} of a job's {@code group}, and its {@code restart}, into {@link TimeGroups}. */
public final class TimeGroupReader {
    private static final Pattern LENGTH = Pattern.compile("0*[1-9]\\d*[hd]");

    private TimeGroupReader() {}

    /** The periods through which running values pass without a restart. */
    public static TimeGroups restarts(JobField restart, Dataset driver, TimeRange range) {
        if (restart.isPresent() && !restart.text().matches("hour|day|month|season|year|" + LENGTH)) {
            throw restart.refusal(
                    "use one of hour, day, month, season and year, or a whole number of hours or days, as in 6h or 5d.");
        }
        return read(restart, driver, range);
    }

    static TimeGroups read(JobField time, Dataset driver, TimeRange range) {
        if (!time.isPresent()) {
            return new TimeGroups.Whole(range);
        }
        if (driver.schema().isTimeless()) {
            throw time.refusal("the driving dataset '%s' is timeless. Remove the grouping by time.", driver.name());
        }
        Calendar calendar = driver.schema().calendar();
        String name = time.text().toUpperCase(Locale.ROOT);
        return switch (time.text()) {
            case "hour", "day", "month", "season", "year" ->
                new CalendarPeriods(CalendarStep.valueOf(name), calendar, range);
            case "hour_of_day", "day_of_year", "month_of_year" ->
                new CyclicPeriods(CyclicPeriods.Kind.valueOf(name), calendar, range);
            case "step" -> {
                if (driver.schema().geometry() instanceof Geometry.Swath) {
                    throw time.refusal(
                            "'%s' is a swath, which has no steps. Group by a period, such as hour.", driver.name());
                }
                yield new StepPeriods(new long[0], new long[0], 0, calendar, range);
            }
            case String length
            when LENGTH.matcher(length).matches() ->
                FixedPeriods.of(time.parsed(Durations::parse).toMillis(), driver.schema(), range);
            default ->
                throw time.refusal(
                        "'%s' is unknown. Use one of hour, day, month, season, year, hour_of_day, day_of_year, month_of_year"
                                + " and step, or a whole number of hours or days, as in 6h or 5d.",
                        Ascii.truncate(time.text(), 80, "..."));
        };
    }
}
