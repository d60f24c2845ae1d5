package org.trixel.catalog.peer;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.trixel.protocol.rpc.Patience;

/** A leader's word that it means to give this node a seat. It lapses, since that leader may fall. Thread-safe. */
public final class SeatOffer {
    private static final Duration TERM = Duration.ofMinutes(1);

    private volatile @Nullable Patience term;

    void renew() {
        term = new Patience(TERM);
    }

    public boolean stands() {
        Patience current = term;
        return current != null && !current.isOver();
    }

    public void forget() {
        term = null;
    }
}
