package org.trixel.node.maintenance.rebalance;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.state.commands.CompletenessProofs;
import org.trixel.catalog.v1.ProofSet;
import org.trixel.model.federation.Member;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.Witnesses;
import org.trixel.protocol.v1.CompletenessProof;
import org.trixel.protocol.v1.CompletenessReply;
import org.trixel.protocol.v1.CompletenessRequest;
import org.trixel.protocol.v1.PeersGrpc;

/**
 * Collects completeness proofs from nodes ({@link CompletenessReporter}), all as of one entry of the catalog's log. A
 * proof is a node's statement that it has every piece that it should, except in the slots that the proof lists. The
 * catalog demands proofs before it switches a move or a split over ({@link MapSwitchover}), or lets a node leave.
 */
public record CompletenessCollector(PeerNetwork network, Catalog catalog) {
    /**
     * The nodes' answers.
     *
     * @param set the proofs as the catalog takes them
     * @param proofs the same proofs, to query
     * @param available the nodes that answered and have disk space, and so can be expected to fetch what they lack
     * @param full the others that answered
     */
    public record Findings(ProofSet set, CompletenessProofs proofs, Set<Member> available, Set<Member> full) {
        /** Whether waiting would bring a slot no further copies. */
        public boolean isSettled(int slot, List<Member> nodes) {
            return nodes.stream().allMatch(node -> !available.contains(node) || proofs.isComplete(node, slot));
        }
    }

    /** Asks the nodes in parallel. A node that is suspect or does not answer is left out. */
    public Findings collect(Collection<Member> nodes) {
        long index = catalog.view().index();
        Map<Member, CompletenessReply> replies = ask(nodes, index);
        List<CompletenessProof> proofs = nodes.stream()
                .map(node -> replies.getOrDefault(node, CompletenessReply.getDefaultInstance()))
                .filter(CompletenessReply::hasProof)
                .map(CompletenessReply::getProof)
                .toList();
        return new Findings(
                ProofSet.newBuilder().setLogIndex(index).addAllProofs(proofs).build(),
                new CompletenessProofs(proofs, catalog.view().copyRule()),
                Maps.filterValues(replies, CompletenessReply::getHasRoom).keySet(),
                Maps.filterValues(replies, reply -> !reply.getHasRoom()).keySet());
    }

    /** Leaves out the proofs of nodes that have died while others were being waited for. No copy is released on those. */
    public ProofSet ofLivingNodes(ProofSet set) {
        List<CompletenessProof> kept = new Witnesses(network, catalog.view())
                .ofLivingNodes(set.getProofsList(), CompletenessProof::getSignature);
        return set.toBuilder().clearProofs().addAllProofs(kept).build();
    }

    /**
     * Returns, by name, how many pieces each node still lacks for pending changes. Nodes that cannot tell are left out.
     */
    public Map<String, Long> piecesAwaited(Collection<Member> nodes) {
        Map<String, Long> awaited = new HashMap<>();
        Maps.filterValues(ask(nodes, catalog.view().index()), CompletenessReply::hasProof)
                .forEach((node, reply) -> awaited.put(node.name(), reply.getPiecesAwaited()));
        return awaited;
    }

    private Map<Member, CompletenessReply> ask(Collection<Member> nodes, long index) {
        return network.askAll(
                nodes.stream().filter(node -> !network.isSuspect(node)).toList(),
                PeersGrpc.getProveCompletenessMethod(),
                CompletenessRequest.newBuilder().setLogIndex(index).build());
    }
}
