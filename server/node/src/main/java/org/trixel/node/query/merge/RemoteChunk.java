package org.trixel.node.query.merge;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.scheduler.WatchedWork;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.MergeRequest;
import org.trixel.protocol.v1.PeersGrpc;

/**
 * Has another site compute a submitted job's chunk, for its owner to keep. That only saves time, so a site that fails or
 * stalls is given up at once. Blocks are final, so those that it has sent may come again.
 */
record RemoteChunk(PeerNetwork network, MergeOrder order, JobTrafficCounter traffic) {
    /** A merge that advances gives a sign each second. */
    private static final Duration MAX_SILENCE = Duration.ofSeconds(3);

    /** Returns whether all of the chunk came. */
    boolean comesFrom(String site, Consumer<JobFrame.Builder> out) {
        List<Member> gateways =
                site.isEmpty() || site.equals(network.self().site()) ? List.of() : network.peersAt(site);
        if (gateways.isEmpty()) {
            return false;
        }
        MergeRequest request = MergeRequest.newBuilder()
                .setJob(order.plan().reference())
                .setChunk(order.index())
                .setPack(order.packs())
                .setStayAtSite(true)
                .setSkipCache(true)
                .build();
        IdleTimeout silence = new IdleTimeout(MAX_SILENCE);
        try (WatchedWork<Boolean> call = new WatchedWork<>(() -> {
            traffic.ask(gateways.getFirst(), PeersGrpc.getMergeMethod(), request, frame -> {
                silence.progressed();
                if (!frame.hasProgress()) {
                    out.accept(frame.toBuilder());
                }
            });
            return true;
        })) {
            while (!silence.isOver()) {
                if (call.await(silence.left()).isPresent()) {
                    return true;
                }
            }
        } catch (TrixelException _) {
            TrixelException.throwIfInterrupted();
        }
        traffic.countRetry();
        return false;
    }
}
