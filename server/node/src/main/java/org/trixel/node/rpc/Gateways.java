package org.trixel.node.rpc;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;

/**
 * The overlay between sites: each node has a few <em>gateways</em> at every other site, and keeps connections to those
 * alone. They are evenly spaced in that site's list, so they are seldom in one rack, and every node there is a gateway
 * of as many nodes here. A site of up to {@link #PER_SITE} nodes is all gateways, and a large one leaves out its {@link SparedVoters}. See
 * journal/decisions/gateways.md.
 */
public final class Gateways {
    /** A one-core node handles about 200 Mbit/s, so this many fill a link of 1 Gbit/s. */
    public static final int PER_SITE = 6;

    /** At a smaller site the voters may be needed to stand in, when many nodes are down. */
    private static final int MIN_NODES_TO_SPARE = 20;

    private final Federation federation;
    private final List<Member> voters;
    private final Map<String, List<Member>> relaysBySite;
    /** How far down its own site's list the node is, from 0 to 1. */
    private final double place;

    Gateways(Federation federation, List<Member> voters, Member self) {
        this.federation = federation;
        this.voters = voters;
        relaysBySite = Maps.toMap(federation.sites(), site -> {
            List<Member> nodes = federation.membersAt(site);
            return nodes.size() < MIN_NODES_TO_SPARE ? nodes : SparedVoters.relaysAmong(nodes, voters);
        });
        List<Member> own = federation.membersAt(self.site());
        // A node that is joining may not have seen itself in the catalog yet.
        place = (Math.max(0, own.indexOf(self)) + 0.5) / Math.max(1, own.size());
    }

    boolean areOf(Federation other, List<Member> otherVoters) {
        return federation.members().equals(other.members()) && voters.equals(otherVoters);
    }

    /** While all nodes are up. */
    List<Member> usualAt(String site) {
        return at(site, _ -> true);
    }

    /** For a gateway that is not usable, the next node of its site stands in, unless that is a gateway too. */
    List<Member> at(String site, Predicate<Member> isUsable) {
        List<Member> nodes = relaysBySite.getOrDefault(site, List.of());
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
