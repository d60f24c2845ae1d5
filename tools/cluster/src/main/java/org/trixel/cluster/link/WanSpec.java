package org.trixel.cluster.link;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * The delay and bandwidth of the emulated wide-area links between a local cluster's sites.
 *
 * @param roundTripMillis none for no delay, one for all pairs, or one a pair in the order 1-2, 1-3, ..., 2-3, ...
 * @param megabitsPerSecond what one site can send to one other; 0 for no limit
 * @param queueMillis the depth of one queue that all of a link's connections share, and that a bulk transfer can
 *     fill; 0 to let connections take fair turns instead
 */
public record WanSpec(List<Double> roundTripMillis, double megabitsPerSecond, int queueMillis) {
    public static final WanSpec NONE = new WanSpec(List.of(), 0);

    public WanSpec {
        roundTripMillis = List.copyOf(roundTripMillis);
        if (!roundTripMillis.stream().allMatch(millis -> millis >= 0 && millis <= 10_000)) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "Round trips must lie between 0 and 10000 ms, not %s.", roundTripMillis);
        }
        if (!(megabitsPerSecond >= 0)) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "A link needs a positive capacity, not %s Mbit/s.", megabitsPerSecond);
        }
        if (queueMillis < 0 || queueMillis > 10_000) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "A link's queue must lie between 0 and 10000 ms, not %s.", queueMillis);
        }
    }

    public WanSpec(List<Double> roundTripMillis, double megabitsPerSecond) {
        this(roundTripMillis, megabitsPerSecond, 0);
    }

    public boolean needsEmulator() {
        return !equals(NONE);
    }

    public void checkFits(int sites) {
        int pairs = sites * (sites - 1) / 2;
        if (roundTripMillis.size() > 1 && roundTripMillis.size() != pairs) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "%d sites make %d pairs, but %d round trips were given. Give one for each pair, or one for all.",
                    sites,
                    pairs,
                    roundTripMillis.size());
        }
    }

    /**
     * Sites are counted from 0. One that joined the first {@code sites} later is as far away as the farthest of those.
     */
    Duration oneWayDelay(int from, int to, int sites) {
        if (roundTripMillis.isEmpty()) {
            return Duration.ZERO;
        }
        if (Math.max(from, to) >= sites) {
            return Duration.ofNanos(Math.round(Collections.max(roundTripMillis) * 1e6 / 2));
        }
        int first = Math.min(from, to);
        int pair = first * (2 * sites - first - 1) / 2 + Math.abs(to - from) - 1;
        return Duration.ofNanos(Math.round(roundTripMillis.get(roundTripMillis.size() == 1 ? 0 : pair) * 1e6 / 2));
    }
}
