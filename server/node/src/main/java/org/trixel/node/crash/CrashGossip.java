package org.trixel.node.crash;

import static org.trixel.node.auth.AccessRole.PEER;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.trixel.model.federation.Member;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.Crash;
import org.trixel.protocol.v1.Crashes;
import org.trixel.protocol.v1.PeersGrpc;

/**
 * Spreads reports of out-of-memory crashes from node to node by gossip, so that every node's {@link CrashGuard} knows
 * of them. It does not use the catalog, which those very crashes may have stopped.
 */
public final class CrashGossip {
    private static final int MAX_ANNOUNCEMENTS = 6;
    private static final Duration BETWEEN_ANNOUNCEMENTS = Duration.ofSeconds(10);
    private static final Duration STALL_LIMIT = Duration.ofSeconds(20);

    private final PeerNetwork network;
    private final Supplier<List<Member>> members;
    private final CrashGuard guard;

    public CrashGossip(PeerNetwork network, Supplier<List<Member>> members, CrashGuard guard) {
        this.network = network;
        this.members = members;
        this.guard = guard;
    }

    public void route(RpcRoutes routes) {
        routes.unary(PeersGrpc.getShareCrashesMethod(), PEER, this::share);
    }

    /** Takes a peer's news, and answers with all that this node knows. */
    private Crashes share(Crashes news) {
        guard.learn(news.getCrashesList());
        if (news.getPassOn()) {
            // Not on the call's thread: its caller is about to go away, which would cancel this.
            Thread.startVirtualThread(this::tellAll);
        }
        return known();
    }

    /**
     * For a node that starts after crashes of its own. Its peers may be starting too, so it tells them several times.
     */
    public void announce(List<Crash> own) {
        if (own.isEmpty()) {
            return;
        }
        guard.learn(own);
        Thread.startVirtualThread(() -> {
            for (int round = 0; round < MAX_ANNOUNCEMENTS; round++) {
                tellAll();
                InterruptibleWaits.sleep(BETWEEN_ANNOUNCEMENTS);
            }
        });
    }

    private void tellAll() {
        // A node that does not answer will hear of them with the next crash, or as a node that crashed starts again.
        network.askEach(
                members.get(),
                PeersGrpc.getShareCrashesMethod(),
                known(),
                STALL_LIMIT,
                (_, theirs) -> guard.learn(theirs.getCrashesList()));
    }

    private Crashes known() {
        return Crashes.newBuilder().addAllCrashes(guard.known()).build();
    }
}
