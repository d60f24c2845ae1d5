package org.trixel.catalog.raft.workarounds;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.ServerRpcProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.trixel.protocol.rpc.LocalHealth;

/**
 * Makes Ratis reconnect to voters that have long been silent. Both gRPC and TCP back off for up to two minutes during
 * an outage, and the catalog would stay down that much longer than its nodes. {@code MembershipManager} calls it
 * periodically, through {@code RaftVoter}.
 */
public final class StaleConnectionReset {
    private static final Duration SILENCE = Duration.ofSeconds(8);

    private final RaftServer.Division division;
    private final LocalHealth health;
    private long lastRenewalNanos = System.nanoTime();
    private long lastLeaderNanos = System.nanoTime();

    public StaleConnectionReset(RaftServer.Division division, LocalHealth health) {
        this.health = health;
        this.division = division;
    }

    public void check() {
        long now = System.nanoTime();
        if (division.getInfo().getLeaderId() != null) {
            lastLeaderNanos = now;
        }
        // On a starved machine, the connection that would be replaced may be about to finish its handshake.
        Duration silence = health.stretch(SILENCE);
        if (now - lastRenewalNanos < silence.toNanos()) {
            return;
        }
        for (RaftPeerId peer : now - lastLeaderNanos >= silence.toNanos() ? otherVoters() : silentFollowers(silence)) {
            lastRenewalNanos = now;
            // Closing the old connection takes seconds.
            Thread.startVirtualThread(() ->
                    division.getRaftServer().getServerRpc().handleException(peer, new IOException("Silent"), true));
        }
    }

    private List<RaftPeerId> otherVoters() {
        return division.getRaftConf().getAllPeers().stream()
                .map(RaftPeer::getId)
                .filter(id -> !id.equals(division.getId()))
                .toList();
    }

    private List<RaftPeerId> silentFollowers(Duration silence) {
        return division.getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList().stream()
                .filter(follower -> follower.getLastRpcElapsedTimeMs() >= silence.toMillis())
                .map(ServerRpcProto::getId)
                .map(peer -> RaftPeerId.valueOf(peer.getId()))
                .toList();
    }
}
