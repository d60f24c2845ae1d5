package org.trixel.model.dataset;

import static com.google.common.base.Preconditions.checkArgument;

import org.trixel.model.time.Calendar;
import org.trixel.model.time.Durations;

/**
 * A margin in space and in time, like the ghost cells of a stencil code. A dataset's halo says how far beyond its tile
 * each piece holds copies of neighbouring cells, so that a join needs no other tile. The same type gives a join's
 * <i>reach</i>: how far from a driving cell it looks, which the partner's halo must {@link #covers cover}.
 */
public record Halo(long millimetres, long millis) {
    public static final Halo NONE = new Halo(0, 0);
    public static final Halo DEFAULT = new Halo(0, Calendar.HOUR_MILLIS);

    public Halo {
        checkArgument(millimetres >= 0 && millis >= 0, "A halo cannot be negative");
    }

    public boolean covers(Halo reach) {
        return millimetres >= reach.millimetres && millis >= reach.millis;
    }

    /** The narrowest halo that covers both. */
    public Halo union(Halo other) {
        return new Halo(Math.max(millimetres, other.millimetres), Math.max(millis, other.millis));
    }

    @Override
    public String toString() {
        return java.math.BigDecimal.valueOf(millimetres, 6).stripTrailingZeros().toPlainString() + " km and "
                + Durations.format(millis);
    }
}
