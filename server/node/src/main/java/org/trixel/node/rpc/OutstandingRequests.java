package org.trixel.node.rpc;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;
import org.trixel.model.federation.Member;

/**
 * Least-outstanding-requests load balancing among a tile's holders. It counts the items that this node has asked of
 * each peer and not yet had answered, and a {@link ScatterGather} sends new items where fewest wait, so a slow node
 * gets less work. For cache affinity, each item slightly favours one of its holders, so that they do not all keep it in
 * memory. Thread-safe.
 */
public final class OutstandingRequests {
    /** How many times as many outstanding items as another holder an item's favourite may have, and still be chosen. */
    private static final double FAVOUR = 1.25;

    private final Multiset<Member> outstanding = ConcurrentHashMultiset.create();

    /**
     * @param key decides the item's favourite
     * @param dealt how many of the items now being assigned a node has been given
     */
    Optional<Member> choose(int key, List<Member> holders, ToIntFunction<Member> dealt) {
        if (holders.isEmpty()) {
            return Optional.empty();
        }
        Member favourite = holders.get(Hashing.consistentHash(key * 0x9E3779B97F4A7C15L, holders.size()));
        return holders.stream()
                .min(Comparator.<Member>comparingDouble(node -> dealt.applyAsInt(node)
                                + outstanding.count(node) * (node.equals(favourite) ? 1 : FAVOUR))
                        .thenComparing(node -> !node.equals(favourite)));
    }

    void asked(Member node, int items) {
        outstanding.add(node, items);
    }

    void settled(Member node, int items) {
        outstanding.remove(node, items);
    }
}
