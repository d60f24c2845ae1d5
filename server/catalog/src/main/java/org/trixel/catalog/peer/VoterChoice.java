package org.trixel.catalog.peer;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;

/**
 * The voters in the order in which a node turns to them. A site's nodes take its voters in rotation, so that each has an
 * even share of learners, and of their handshakes. The leader comes last at its site. It only computes.
 *
 * @param local the other voters of the node's site
 * @param remote those of the other sites
 */
record VoterChoice(List<Member> local, List<Member> remote) {
    /** @param leader its name; empty if it is not known */
    static VoterChoice of(Member self, Federation federation, List<Member> voters, String leader) {
        int rank = federation.membersAt(self.site()).indexOf(self);
        int turn = rank >= 0 ? rank : Math.floorMod(self.name().hashCode(), 1 << 16);
        List<Member> others =
                voters.stream().filter(voter -> !voter.equals(self)).distinct().toList();
        return new VoterChoice(
                inTurn(others.stream().filter(voter -> voter.site().equals(self.site())), turn, leader),
                inTurn(others.stream().filter(voter -> !voter.site().equals(self.site())), turn, leader));
    }

    /** Those who share a first choice differ in their second, so a lost voter's learners are spread too. */
    private static List<Member> inTurn(Stream<Member> voters, int turn, String leader) {
        List<Member> order = Lists.newArrayList(voters.iterator());
        if (order.size() > 1) {
            Collections.rotate(order, -turn);
            Collections.rotate(order.subList(1, order.size()), -(turn / order.size()));
        }
        List<Member> leaderLast = new ArrayList<>(order);
        leaderLast.removeIf(voter -> voter.name().equals(leader));
        order.stream().filter(voter -> voter.name().equals(leader)).forEach(leaderLast::add);
        return List.copyOf(leaderLast);
    }

    /** The best voter to follow. None if the node is the only one. */
    List<Member> first() {
        return Stream.concat(local.stream(), remote.stream()).limit(1).toList();
    }

    /** The first three are two at hand and one elsewhere, which does not share their fate. */
    List<Member> all() {
        return Stream.of(local.stream().limit(2), remote.stream().limit(1), local.stream(), remote.stream())
                .flatMap(voters -> voters)
                .distinct()
                .toList();
    }
}
