package org.trixel.catalog.membership;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.trixel.catalog.placement.Racks;
import org.trixel.model.federation.Member;

/**
 * One step in spreading a site's seats over its racks: a voter gives its seat to a spare node of the same site, whose
 * rack has at least two seats fewer. So each step makes the seats more even, and the steps come to an end. It only
 * computes; {@link VoterAssignment} carries the step out.
 */
record SeatExchange(Member voter, Member spare) {
    /** The leader keeps its seat: a rack that has too many has another voter. */
    static Optional<SeatExchange> find(Racks racks, List<Member> voters, Member leader, List<Member> spares) {
        return voters.stream()
                .filter(voter -> !voter.equals(leader) && racks.beside(voter, voters) > 1)
                .sorted(Comparator.comparingInt(voter -> -racks.beside(voter, voters)))
                .flatMap(voter -> spares.stream()
                        .filter(spare -> spare.site().equals(voter.site()) && !voters.contains(spare))
                        .min(Comparator.comparingInt(spare -> racks.beside(spare, voters)))
                        .filter(spare -> racks.beside(spare, voters) + 1 < racks.beside(voter, voters))
                        .map(spare -> new SeatExchange(voter, spare))
                        .stream())
                .findFirst();
    }
}
