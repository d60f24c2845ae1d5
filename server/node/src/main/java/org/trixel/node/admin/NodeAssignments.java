package org.trixel.node.admin;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.protocol.v1.NodeStatus;

/**
 * The catalog's part of each node's row in {@code status}: its weight, its slots, and whether it is draining, votes, or
 * keeps hinted copies. A drain has finished when no slot, seat or hinted copy is left. Create one for each request,
 * since it keeps the tile map that it first saw.
 */
final class NodeAssignments {
    private final Catalog catalog;
    private final Federation federation;
    private final Map<Member, Long> slots;
    private final List<VoterSeat> seats;

    NodeAssignments(Catalog catalog) {
        TileMap map = catalog.view().tileMap();
        this.catalog = catalog;
        federation = map.federation();
        slots = map.slotsKept();
        seats = catalog.view().seats();
    }

    /** Adds a node's assignments to the rest of its status. */
    NodeStatus describe(Member node, NodeStatus.Builder status) {
        List<VoterSeat> own =
                seats.stream().filter(seat -> seat.node().equals(node.name())).toList();
        boolean votes = own.stream().anyMatch(seat -> isHeld(seat, node, status));
        return status.setName(node.name())
                .setSite(node.site())
                .setWeight(federation.weight(node))
                .setRack(federation.settingsOf(node).rack())
                .setDraining(!federation.isActive(node))
                .setAbsent(federation.isAbsent(node))
                .setSlots(slots.getOrDefault(node, 0L).intValue())
                .setHasHintedCopies(!catalog.ingests()
                        .hintedCopiesOn(node, Optional.empty(), 1)
                        .isEmpty())
                .setVoter(votes)
                .setHasIdleSeat(!own.isEmpty() && !votes)
                .clearRunningSeat()
                .build();
    }

    /** A node knows better than the catalog, in which it cannot register a new disk while there is no leader. */
    private boolean isHeld(VoterSeat seat, Member node, NodeStatus.Builder status) {
        return status.hasRunningSeat()
                ? status.getRunningSeat().equals(seat.id())
                : catalog.view().diskOf(node).orElse(seat.disk()).equals(seat.disk());
    }
}
