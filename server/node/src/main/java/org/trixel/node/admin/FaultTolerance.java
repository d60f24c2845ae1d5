package org.trixel.node.admin;

import java.util.List;
import java.util.Optional;
import org.trixel.catalog.placement.CopyRule;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.federation.Member;
import org.trixel.protocol.v1.NodeStatus;

/**
 * Works out for {@code status} which further losses the federation survives unaided: those that leave a majority of the
 * catalog's seats, and a complete copy of every slot. A seat counts only if its node is up, votes with it, and keeps up
 * with the log. It never says more than the rule in force, since a drain may take back a stronger one.
 */
final class FaultTolerance {
    private FaultTolerance() {}

    /** Empty if a majority, or every copy of some slot, is out of reach already. */
    static Optional<CopyRule> of(CatalogView catalog, List<NodeStatus> rows, List<List<Member>> completeCopies) {
        List<Member> voting = rows.stream()
                .filter(row -> row.getUp() && row.getVoter())
                .filter(row -> catalog.seats().stream()
                        .noneMatch(seat -> seat.node().equals(row.getName()) && catalog.isLagging(seat)))
                .map(row -> catalog.federation().member(row.getName()))
                .toList();
        Optional<CopyRule> kept =
                catalog.seatPlan().copyRule().limitedTo(voting, catalog.seats().size() / 2 + 1);
        for (List<Member> copies : completeCopies) {
            kept = kept.flatMap(rule -> rule.limitedTo(copies, 1));
        }
        return kept;
    }
}
