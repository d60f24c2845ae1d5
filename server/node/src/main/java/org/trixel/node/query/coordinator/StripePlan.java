package org.trixel.node.query.coordinator;

import com.google.common.collect.Iterators;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.trixel.model.federation.Member;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.protocol.v1.ChunkSet;
import org.trixel.protocol.v1.Stripe;

/**
 * Divides a large result among <em>stripes</em>: calls that the client makes to many nodes at once, so that no one node
 * passes on all the blocks. Each chunk goes to the stripe of its owner. If there are more owners than stripes, each stripe
 * serves a few of them, so that it needs few connections.
 *
 * @param own the chunks that the first call goes on to send
 * @param others for the client to open
 */
record StripePlan(ChunkSet own, List<Stripe> others) {
    static final int MAX_STRIPES = 32;
    private static final int MIN_CHUNKS_A_STRIPE = 2;

    /** Empty if stripes would not help. Blocks from another site must pass through this one, to be counted and paced. */
    static Optional<StripePlan> of(ChunkSelection chunks, List<Member> owners, PeerNetwork network) {
        int count = chunks.missingCount();
        int ownersAStripe = Math.ceilDiv(owners.size(), MAX_STRIPES);
        List<Member> nodes = Stream.concat(
                        Stream.of(network.self()),
                        network.fittestOf(owners).stream().filter(node -> !network.isSuspect(node)))
                .distinct()
                .limit(Math.min(Math.ceilDiv(owners.size(), ownersAStripe), count / MIN_CHUNKS_A_STRIPE))
                .toList();
        if (nodes.size() < 2
                || chunks.count() > JobRequests.MAX_LISTED_CHUNKS
                || !network.isAtThisSite(owners.getFirst())) {
            return Optional.empty();
        }
        List<Stripe.Builder> stripes = nodes.stream()
                .map(node -> Stripe.newBuilder().setHost(hostOf(node)).setPort(node.port()))
                .toList();
        Iterator<Stripe.Builder> inTurn = Iterators.cycle(stripes);
        List<Stripe.Builder> ofOwner = owners.stream()
                .map(owner -> nodes.contains(owner) ? stripes.get(nodes.indexOf(owner)) : inTurn.next())
                .toList();
        chunks.missing()
                .forEach(chunk ->
                        ofOwner.get(chunk % owners.size()).getChunksBuilder().addIndices(chunk));
        return Optional.of(new StripePlan(
                stripes.getFirst().getChunks(),
                stripes.stream()
                        .skip(1)
                        .filter(Stripe.Builder::hasChunks)
                        .map(Stripe.Builder::build)
                        .toList()));
    }

    /** A name under {@code localhost} is this machine (RFC 6761), but few resolvers know that. */
    private static String hostOf(Member node) {
        return node.host().endsWith(".localhost") ? "127.0.0.1" : node.host();
    }
}
