package org.trixel.catalog.raft;

import java.lang.reflect.Field;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.util.TimeDuration;
import org.trixel.protocol.rpc.LocalHealth;

/**
 * Stretches Raft's election timeouts while this process is starved of processor time, as {@link LocalHealth} measures
 * it. A starved voter then waits longer before it stands for election or grants a pre-vote, a starved candidate waits
 * longer for votes, and a starved leader longer for its majority. Raft's safety rests on no timeout, since the catalog
 * uses no leader leases. Ratis cannot change its timeouts while it runs, so this class sets two of its private fields
 * by reflection.
 */
final class AdaptiveTimeouts implements DivisionProperties {
    /** How long a newcomer may be silent before a change of seats fails. */
    private static final Duration STAGING_TIMEOUT = Duration.ofSeconds(12);

    private final RaftServer.Division division;
    private final DivisionProperties configured;
    private final LocalHealth health;

    private AdaptiveTimeouts(RaftServer.Division division, LocalHealth health) {
        this.division = division;
        this.configured = division.properties();
        this.health = health;
    }

    /** Ratis looks its timeouts up at each use, but offers no way to change them. */
    static void install(RaftServer.Division division, LocalHealth health) {
        replaceField(division, "divisionProperties", new AdaptiveTimeouts(division, health));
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
        return TimeDuration.valueOf(stretched.toMillis(), TimeUnit.MILLISECONDS);
    }
}
