package org.trixel.catalog.raft.workarounds;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.Timestamp;

/**
 * Does at once what a follower's election timer would do later, which Ratis offers no way to wake. Raft is safe whenever
 * that timer fires, and a pre-vote still comes first, so a voter that is wrong about its leader deposes nobody.
 */
public final class EarlyElections {
    private EarlyElections() {}

    /**
     * Since a follower last heard from a leader, or granted a vote. Zero in any other role. It is read from the timer,
     * since Ratis reports zero whenever it knows no leader.
     */
    public static Duration silence(RaftServer.Division division) {
        return RatisInternals.roleState(division, "followerState")
                .map(timer -> (Timestamp) RatisInternals.get(timer, "lastRpcTime"))
                .map(heard -> Duration.ofMillis(heard.elapsedTimeMs()))
                .orElse(Duration.ZERO);
    }

    /** From now on it grants pre-votes, until it next hears from a leader. Does nothing if it has heard lately. */
    public static void forgetLeader(RaftServer.Division division, Duration minSilence) {
        synchronized (division) {
            if (hasHeardNothing(division, minSilence)) {
                RatisInternals.call(
                        RatisInternals.get(division, "state"), "setLeader", (RaftPeerId) null, "a leader that is gone");
            }
        }
    }

    /** Does nothing if it knows a leader, has lately granted a vote, or is still serving an append. */
    public static void stand(RaftServer.Division division, Duration minSilence) {
        synchronized (division) {
            if (hasHeardNothing(division, minSilence)
                    && division.getInfo().getLeaderId() == null
                    && !isAppending(division)) {
                RatisInternals.call(division, "changeToCandidate", false);
            }
        }
    }

    /** Until a voter first hears of a leader, Ratis gives it shorter timeouts, which nothing can stretch. */
    public static void endFirstElection(RaftServer.Division division) {
        RatisInternals.call(division, "setFirstElection", "elections that fail");
    }

    /**
     * The timer waits for this too. Ratis logs an append some time after accepting it, and does not check its term again.
     * So it would replace what the voter had meanwhile committed as a leader.
     */
    private static boolean isAppending(RaftServer.Division division) {
        return RatisInternals.roleState(division, "followerState")
                .filter(timer -> ((AtomicInteger) RatisInternals.get(timer, "outstandingOp")).get() != 0)
                .isPresent();
    }

    private static boolean hasHeardNothing(RaftServer.Division division, Duration minSilence) {
        return division.getInfo().getLifeCycleState() == LifeCycle.State.RUNNING
                && division.getInfo().isFollower()
                && JointElections.includes(division.getRaftConf().getCurrentPeers(), division.getId())
                && silence(division).compareTo(minSilence) >= 0;
    }
}
