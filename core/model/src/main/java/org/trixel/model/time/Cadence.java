package org.trixel.model.time;

import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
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
        Builder cadence = new Builder(calendar, false);
        LongStream.of(steps).forEachOrdered(cadence::add);
        return cadence.build();
    }

    /** Whether at least one step seems to be missing between two neighbours that lie so far apart. */
    public boolean isGap(long interval) {
        return interval > millis + millis / 2;
    }

    /** Takes ascending steps, and keeps only how often each interval occurs. */
    public static final class Builder {
        private static final long SHORTEST_MONTH = 28 * Calendar.DAY_MILLIS;

        private final Calendar calendar;
        private final boolean isNoleap;
        private final SortedMap<Long, Long> intervalCounts = new TreeMap<>();

        /** For each long interval, the months that it spanned when it first occurred. */
        private final Map<Long, Integer> monthsOfInterval = new HashMap<>();

        private final IntSummaryStatistics days = new IntSummaryStatistics();
        private long steps;
        private long previous;

        /** @param isNoleap whether a 29 February adds nothing to an interval */
        public Builder(Calendar calendar, boolean isNoleap) {
            this.calendar = calendar;
            this.isNoleap = isNoleap;
        }

        public long between(long step, long next) {
            // Only an interval of over a day can span that one.
            return isNoleap && next - step > Calendar.DAY_MILLIS ? NoleapTime.between(step, next) : next - step;
        }

        public void add(long step) {
            if (steps == 0 || keepsItsDayOfTheMonth()) {
                days.accept(calendar.dateOf(step).day());
            }
            if (steps++ > 0) {
                long interval = between(previous, step);
                intervalCounts.merge(interval, 1L, Long::sum);
                if (interval >= SHORTEST_MONTH) {
                    monthsOfInterval.putIfAbsent(interval, monthOf(step) - monthOf(previous));
                }
            }
            previous = step;
        }

        /** How many of the intervals are gaps. */
        public long gapCount(Cadence cadence) {
            return intervalCounts.entrySet().stream()
                    .filter(interval -> cadence.isGap(interval.getKey()))
                    .mapToLong(Map.Entry::getValue)
                    .sum();
        }

        public Optional<Cadence> build() {
            long passed = 0;
            for (Map.Entry<Long, Long> interval : intervalCounts.entrySet()) {
                passed += interval.getValue();
                if (passed >= steps / 2) {
                    return Optional.of(new Cadence(interval.getKey(), textOf(interval.getKey())));
                }
            }
            return Optional.empty();
        }

        private String textOf(long median) {
            Integer months = monthsOfInterval.get(median);
            if (months == null || !keepsItsDayOfTheMonth()) {
                return Durations.format(median);
            }
            int count = months % 12 == 0 ? months / 12 : months;
            return count + (count == months ? " month" : " year") + (count == 1 ? "" : "s");
        }

        private int monthOf(long time) {
            Calendar.Date date = calendar.dateOf(time);
            return 12 * date.year() + date.month();
        }

        private boolean keepsItsDayOfTheMonth() {
            return days.getMax() - days.getMin() <= MAX_SPREAD_OF_DAYS;
        }
    }
}
