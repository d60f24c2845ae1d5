package org.trixel.catalog.raft;

import java.lang.reflect.Field;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.TimeDuration;
import org.trixel.protocol.rpc.LocalHealth;

/**
 * Stretches Raft's election timeouts by {@link LocalHealth}. A starved voter then waits longer before it stands or
 * grants a pre-vote, a starved candidate waits longer for votes, and a starved leader for its majority. Raft's safety
 * rests on no timeout, since we use no leases.
 */
final class AdaptiveTimeouts implements DivisionProperties {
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
        try {
            Field properties = division.getClass().getDeclaredField("divisionProperties");
            properties.setAccessible(true);
            properties.set(division, new AdaptiveTimeouts(division, health));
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
