package org.trixel.node.admin;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.placement.TileMap;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.protocol.v1.NodeStatus;

/** What depends on each node, as the catalog has it. */
public final class NodeAssignments {
    private final Catalog catalog;
    private final Federation federation;
    private final Map<Member, Long> slots;
    private final List<Member> voters;

    public NodeAssignments(Catalog catalog) {
        TileMap map = catalog.view().tileMap();
        this.catalog = catalog;
        federation = map.federation();
        slots = map.slotsKept();
        voters = catalog.view().voters();
    }

    /** Adds it to what else is known of a node. */
    public NodeStatus describe(Member node, NodeStatus.Builder status) {
        return status.setName(node.name())
                .setSite(node.site())
                .setWeight(federation.weight(node))
                .setDraining(!federation.isActive(node))
                .setSlots(slots.getOrDefault(node, 0L).intValue())
                .setHasHintedCopies(!catalog.ingests()
                        .hintedCopiesOn(node, Optional.empty(), 1)
                        .isEmpty())
                .setVoter(voters.contains(node))
                .build();
    }
}
