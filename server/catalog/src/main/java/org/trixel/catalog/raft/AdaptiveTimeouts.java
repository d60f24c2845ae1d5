package org.trixel.catalog.raft;

import java.lang.reflect.Field;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.util.TimeDuration;
import org.trixel.catalog.raft.workarounds.EarlyElections;
import org.trixel.protocol.rpc.LocalHealth;

/**
 * Stretches Raft's election timeouts while this process is starved of processor time, as {@link LocalHealth} measures
 * it. A starved voter then waits longer before it stands for election or grants a pre-vote, a starved candidate waits
 * longer for votes, and a starved leader longer for its majority. They also back off while elections fail, since votes
 * from slow disks may always come too late. Raft's safety rests on no timeout, since the catalog
 * uses no leader leases. Ratis cannot change its timeouts while it runs, so this class sets two of its private fields
 * by reflection.
 */
final class AdaptiveTimeouts implements DivisionProperties {
    /** How long a newcomer may be silent before a change of seats fails. */
    private static final Duration STAGING_TIMEOUT = Duration.ofSeconds(12);

    /** Healthy voters split their votes now and then, and should not wait the longer for it. */
    private static final int TERMS_WITHOUT_BACKOFF = 2;

    private static final int MAX_BACKOFF = 5;

    private final RaftServer.Division division;
    private final DivisionProperties configured;
    private final LocalHealth health;
    private long lastTerm;
    private int termsWithoutLeader;
    private volatile int backoff = 1;

    private AdaptiveTimeouts(RaftServer.Division division, LocalHealth health) {
        this.division = division;
        this.configured = division.properties();
        this.health = health;
        this.lastTerm = division.getInfo().getCurrentTerm();
    }

    /** Ratis looks its timeouts up at each use, but offers no way to change them. */
    static AdaptiveTimeouts install(RaftServer.Division division, LocalHealth health) {
        AdaptiveTimeouts timeouts = new AdaptiveTimeouts(division, health);
        replaceField(division, "divisionProperties", timeouts);
        return timeouts;
    }

    /**
     * To be called about once a second, by one thread. A leap of many terms counts as one, since a voter that was cut off
     * while it stood returns with such a term.
     */
    void countFailedElections() {
        long term = division.getInfo().getCurrentTerm();
        if (division.getInfo().getLeaderId() != null) {
            termsWithoutLeader = 0;
        } else if (term != lastTerm) {
            termsWithoutLeader++;
        }
        lastTerm = term;
        backoff = Math.clamp(1 + termsWithoutLeader - TERMS_WITHOUT_BACKOFF, 1, MAX_BACKOFF);
        if (backoff > 1) {
            EarlyElections.endFirstElection(division);
        }
    }

    /**
     * To be called as a leader takes on a follower. Ratis counts a newcomer as silent for one longest timeout from the
     * start. Were only that stretched, a newcomer would have the less time to answer the more starved the machine is.
     */
    static void stretchStaging(LeaderState leader, LocalHealth health) {
        long millis = health.stretch(STAGING_TIMEOUT).toMillis();
        replaceField(leader, "stagingTimeout", TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS));
    }

    private static void replaceField(Object owner, String name, Object value) {
        try {
            Field field = owner.getClass().getDeclaredField(name);
            field.setAccessible(true);
            field.set(owner, value);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("This version of Ratis keeps its timeouts elsewhere", e);
        }
    }

    /** A leader paces its heartbeats by this, and healthy followers expect them as often as ever. */
    @Override
    public TimeDuration minRpcTimeout() {
        return division.getInfo().isLeader() ? configured.minRpcTimeout() : stretched(configured.minRpcTimeout());
    }

    @Override
    public TimeDuration maxRpcTimeout() {
        return stretched(configured.maxRpcTimeout());
    }

    @Override
    public TimeDuration rpcSleepTime() {
        return configured.rpcSleepTime();
    }

    @Override
    public TimeDuration rpcSlownessTimeout() {
        return configured.rpcSlownessTimeout();
    }

    private TimeDuration stretched(TimeDuration timeout) {
        Duration stretched = health.stretch(Duration.ofMillis(timeout.toLong(TimeUnit.MILLISECONDS)));
        long millis = Math.max(stretched.toMillis(), backoff * timeout.toLong(TimeUnit.MILLISECONDS));
        return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
    }
}
