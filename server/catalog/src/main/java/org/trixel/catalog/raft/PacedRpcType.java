package org.trixel.catalog.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.server.GrpcServices;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.trixel.catalog.raft.workarounds.ConfirmedVotes;
import org.trixel.protocol.rpc.LocalHealth;

/**
 * The plug-in that makes Ratis's gRPC transport use a {@link PacedAppender} for each follower, and count only
 * {@link ConfirmedVotes}. {@link RaftSettings}
 * names this class, and Ratis instantiates it from that name.
 */
final class PacedRpcType implements RpcType {
    static final String HEALTH_PARAMETER = "trixel.health";

    @Override
    public String name() {
        return getClass().getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
        LocalHealth health = parameters.getNonNull(HEALTH_PARAMETER, LocalHealth.class);
        return new GrpcFactory(parameters) {
            @Override
            public GrpcServices newRaftServerRpc(RaftServer server) {
                return ConfirmedVotes.around(super.newRaftServerRpc(server), server);
            }

            @Override
            public LogAppender newLogAppender(RaftServer.Division server, LeaderState state, FollowerInfo follower) {
                AdaptiveTimeouts.stretchStaging(state, health);
                return new PacedAppender(server, state, follower, health);
            }
        };
    }
}
