package org.trixel.node.rpc;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;

/**
 * The overlay between sites: each node has a few <em>gateways</em> at every other site, and keeps connections to those
 * alone. They are evenly spaced in that site's list, so they are seldom in one rack, and every node there is a gateway
 * of as many nodes here. A site of up to {@link #PER_SITE} nodes is all gateways. See
 * journal/decisions/gateways.md.
 */
public final class Gateways {
    /** A one-core node handles about 200 Mbit/s, so this many fill a link of 1 Gbit/s. */
    public static final int PER_SITE = 6;

    private final Federation federation;
    /** How far down its own site's list the node is, from 0 to 1. */
    private final double place;

    Gateways(Federation federation, Member self) {
        this.federation = federation;
        List<Member> own = federation.membersAt(self.site());
        // A node that is joining may not have seen itself in the catalog yet.
        place = (Math.max(0, own.indexOf(self)) + 0.5) / Math.max(1, own.size());
    }

    boolean areOf(Federation other) {
        return federation.members().equals(other.members());
    }

    /** While all nodes are up. */
    List<Member> usualAt(String site) {
        return at(site, _ -> true);
    }

    /** For a gateway that is not usable, the next node of its site stands in, unless that is a gateway too. */
    List<Member> at(String site, Predicate<Member> isUsable) {
        List<Member> nodes = federation.membersAt(site);
        int count = Math.min(PER_SITE, nodes.size());
        int first = (int) (place * nodes.size());
        List<Member> gateways = new ArrayList<>(count);
        for (int seat = 0; seat < count; seat++) {
            IntStream.range(seat * nodes.size() / count, (seat + 1) * nodes.size() / count)
                    .mapToObj(step -> nodes.get((first + step) % nodes.size()))
                    .filter(isUsable)
                    .findFirst()
                    .ifPresent(gateways::add);
        }
        return gateways;
    }
}
