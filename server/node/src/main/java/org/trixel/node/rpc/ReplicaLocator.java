package org.trixel.node.rpc;

import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.trixel.model.federation.Member;

/** Tells a {@link ScatterGather} which nodes may have an item, and in which order to ask them. */
public interface ReplicaLocator<T> {
    List<Member> holders(T item);

    /** Asked only when no holder at this site is left. */
    Collection<Member> handoffNodes(T item);

    /** Whether a node that is rebuilding its disk should be asked only after the others, even those at other sites. */
    default boolean avoidsWhileRebuilding(Member node) {
        return true;
    }

    /**
     * The nodes to ask next, all equally good. Live nodes come first, then those that are {@link RebuildingPeers
     * rebuilding}, and last the holders that are suspect.
     */
    default List<Member> best(T item, PeerNetwork network, Predicate<Member> allowed) {
        List<Member> holders = holders(item);
        Predicate<Member> live = allowed.and(node -> !network.isSuspect(node));
        Predicate<Member> whole = live.and(node -> !(avoidsWhileRebuilding(node) && network.isRebuilding(node)));
        List<Member> nodes = nearest(item, holders, network, whole);
        if (nodes.isEmpty()) {
            nodes = nearest(item, holders, network, live);
        }
        return nodes.isEmpty() ? holders.stream().filter(allowed).toList() : nodes;
    }

    /**
     * Those of the first kind of which any is allowed: holders here, handoff nodes here, and the same at other sites.
     */
    private List<Member> nearest(T item, List<Member> holders, PeerNetwork network, Predicate<Member> allowed) {
        Predicate<Member> isNear = network::isAtThisSite;
        List<Member> near = holders.stream().filter(isNear.and(allowed)).toList();
        if (!near.isEmpty()) {
            return near;
        }
        Collection<Member> handoffNodes = handoffNodes(item);
        return Stream.of(handoffNodes.stream().filter(isNear), holders.stream(), handoffNodes.stream())
                .map(nodes -> nodes.filter(allowed).toList())
                .filter(nodes -> !nodes.isEmpty())
                .findFirst()
                .orElse(List.of());
    }
}
