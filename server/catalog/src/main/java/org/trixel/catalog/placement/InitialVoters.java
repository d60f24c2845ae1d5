package org.trixel.catalog.placement;

import java.util.Collection;
import java.util.List;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;

/**
 * The first Raft configuration, as a function of the initial members: up to five voters at each of the first three
 * sites, taken from its racks in turn. It holds from the bootstrap until seats pass to other nodes, or a new {@link SeatPlan} comes into force.
 */
public final class InitialVoters {
    /** Of 15 voters, a majority of 8 remains after the loss of a site and two more. No smaller group does that. */
    public static final int SITES = 3;

    static final int SEATS_PER_SITE = 5;

    /** Those of a full-sized federation. */
    public static final int MAX_SEATS = SITES * SEATS_PER_SITE;

    private InitialVoters() {}

    /** The first voters. Seats may have passed to others since. */
    public static List<Member> of(Federation federation) {
        Racks racks = new Racks(federation);
        return federation.sites().stream()
                .limit(SITES)
                .flatMap(site -> racks.inTurns(federation.membersAt(site), List.of()).stream()
                        .limit(SEATS_PER_SITE))
                .toList();
    }

    /** The only node that may bootstrap the catalog. */
    public static Member bootstrapNode(Federation federation) {
        return of(federation).getFirst();
    }

    /** The nodes to which the first voters' seats may pass. */
    public static List<Member> eligible(Federation federation) {
        return federation.sites().stream()
                .limit(SITES)
                .flatMap(site -> federation.membersAt(site).stream())
                .toList();
    }

    /** Whether these nodes would be a majority of the voters if the seats had passed to them. */
    public static boolean couldBeMajority(Federation federation, Collection<Member> members) {
        long seats = federation.sites().stream()
                .limit(SITES)
                .flatMap(site -> members.stream()
                        .filter(member -> member.site().equals(site))
                        .limit(SEATS_PER_SITE))
                .count();
        return 2 * seats > of(federation).size();
    }
}
