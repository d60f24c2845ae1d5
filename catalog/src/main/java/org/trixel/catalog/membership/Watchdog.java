package org.trixel.catalog.membership;

import org.trixel.catalog.raft.Voter;
import org.trixel.catalog.state.Replica;

/**
 * Notices a Ratis that hears its leader and yet takes no entries, whatever the cause. The replica shows that there are
 * some to take: when Raft brings it nothing, it fetches the committed log by itself.
 */
final class Watchdog {
    /** Ten seconds or more. Checks are counted rather than timed, so that a pause of the process is not held against it. */
    private static final int MOST_CHECKS = 20;

    private final Replica replica;
    private Voter.Progress last = new Voter.Progress(-1, -1);
    private int checks;

    Watchdog(Replica replica) {
        this.replica = replica;
    }

    /** To be called about twice a second, by one thread. */
    boolean findsStuck(Voter voter) {
        Voter.Progress now = voter.progress();
        if (!now.equals(last) || now.committed() >= replica.index()) {
            last = now;
            checks = 0;
        } else if (voter.expectsEntries() && ++checks >= MOST_CHECKS) {
            checks = 0;
            return true;
        }
        return false;
    }
}
