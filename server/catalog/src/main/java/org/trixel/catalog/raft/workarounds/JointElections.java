package org.trixel.catalog.raft.workarounds;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.ServerImplUtils;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.LifeCycle;

/**
 * Elections during a <i>joint configuration</i>: the half of a change of seats in which Raft needs a majority of the old
 * seats and a majority of the new. If the leader is lost then, any seat of either set may have the longest log, and so
 * be the only one that can win. Ratis lets only those stand that are in both, and its winner forgets the old set.
 */
public final class JointElections {
    private JointElections() {}

    /**
     * Lets a voter stand that is in only one of the two sets. A new one that was started again would otherwise wait for
     * a leader to wake it, and a retiring one would stop. The retiring one takes the change for its reverse, which needs
     * the same two majorities. If it wins, the change is undone, and is planned anew.
     */
    public static void letStand(RaftServer.Division division) {
        synchronized (division) {
            RaftConfiguration seats = division.getRaftConf();
            if (!division.getInfo().isAlive() || seats.getPeer(division.getId()) == null) {
                return;
            }
            if (!includes(seats.getCurrentPeers(), division.getId())) {
                reverse(RatisInternals.get(division, "state"), seats);
            }
            if (division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING) {
                RatisInternals.call(division, "startAsPeer", RaftPeerRole.FOLLOWER);
            }
        }
    }

    /**
     * To be called as a voter becomes the leader. Ratis begins a term with a configuration entry that has only the new
     * seats. But the joint one may never have been committed, so a majority of the old seats could then elect a second
     * leader. This makes that first entry joint again, and Ratis ends the change once it is committed.
     */
    public static void keepJoint(RaftServer.Division division) {
        RaftConfiguration joint = division.getRaftConf();
        if (joint.getPreviousPeers().isEmpty()) {
            return;
        }
        Object role = RatisInternals.get(division, "role");
        Object leader = ((Optional<?>) requireNonNull(RatisInternals.call(role, "getLeaderState"))).orElseThrow();
        RaftLog log = division.getRaftLog();
        InvocationHandler amending = (_, method, arguments) -> {
            if (method.getName().equals("append")
                    && arguments[arguments.length - 1] instanceof RaftConfiguration first) {
                RatisInternals.set(first, "oldConf", RatisInternals.get(joint, "oldConf"));
                RatisInternals.set(leader, "raftLog", log);
            }
            try {
                method.setAccessible(true);
                return method.invoke(log, arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        };
        RatisInternals.set(
                leader,
                "raftLog",
                Proxy.newProxyInstance(RaftLog.class.getClassLoader(), new Class<?>[] {RaftLog.class}, amending));
    }

    static boolean includes(Collection<RaftPeer> seats, RaftPeerId id) {
        return seats.stream().anyMatch(seat -> seat.getId().equals(id));
    }

    /** Only in memory. The log keeps the entry as the leader wrote it. */
    private static void reverse(Object state, RaftConfiguration joint) {
        RaftConfiguration reversed = ServerImplUtils.newRaftConfiguration(
                List.copyOf(joint.getPreviousPeers()),
                List.of(),
                joint.getLogEntryIndex(),
                List.copyOf(joint.getCurrentPeers()),
                List.of());
        Object configurations = RatisInternals.get(state, "configurationManager");
        synchronized (configurations) {
            // A request to install a snapshot replaces the configuration without the server's lock.
            if (joint.equals(RatisInternals.call(configurations, "getCurrent"))) {
                RatisInternals.call(configurations, "addRaftConfigurationImpl", joint.getLogEntryIndex(), reversed);
            }
        }
    }
}
