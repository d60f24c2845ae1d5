package org.trixel.node.ingest;

import com.google.common.collect.Comparators;
import java.time.Duration;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.RelayRequest;

/**
 * How long relays wait for a holder to store one parcel, round by round. It is short at first, since a handoff node may
 * do as well. If the copies are then too few, the holders may only be slow, so it doubles until the user's timeout. Not
 * thread-safe.
 */
final class StoreLimit {
    static final Duration MIN = Duration.ofSeconds(3);

    private static final Duration MAX_FIRST = Duration.ofSeconds(15);

    /** A relay waits for the holders, and then for the handoff nodes. */
    private static final int WAITS_PER_ROUND = 2;

    /** The limits on one holder, and on the time in which none stores anything. */
    record Round(Duration store, Duration whole) {
        static Round of(RelayRequest request) {
            return request.getStoreLimitMillis() > 0
                    ? new Round(
                            Duration.ofMillis(request.getStoreLimitMillis()),
                            Duration.ofMillis(request.getRoundLimitMillis()))
                    : new Round(MAX_FIRST, MAX_FIRST.multipliedBy(WAITS_PER_ROUND));
        }

        RelayRequest addTo(RelayRequest.Builder request) {
            return request.setStoreLimitMillis(store.toMillis())
                    .setRoundLimitMillis(whole.toMillis())
                    .build();
        }
    }

    private final IdleTimeout usersTimeout;
    private final Stopwatch round = new Stopwatch();
    private Duration limit;
    private int rounds;

    StoreLimit(Duration usersTimeout) {
        this.usersTimeout = new IdleTimeout(usersTimeout);
        limit = Comparators.max(MIN, Comparators.min(usersTimeout.dividedBy(2 * WAITS_PER_ROUND), MAX_FIRST));
    }

    Round beginRound() {
        round.restart();
        // The first two rounds fit in the timeout, but for rounding, which must not cost a slow holder its chance.
        Duration left = Comparators.max(++rounds <= 2 ? limit : MIN, usersTimeout.left());
        limit = Comparators.min(limit, left);
        return new Round(limit, Comparators.min(limit.multipliedBy(WAITS_PER_ROUND), left));
    }

    /** For a round that has made too few copies: whether it may have given up on holders that can be given longer. */
    boolean raiseIfReached() {
        if (round.elapsed().compareTo(limit) < 0) {
            return false;
        }
        limit = limit.multipliedBy(2);
        return !usersTimeout.isOver();
    }
}
