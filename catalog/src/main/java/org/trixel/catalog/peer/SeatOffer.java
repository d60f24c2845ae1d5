package org.trixel.catalog.peer;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A leader's word that it means to give this node a seat. It lapses, since that leader may fall. Thread-safe. */
public final class SeatOffer {
    private static final Duration TERM = Duration.ofMinutes(1);

    private volatile @Nullable Deadline end;

    void renew() {
        end = Deadline.after(TERM);
    }

    public boolean stands() {
        Deadline deadline = end;
        return deadline != null && !deadline.hasPassed();
    }

    public void forget() {
        end = null;
    }
}
