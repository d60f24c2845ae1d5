package org.trixel.catalog.membership;

import java.util.Collections;
import org.trixel.catalog.placement.SeatPlan;

/**
 * How many more voters the catalog could lose, and keep its majority. Margins beyond what any federation promises are
 * not told apart, and nor are those that fall short.
 *
 * @param nodes wherever they are; -1 if there is no majority now
 * @param beyondSite after the loss of any one site; -1 if that loss alone may take the majority
 */
record SeatMargin(int nodes, int beyondSite) {
    private static final int MOST_PROMISED = 2;

    SeatMargin {
        nodes = Math.clamp(nodes, -1, MOST_PROMISED);
        beyondSite = Math.clamp(beyondSite, -1, MOST_PROMISED);
    }

    /** @param live those of the seats that can vote, of which there is at least one */
    static SeatMargin of(int seats, SeatPlan live) {
        int spare = live.seats() - (seats / 2 + 1);
        return new SeatMargin(spare, spare - Collections.max(live.seatsBySite().values()));
    }

    SeatMargin atMost(SeatMargin limit) {
        return new SeatMargin(Math.min(nodes, limit.nodes), Math.min(beyondSite, limit.beyondSite));
    }

    /** Whether there is a majority, and no less to spare than the other has. */
    boolean keeps(SeatMargin other) {
        return nodes >= Math.max(0, other.nodes) && beyondSite >= other.beyondSite;
    }
}
