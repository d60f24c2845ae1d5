package org.trixel.job.join;

import org.trixel.job.group.StampRule;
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

    /** At most {@code millis} away, and not later than the driving cell if {@code isBackward}. */
    record Within(long millis, boolean isBackward) implements TimeEligibility {
        public long earliest(long drivingTime) {
            return drivingTime - millis;
        }

        /** Included. */
        public long latest(long drivingTime) {
            return isBackward ? drivingTime : drivingTime + millis;
        }

        @Override
        public boolean admits(long drivingTime, long time, TimeRange bounds) {
            return time >= earliest(drivingTime) && time <= latest(drivingTime);
        }

        @Override
        public long reachMillis() {
            return millis;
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
