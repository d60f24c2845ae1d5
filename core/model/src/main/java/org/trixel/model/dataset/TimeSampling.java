package org.trixel.model.dataset;

import java.util.Optional;
import java.util.regex.Pattern;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.Durations;
import org.trixel.model.time.Recurrence;

/**
 * Whether a variable's values are instantaneous or stand for a period, as in CF's {@code cell_methods}. It keeps daily
 * and monthly means, say, from being ingested into one dataset. Each part is empty if the file does not say.
 *
 * @param method such as {@code point} or {@code mean}
 * @param period the time that each step stands for, such as {@code 1d} or {@code 1 month}
 */
public record TimeSampling(String method, String period) {
    public static final TimeSampling UNKNOWN = new TimeSampling("", "");

    public static final TimeSampling MEAN = new TimeSampling("mean", "");

    /** Each step holds the total since some earlier start, and so includes the steps before it. */
    public static final TimeSampling RUNNING_TOTAL = new TimeSampling("running total", "");

    public static final String RUNNING_TOTAL_IN_CF = "point (running total)";

    private static final String OVERLAPPING = "overlapping sums of ";
    private static final Pattern PLAIN_PERIOD = Pattern.compile("[1-9]\\d{0,3}([smhd]| months?)");
    private static final Pattern OVERLAP = Pattern.compile(OVERLAPPING + "(\\d{1,7}[smhd])\\)?$");

    /** Says that each step has amounts of so long a time, which the next step's overlap, though no bounds show that. */
    public TimeSampling overlapping(long millis) {
        return new TimeSampling(
                method, OVERLAPPING + Durations.format(Math.max(1, Math.round(millis / 1000.0)) * 1000));
    }

    /** The length that {@link #overlapping} was given. */
    public Optional<Long> overlap() {
        return overlapIn(period);
    }

    /** Likewise, from what {@link #cellMethods} wrote. */
    public static Optional<Long> overlapIn(String cellMethods) {
        return OVERLAP.matcher(cellMethods)
                .results()
                .findFirst()
                .map(found -> Durations.parse(found.group(1)).toMillis());
    }

    /**
     * A part that only one of the two states is no contradiction, since files of one series often differ in giving it.
     */
    public boolean contradicts(TimeSampling other) {
        return differ(method, other.method) || differ(period, other.period) || lacksOverlapOf(other);
    }

    /** Whether jobs would add up the other's steps, if they were stored as this. */
    public boolean lacksOverlapOf(TimeSampling other) {
        return other.overlap().isPresent() && overlap().isEmpty() && !equals(RUNNING_TOTAL);
    }

    /** The length of the period, if it states one. A month counts as 30 days. */
    public Optional<Long> periodMillis() {
        return Optional.of(period)
                .filter(PLAIN_PERIOD.asMatchPredicate())
                .map(Recurrence::parse)
                .map(length -> length.millis() + 30L * length.months() * Calendar.DAY_MILLIS);
    }

    /** Whether it is known to stand for a period. */
    public boolean isStatistic() {
        return !method.isEmpty() && !method.equals("point");
    }

    /** As in {@code time: mean over 1 month}; empty if nothing is known. */
    public String describe() {
        return ((method.isEmpty() ? "" : "time: " + method) + (period.isEmpty() ? "" : " over " + period)).strip();
    }

    /** Empty if no method is known. A running total does not cover its step's bounds, so to CF it is a value at an instant. */
    public Optional<String> cellMethods(String timeName) {
        String along = timeName + ": ";
        if (overlap().isPresent()) {
            return Optional.of(
                    new TimeSampling(method, "").cellMethods(timeName).orElse(along + "point") + " (" + period + ")");
        }
        return Optional.of(equals(RUNNING_TOTAL) ? along + RUNNING_TOTAL_IN_CF : along + method.replace("then ", along))
                .filter(_ -> !method.isEmpty());
    }

    private static boolean differ(String one, String other) {
        return !one.isEmpty() && !other.isEmpty() && !one.equals(other);
    }
}
