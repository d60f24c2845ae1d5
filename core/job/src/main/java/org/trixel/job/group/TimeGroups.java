package org.trixel.job.group;

import java.util.Locale;
import java.util.Optional;
import org.trixel.model.result.ResultAxis;
import org.trixel.model.time.TimeRange;

/** Numbers a job's periods from 0, in the order of its result's time axis. Immutable. */
public sealed interface TimeGroups permits TimeGroups.Whole, CalendarPeriods, CyclicPeriods, FixedPeriods, StepPeriods {
    /** The job's time range. */
    TimeRange range();

    int count();

    /** The time must lie in {@link #range}. This may do calendar arithmetic: call it for a step, not for each cell. */
    int periodOf(long time);

    /** The longest range around a time that is all in its period, so that a scan of swath cells rarely asks again. */
    TimeRange stretchAround(long time);

    /**
     * Holds all of the job's times that fall in the periods from {@code first} up to, but not including, {@code end}.
     */
    TimeRange span(int first, int end);

    /** Whether any of the job's times in {@code times} falls in those periods. */
    default boolean touches(TimeRange times, int first, int end) {
        return times.overlaps(span(first, end));
    }

    Optional<ResultAxis> axis();

    /** The name of its dimension in the result. */
    default Optional<String> dimension() {
        return switch (this) {
            case Whole _ -> Optional.empty();
            case CyclicPeriods cycle -> Optional.of(cycle.kind().name().toLowerCase(Locale.ROOT));
            case CalendarPeriods _, FixedPeriods _, StepPeriods _ -> Optional.of("time");
        };
    }

    /** The job does not group by time. */
    record Whole(TimeRange range) implements TimeGroups {
        @Override
        public int count() {
            return 1;
        }

        @Override
        public int periodOf(long time) {
            return 0;
        }

        @Override
        public TimeRange stretchAround(long time) {
            return range;
        }

        @Override
        public TimeRange span(int first, int end) {
            return range;
        }

        @Override
        public Optional<ResultAxis> axis() {
            return Optional.empty();
        }
    }
}
