package org.trixel.catalog.state.commands;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.trixel.catalog.state.tables.BatchTable;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.DiskTable;
import org.trixel.catalog.state.tables.StateTransition;
import org.trixel.catalog.state.tables.TileRuns;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.catalog.v1.BatchRecordOrBuilder;
import org.trixel.catalog.v1.Command;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.v1.Receipt;
import org.trixel.protocol.v1.TileSetProto;

/**
 * The catalog's side of hinted handoff: the list of copies that nodes must keep for tiles that they do not hold. A
 * commit adds the copies that handoff nodes took while a holder was down or full. A switch of the tile map adds the
 * former holders' copies of batches that its proofs do not cover. A handoff command removes a copy from the list, and
 * so lets it be swept, once every holder has given a receipt and the holders alone meet the copy rule.
 */
public record HintedCopyCommands(StateTransition transition) {
    public static StoreKey keyOf(String node, long serial, int number) {
        return CatalogTable.HINTED_COPIES.key.and(node).and(serial).and(number);
    }

    /**
     * Lists a batch's hinted copies by node. Unless it is placed, every node keeps its timeless tiles for good, so those
     * are not listed.
     */
    void index(BatchRecordOrBuilder batch) {
        for (BatchRecord.HandoffNode handoffNode : batch.getHandoffNodesList()) {
            List<Tile> hinted = transition.tiles().decode(handoffNode.getTiles()).stream()
                    .filter(tile -> batch.getIsPlaced() || !tile.isTimeless())
                    .toList();
            if (!hinted.isEmpty()) {
                transition
                        .pendingWrites()
                        .put(
                                keyOf(
                                        handoffNode.getNode(),
                                        batch.getSerial(),
                                        batch.getId().getNumber()),
                                TileSetWire.encode(hinted));
            }
        }
    }

    /** A late repeat only lists copies that the next handoff ends again. */
    long standIn(Command.StandIn standIn) {
        Federation federation = transition.map().federation();
        Member node = federation.member(standIn.getNode());
        List<Tile> hinted = transition.tiles().decode(standIn.getTiles()).stream()
                .filter(tile -> !transition.map().holds(node, tile))
                .toList();
        if (!hinted.isEmpty() && !federation.hasLeft(node)) {
            transition
                    .store()
                    .get(BatchTable.keyOf(standIn.getSerial(), standIn.getNumber()), BatchRecord.parser())
                    .ifPresent(batch -> add(batch, Map.of(node.name(), hinted)));
        }
        return transition.head().getVersion();
    }

    /** Adds to a batch's hinted copies. */
    void add(BatchRecord batch, Map<String, List<Tile>> tilesByNode) {
        Map<String, TileSetProto> all = new TreeMap<>();
        batch.getHandoffNodesList().forEach(handoffNode -> all.put(handoffNode.getNode(), handoffNode.getTiles()));
        tilesByNode.forEach((node, tiles) -> all.merge(node, TileSetWire.encode(tiles), TileSetWire::union));
        BatchRecord.Builder after = batch.toBuilder().clearHandoffNodes();
        all.forEach(
                (node, tiles) -> after.addHandoffNodesBuilder().setNode(node).setTiles(tiles));
        index(after);
        transition
                .pendingWrites()
                .put(BatchTable.keyOf(batch.getSerial(), batch.getId().getNumber()), after.build());
    }

    /**
     * Ends the hinted copies that the receipts allow. Tiles that fall short stay listed, without harm to the others.
     */
    long handoff(Command.Handoff handoff) {
        String node = handoff.getNode();
        if (handoff.getMapIndex() != transition.map().index()) {
            return transition.head().getVersion();
        }
        for (Command.Handoff.Batch batch : handoff.getBatchesList()) {
            StoreKey key = keyOf(node, batch.getSerial(), batch.getNumber());
            transition.store().get(key, TileSetProto.parser()).ifPresent(listed -> {
                Map<String, TileRuns> copies = currentCopies(batch.getReceiptsList());
                List<Tile> kept = transition.tiles().decode(listed).stream()
                        .filter(tile -> !transition.tiles().leaves(transition.map(), List.of(tile)).stream()
                                .allMatch(leaf -> isSafeWithItsHolders(leaf, copies)))
                        .toList();
                keepOnly(node, batch, kept);
            });
        }
        return transition.head().getVersion();
    }

    /** Ends all of a node's hinted copies. The caller must know that they are not needed. */
    void removeAllOn(String node) {
        StoreKey hintedCopies = CatalogTable.HINTED_COPIES.key.and(node);
        transition.store().scan(hintedCopies, hintedCopies.end(), (key, _) -> {
            transition.pendingWrites().remove(key);
            return true;
        });
    }

    private Map<String, TileRuns> currentCopies(List<Receipt> receipts) {
        Map<String, TileSetProto> copies = new HashMap<>();
        for (Receipt receipt : receipts) {
            if (DiskTable.honours(transition.store(), receipt)) {
                copies.put(receipt.getNode(), receipt.getTiles());
            }
        }
        return ImmutableMap.copyOf(Maps.transformValues(copies, TileRuns::new));
    }

    /** Other handoff nodes do not count, since they may be handing their copies off at the same time. */
    private boolean isSafeWithItsHolders(Tile leaf, Map<String, TileRuns> copies) {
        List<Member> holders = transition.map().holders(leaf);
        transition.budget().chargeSteps(2L * holders.size());
        return holders.stream()
                        .allMatch(holder -> copies.containsKey(holder.name())
                                && copies.get(holder.name()).contains(leaf))
                && transition.copyRule().isMet(holders);
    }

    private void keepOnly(String node, Command.Handoff.Batch batch, List<Tile> kept) {
        StoreKey batchKey = BatchTable.keyOf(batch.getSerial(), batch.getNumber());
        BatchRecord before =
                transition.store().get(batchKey, BatchRecord.parser()).orElseThrow();
        BatchRecord.Builder after = before.toBuilder().clearHandoffNodes();
        List<Tile> held = new ArrayList<>(kept);
        for (BatchRecord.HandoffNode handoffNode : before.getHandoffNodesList()) {
            if (handoffNode.getNode().equals(node)) {
                transition.tiles().decode(handoffNode.getTiles()).stream()
                        .filter(tile -> tile.isTimeless() && !before.getIsPlaced())
                        .forEach(held::add);
            } else {
                after.addHandoffNodes(handoffNode);
            }
        }
        if (!held.isEmpty()) {
            after.addHandoffNodesBuilder().setNode(node).setTiles(TileSetWire.encode(held));
        }
        StoreKey key = keyOf(node, batch.getSerial(), batch.getNumber());
        if (kept.isEmpty()) {
            transition.pendingWrites().remove(key);
        } else {
            transition.pendingWrites().put(key, TileSetWire.encode(kept));
        }
        transition.pendingWrites().put(batchKey, after.build());
    }
}
