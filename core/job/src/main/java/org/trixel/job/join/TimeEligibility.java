package org.trixel.job.join;

import org.trixel.job.group.StampRule;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.NoleapTime;
import org.trixel.model.time.TimeRange;

/**
 * The temporal condition of a {@link Join}, from its {@code within} and {@code direction}: at which times a driving
 * cell's partners may lie.
 */
public sealed interface TimeEligibility {
    /**
     * Whether a cell at {@code time}, of a step with those {@code bounds}, is eligible. Only {@link Bounds} reads them.
     */
    boolean admits(long drivingTime, long time, TimeRange bounds);

    /** How far in time the partner's halo must reach. */
    default long reachMillis() {
        return 0;
    }

    /** Gives the driving time of a step. */
    default StampRule stamps() {
        return StampRule.AS_STAMPED;
    }

    /** How far apart two times are, to tell which of two partners is the closer. */
    default long distance(long time, long other) {
        return Math.abs(other - time);
    }

    /**
     * At most {@code millis} away, and not later than the driving cell if {@code isBackward}.
     *
     * @param passesLeapDays whether a 29 February does not count. Only joins of two grids may have it.
     */
    record Within(long millis, boolean isBackward, boolean passesLeapDays) implements TimeEligibility {
        private static final long LEAST_MILLIS_BETWEEN_LEAP_DAYS = 4 * 365 * Calendar.DAY_MILLIS;

        public Within(long millis, boolean isBackward) {
            this(millis, isBackward, false);
        }

        public Within passingLeapDays() {
            return new Within(millis, isBackward, true);
        }

        public long earliest(long drivingTime) {
            return passesLeapDays ? NoleapTime.plus(drivingTime, -millis) : drivingTime - millis;
        }

        /** Included. */
        public long latest(long drivingTime) {
            if (isBackward) {
                return drivingTime;
            }
            return passesLeapDays ? NoleapTime.plus(drivingTime, millis) : drivingTime + millis;
        }

        @Override
        public long distance(long time, long other) {
            return Math.abs(passesLeapDays ? NoleapTime.between(time, other) : other - time);
        }

        @Override
        public boolean admits(long drivingTime, long time, TimeRange bounds) {
            return time >= earliest(drivingTime) && time <= latest(drivingTime);
        }

        @Override
        public long reachMillis() {
            return passesLeapDays
                    ? millis + (1 + millis / LEAST_MILLIS_BETWEEN_LEAP_DAYS) * Calendar.DAY_MILLIS
                    : millis;
        }
    }

    /** Steps whose time bounds hold the driving time. */
    record Bounds(StampRule stamps) implements TimeEligibility {
        @Override
        public boolean admits(long drivingTime, long time, TimeRange bounds) {
            return bounds.contains(drivingTime);
        }
    }

    /** The partner is timeless. */
    record Always() implements TimeEligibility {
        @Override
        public boolean admits(long drivingTime, long time, TimeRange bounds) {
            return true;
        }
    }
}
