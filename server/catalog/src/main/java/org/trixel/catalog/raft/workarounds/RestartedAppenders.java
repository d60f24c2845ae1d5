package org.trixel.catalog.raft.workarounds;

import static java.util.Objects.requireNonNull;

import java.util.Optional;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/**
 * Makes a leader treat a voter as one again after the thread that serves it, its log appender, has failed. Ratis starts
 * another, but takes the voter for a newcomer for as long as it leads, and ignores a newcomer's term. A voter with a
 * higher term would then refuse this leader for ever, and each refusal would count as a sign of a majority.
 */
public final class RestartedAppenders {
    private RestartedAppenders() {}

    /** Does nothing unless this voter leads. */
    public static void reinstateVoters(RaftServer.Division division) {
        synchronized (division) {
            Object role = RatisInternals.get(division, "role");
            ((Optional<?>) requireNonNull(RatisInternals.call(role, "getLeaderState")))
                    .ifPresent(leader -> reinstateVoters(division, (LeaderState) leader));
        }
    }

    private static void reinstateVoters(RaftServer.Division division, LeaderState leader) {
        for (Object appender : (Iterable<?>) RatisInternals.get(leader, "senders")) {
            FollowerInfo voter = ((LogAppender) appender).getFollower();
            if (leader.isFollowerBootstrapping(voter) && division.getRaftConf().getPeer(voter.getId()) != null) {
                RatisInternals.call(voter, "catchUp");
            }
        }
    }
}
