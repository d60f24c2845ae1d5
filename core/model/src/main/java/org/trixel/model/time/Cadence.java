package org.trixel.model.time;

import java.util.IntSummaryStatistics;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The usual interval between the steps of a series, which is their median interval.
 *
 * @param text as in {@code 30m}, {@code 1 month} or {@code 10 years}
 */
public record Cadence(long millis, String text) {
    /** The ends of months fall on days 28 to 31, and their middles vary less. */
    private static final int MAX_SPREAD_OF_DAYS = 3;

    /** @param steps ascending. A single step has no cadence. */
    public static Optional<Cadence> of(long[] steps, Calendar calendar) {
        if (steps.length < 2) {
            return Optional.empty();
        }
        long[] intervals = IntStream.range(1, steps.length)
                .mapToLong(i -> steps[i] - steps[i - 1])
                .sorted()
                .toArray();
        long median = intervals[(intervals.length - 1) / 2];
        if (median < 28 * Calendar.DAY_MILLIS || !keepsItsDayOfTheMonth(steps, calendar)) {
            return Optional.of(new Cadence(median, Durations.format(median)));
        }
        int typical = IntStream.range(1, steps.length)
                .filter(i -> steps[i] - steps[i - 1] == median)
                .findFirst()
                .orElseThrow();
        int months = monthOf(steps[typical], calendar) - monthOf(steps[typical - 1], calendar);
        int count = months % 12 == 0 ? months / 12 : months;
        return Optional.of(
                new Cadence(median, count + (count == months ? " month" : " year") + (count == 1 ? "" : "s")));
    }

    /** Whether at least one step seems to be missing between two neighbours. */
    public boolean isGap(long step, long next) {
        return next - step > millis + millis / 2;
    }

    private static int monthOf(long time, Calendar calendar) {
        Calendar.Date date = calendar.dateOf(time);
        return 12 * date.year() + date.month();
    }

    private static boolean keepsItsDayOfTheMonth(long[] steps, Calendar calendar) {
        IntSummaryStatistics days = LongStream.of(steps)
                .mapToInt(step -> calendar.dateOf(step).day())
                .summaryStatistics();
        return days.getMax() - days.getMin() <= MAX_SPREAD_OF_DAYS;
    }
}
