package org.trixel.catalog.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.catalog.v1.Registration;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.v1.Receipt;

/**
 * Holds one manifest's receipts against the copy rule. They may be for tiles that have been split or moved since:
 * such copies count, and become loans. Its batches mostly name the same disks and sets of nodes, so verdicts are kept.
 */
final class ReceiptCheck {
    private final Transition transition;
    private final TileMap map;
    private final Map<String, Member> members;
    private final Map<String, Optional<Registration>> disks = new HashMap<>();
    private final Map<List<Member>, Boolean> verdicts = new HashMap<>();

    ReceiptCheck(Transition transition) {
        this.transition = transition;
        this.map = transition.map();
        this.members = map.federation().members().stream().collect(Collectors.toMap(Member::name, member -> member));
    }

    /** Returns the stand-ins. */
    List<BatchRecord.StandIn> check(List<Tile> footprint, List<Receipt> receipts) {
        Map<Tile, List<Member>> copiesByTile = new HashMap<>();
        List<Tile> leaves =
                footprint.stream().flatMap(tile -> map.leaves(tile).stream()).toList();
        for (Tile leaf : leaves) {
            copiesByTile.put(leaf, new ArrayList<>());
            map.lineage(leaf).forEach(former -> copiesByTile.putIfAbsent(former, new ArrayList<>()));
        }
        Map<String, List<Tile>> standIns = new TreeMap<>();
        for (Receipt receipt : receipts) {
            Member member = members.get(receipt.getNode());
            if (member == null || !isCurrent(receipt)) {
                continue;
            }
            for (Tile tile : TileSetWire.decode(receipt.getTiles())) {
                List<Member> copies = copiesByTile.get(tile);
                if (copies != null && copies.add(member) && !map.holds(member, tile)) {
                    standIns.computeIfAbsent(member.name(), _ -> new ArrayList<>())
                            .add(tile);
                }
            }
        }
        leaves.forEach(leaf -> checkRule(leaf, copiesByTile));
        return standIns.entrySet().stream()
                .map(standIn -> BatchRecord.StandIn.newBuilder()
                        .setNode(standIn.getKey())
                        .setTiles(TileSetWire.encode(standIn.getValue()))
                        .build())
                .toList();
    }

    private boolean isCurrent(Receipt receipt) {
        return disks.computeIfAbsent(receipt.getNode(), node -> Disks.of(transition.store(), node))
                .filter(start -> Disks.honours(start, receipt))
                .isPresent();
    }

    private void checkRule(Tile leaf, Map<Tile, List<Member>> copiesByTile) {
        List<Member> copies = new ArrayList<>(copiesByTile.get(leaf));
        map.lineage(leaf).forEach(former -> copies.addAll(copiesByTile.get(former)));
        if (!verdicts.computeIfAbsent(copies, transition.copyRule()::isMet)) {
            throw new TrixelException(
                    ErrorCode.STALE_INGEST,
                    "Only %s still hold the ingest's cells in trixel %d, too few to survive %s. Ingest again.",
                    copies,
                    leaf.trixel().id(),
                    transition.copyRule().description());
        }
    }
}
