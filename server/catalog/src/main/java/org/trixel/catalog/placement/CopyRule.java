package org.trixel.catalog.placement;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;

/**
 * The write quorum for pieces: where a tile's copies must be before its ingest is acknowledged. In a full-size
 * federation, three copies must remain after the loss of any one site, so that the data survives a site and two more
 * nodes. A smaller federation asks for enough copies to survive the same losses as its catalog does, so the rule
 * follows from the {@link SeatPlan}. The catalog checks it at every commit, handoff, move and split. Immutable.
 */
public final class CopyRule {
    /** Agrees with {@link #implies}. Where neither rule implies the other, it prefers to survive a site. */
    static final Comparator<CopyRule> BY_PREFERENCE = Comparator.comparing(
                    (CopyRule rule) -> rule.spansSites && rule.spareVoters >= 0)
            .thenComparingInt(rule -> rule.spareVoters);

    private static final int MAX_NODES_LOST = 2;

    private final boolean spansSites;
    /**
     * How many more voters may go, after a site if the rule spans sites. Negative if a site takes the majority along.
     */
    private final int spareVoters;

    private CopyRule(boolean spansSites, int spareVoters) {
        this.spansSites = spansSites;
        this.spareVoters = Math.min(MAX_NODES_LOST, spareVoters);
    }

    /** The rule with which a federation starts. */
    public static CopyRule of(Federation initialMembers) {
        return of(SeatPlan.of(InitialVoters.of(initialMembers)));
    }

    static CopyRule of(SeatPlan plan) {
        boolean spansSites = plan.seatsBySite().size() >= InitialVoters.SITES;
        int left =
                plan.seats() - (spansSites ? Collections.max(plan.seatsBySite().values()) : 0);
        return new CopyRule(spansSites, left - (plan.seats() / 2 + 1));
    }

    /** Whether a federation under this rule survives all that one under the other does. */
    public boolean implies(CopyRule other) {
        if (spansSites == other.spansSites) {
            return spareVoters >= other.spareVoters;
        }
        // A site is at least one node. A rule that spans sites is never given up, since its copies stay where they are.
        return spansSites && spareVoters >= 0 && spareVoters + 1 >= other.spareVoters;
    }

    /** A node that is listed twice counts once. */
    public boolean isMet(Collection<Member> copies) {
        Set<Member> distinct = Set.copyOf(copies);
        return (spansSites ? outsideFullestSite(distinct) : distinct.size()) > Math.max(0, spareVoters);
    }

    /**
     * As much of this rule's promise as holds if {@code needed} of these distinct nodes must remain. Empty if they are
     * too few already.
     */
    public Optional<CopyRule> limitedTo(Collection<Member> nodes, int needed) {
        if (nodes.size() < needed) {
            return Optional.empty();
        }
        int spareAfterSite = outsideFullestSite(nodes) - needed;
        return Optional.of(
                spansSites && (spareAfterSite >= 0 || spareVoters < 0)
                        ? new CopyRule(true, Math.min(spareVoters, spareAfterSite))
                        : new CopyRule(false, Math.min(spareVoters + (spansSites ? 1 : 0), nodes.size() - needed)));
    }

    /** Whether the federation survives a site and two more nodes. */
    public boolean isFullSize() {
        return spansSites && spareVoters == MAX_NODES_LOST;
    }

    /** What an acknowledged ingest survives, as the object of "survives". */
    public String description() {
        if (spareVoters < 0) {
            return "restarts, but not the loss of the site with the most nodes";
        }
        if (spansSites) {
            return "the loss of one whole site"
                    + List.of("", " and any one more node", " and any two more nodes")
                            .get(spareVoters);
        }
        return List.of(
                        "restarts, but not the loss of a node or a site",
                        "the loss of any one node, but not of a site",
                        "the loss of any two nodes, but not of a site")
                .get(spareVoters);
    }

    private static int outsideFullestSite(Collection<Member> members) {
        Map<String, Integer> bySite = new HashMap<>();
        int fullest = 0;
        for (Member member : members) {
            fullest = Math.max(fullest, bySite.merge(member.site(), 1, Integer::sum));
        }
        return members.size() - fullest;
    }
}
