package org.trixel.node.query.stage;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.federation.Member;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.node.rpc.PeerNetwork;

/**
 * Says which nodes of a site keep a chunk of a stage. Mergers and scans work it out alike, so no location is ever
 * recorded. A merger has the first that answers compute the chunk, and a scan asks each in turn.
 */
public record StageKeepers(PeerNetwork network, CatalogView catalog) {
    /** Nodes differ a little in whom they suspect, so their lists must be long enough to overlap. */
    private static final int CANDIDATES = 4;

    public List<Member> of(JobPlan stage, int chunk, String site) {
        List<Member> nodes = new ArrayList<>(catalog.federation().membersAt(site));
        int first = (stage.record().getId() + stage.reference().getStage()).hashCode() >>> 2;
        Collections.rotate(nodes, -Math.floorMod((long) first + chunk, Math.max(1, nodes.size())));
        return nodes.stream()
                .filter(node -> !network.isSuspect(node))
                .limit(CANDIDATES)
                .toList();
    }
}
