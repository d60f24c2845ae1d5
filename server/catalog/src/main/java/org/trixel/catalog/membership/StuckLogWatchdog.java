package org.trixel.catalog.membership;

import java.util.List;
import java.util.function.LongSupplier;
import org.trixel.catalog.raft.RaftVoter;
import org.trixel.protocol.rpc.LocalHealth;

/**
 * A watchdog for a Ratis follower that hears its leader and yet takes no entries, whatever the cause.
 * {@link MembershipManager} then restarts Ratis. The node's replica shows that there are entries to take: when Raft
 * brings it none, {@code LogLearner} fetches the committed log directly, and the replica gets ahead of Ratis.
 *
 * <p>It also watches for a leader that cannot sync or apply its entries, whose heartbeats keep others from being elected.
 */
final class StuckLogWatchdog {
    /**
     * Ten seconds or more. Checks are counted rather than timed, so that a pause of the process is not held against it.
     */
    private static final int MAX_CHECKS = 20;

    private final LongSupplier replicaIndex;
    private final LocalHealth health;
    private RaftVoter.Progress last = new RaftVoter.Progress(-1, -1);
    private int checks;
    private List<Long> lastAsLeader = List.of();
    private int checksAsLeader;

    /**
     * @param health gives a starved voter longer: its first append is the whole log, and a restart would only lose that
     */
    StuckLogWatchdog(LongSupplier replicaIndex, LocalHealth health) {
        this.replicaIndex = replicaIndex;
        this.health = health;
    }

    /** To be called about twice a second, by one thread. */
    boolean findsStuck(RaftVoter.Progress now, boolean expectsEntries) {
        if (!now.equals(last) || now.committed() >= replicaIndex.getAsLong()) {
            last = now;
            checks = 0;
        } else if (expectsEntries && ++checks >= MAX_CHECKS * health.factor()) {
            checks = 0;
            return true;
        }
        return false;
    }

    /**
     * To be called like {@link #findsStuck}.
     *
     * @param lastIndex of its log, or -1 if it does not lead
     */
    boolean findsLeaderStuck(RaftVoter.Progress now, long lastIndex) {
        long applied = replicaIndex.getAsLong();
        List<Long> reached = List.of(now.synced(), applied);
        boolean waits = lastIndex >= 0 && (lastIndex > now.synced() || now.committed() > applied);
        checksAsLeader = waits && reached.equals(lastAsLeader) ? checksAsLeader + 1 : 0;
        lastAsLeader = reached;
        return checksAsLeader >= MAX_CHECKS * health.factor();
    }
}
