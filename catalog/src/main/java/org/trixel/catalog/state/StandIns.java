package org.trixel.catalog.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trixel.catalog.placement.CopyRule;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.store.Changes;
import org.trixel.catalog.store.Key;
import org.trixel.catalog.store.Store;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.catalog.v1.BatchRecordOrBuilder;
import org.trixel.catalog.v1.Command;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.v1.Receipt;
import org.trixel.protocol.v1.TileSetProto;

/** The copies that stand-ins must keep: listed by a commit, and struck off by a hand-back that rechecks the copy rule. */
record StandIns(Federation federation, TileMap tileMap, CopyRule copyRule) {
    static Key keyOf(String node, long serial, int number) {
        return Table.STAND_INS.key.and(node).and(serial).and(number);
    }

    /** Every node keeps timeless tiles for good, so those are not listed. A batch of long steps has both kinds. */
    static void list(Changes changes, BatchRecordOrBuilder batch) {
        for (BatchRecord.StandIn standIn : batch.getStandInsList()) {
            List<Tile> lent = TileSetWire.decode(standIn.getTiles()).stream()
                    .filter(tile -> !tile.isTimeless())
                    .toList();
            if (!lent.isEmpty()) {
                changes.put(
                        keyOf(
                                standIn.getNode(),
                                batch.getSerial(),
                                batch.getId().getNumber()),
                        TileSetWire.encode(lent));
            }
        }
    }

    /** Leaves as they are the tiles that fall short, without harm to the others. */
    long handBack(Transition transition, Command.HandBack handBack) {
        String node = handBack.getNode();
        for (Command.HandBack.Batch batch : handBack.getBatchesList()) {
            Key key = keyOf(node, batch.getSerial(), batch.getNumber());
            transition.store().get(key, TileSetProto.parser()).ifPresent(listed -> {
                Map<Member, TileSetProto> copies = currentCopies(transition.store(), batch.getReceiptsList());
                List<Tile> kept = TileSetWire.decode(listed).stream()
                        .filter(tile -> !isSafeWithItsHolders(tile, copies))
                        .toList();
                relist(transition, node, batch, kept);
            });
        }
        return transition.head().getVersion();
    }

    private Map<Member, TileSetProto> currentCopies(Store store, List<Receipt> receipts) {
        Map<Member, TileSetProto> copies = new HashMap<>();
        for (Receipt receipt : receipts) {
            if (Disks.of(store, receipt.getNode())
                    .filter(start -> Disks.honours(start, receipt))
                    .isPresent()) {
                copies.put(federation.member(receipt.getNode()), receipt.getTiles());
            }
        }
        return copies;
    }

    /** Other stand-ins do not count, since they may be handing back at the same time. */
    private boolean isSafeWithItsHolders(Tile tile, Map<Member, TileSetProto> copies) {
        List<Member> holders = tileMap.holders(tile);
        List<Member> having = holders.stream()
                .filter(holder ->
                        TileSetWire.contains(copies.getOrDefault(holder, TileSetProto.getDefaultInstance()), tile))
                .toList();
        return having.size() == holders.size() && copyRule.isMet(having);
    }

    private static void relist(Transition transition, String node, Command.HandBack.Batch batch, List<Tile> kept) {
        Key batchKey = Units.batchKey(batch.getSerial(), batch.getNumber());
        BatchRecord before =
                transition.store().get(batchKey, BatchRecord.parser()).orElseThrow();
        BatchRecord.Builder after = before.toBuilder().clearStandIns();
        List<Tile> held = new ArrayList<>(kept);
        for (BatchRecord.StandIn standIn : before.getStandInsList()) {
            if (standIn.getNode().equals(node)) {
                TileSetWire.decode(standIn.getTiles()).stream()
                        .filter(Tile::isTimeless)
                        .forEach(held::add);
            } else {
                after.addStandIns(standIn);
            }
        }
        if (!held.isEmpty()) {
            after.addStandInsBuilder().setNode(node).setTiles(TileSetWire.encode(held));
        }
        Key key = keyOf(node, batch.getSerial(), batch.getNumber());
        if (kept.isEmpty()) {
            transition.changes().remove(key);
        } else {
            transition.changes().put(key, TileSetWire.encode(kept));
        }
        transition.changes().put(batchKey, after.build());
    }
}
