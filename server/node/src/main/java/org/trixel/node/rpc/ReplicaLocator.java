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

    /** For items that each of some nodes can answer for. */
    static <T> ReplicaLocator<T> anyOf(List<Member> nodes) {
        return new ReplicaLocator<>() {
            @Override
            public List<Member> holders(T item) {
                return nodes;
            }

            @Override
            public Collection<Member> handoffNodes(T item) {
                return List.of();
            }
        };
    }

    /** Leaves out all other nodes. */
    default ReplicaLocator<T> only(Predicate<Member> kept) {
        ReplicaLocator<T> all = this;
        return new ReplicaLocator<>() {
            @Override
            public List<Member> holders(T item) {
                return all.holders(item).stream().filter(kept).toList();
            }

            @Override
            public Collection<Member> handoffNodes(T item) {
                return all.handoffNodes(item).stream().filter(kept).toList();
            }
        };
    }

    /**
     * The nodes to ask next, all equally good: those of the first kind of which any is allowed. The kinds are live
     * holders here, live handoff nodes here, the same two at other sites, and last the holders that are suspect.
     */
    default List<Member> best(T item, PeerNetwork network, Predicate<Member> allowed) {
        Predicate<Member> live = allowed.and(node -> !network.isSuspect(node));
        Predicate<Member> near = live.and(network::isAtThisSite);
        List<Member> holders = holders(item);
        if (holders.stream().anyMatch(near)) {
            return holders.stream().filter(near).toList();
        }
        Collection<Member> handoffNodes = handoffNodes(item);
        return Stream.of(
                        handoffNodes.stream().filter(near),
                        holders.stream().filter(live),
                        handoffNodes.stream().filter(live),
                        holders.stream().filter(allowed))
                .map(Stream::toList)
                .filter(nodes -> !nodes.isEmpty())
                .findFirst()
                .orElse(List.of());
    }
}
