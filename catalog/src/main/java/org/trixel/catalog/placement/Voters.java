package org.trixel.catalog.placement;

import java.util.List;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;

/** Which nodes have a seat in the catalog's Raft group: the first five members of each of the first three sites. */
public final class Voters {
    /** Of 15 voters, a majority of 8 remains after the loss of a site and two more. No smaller group does that. */
    static final int SITES = 3;

    static final int SEATS_PER_SITE = 5;

    private Voters() {}

    public static List<Member> of(Federation federation) {
        return federation.sites().stream()
                .limit(SITES)
                .flatMap(site -> federation.membersAt(site).stream().limit(SEATS_PER_SITE))
                .toList();
    }
}
