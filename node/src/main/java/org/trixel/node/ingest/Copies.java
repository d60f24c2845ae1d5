package org.trixel.node.ingest;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.v1.Receipt;
import org.trixel.protocol.v1.Receipts;

/** The receipts for one parcel so far. Thread-safe. */
final class Copies {
    private final Federation federation;
    private final Receipts.Builder receipts = Receipts.newBuilder();
    private final Map<Tile, Set<Member>> nodesByTile = new HashMap<>();

    Copies(Federation federation) {
        this.federation = federation;
    }

    synchronized void add(Receipt receipt) {
        receipts.addReceipts(receipt);
        Member node = federation.member(receipt.getNode());
        for (Tile tile : TileSetWire.decode(receipt.getTiles())) {
            nodesByTile.computeIfAbsent(tile, _ -> new LinkedHashSet<>()).add(node);
        }
    }

    synchronized void add(Receipts more) {
        more.getReceiptsList().forEach(this::add);
        more.getFullNodesList().forEach(this::noteFull);
    }

    synchronized void noteFull(String node) {
        if (!receipts.getFullNodesList().contains(node)) {
            receipts.addFullNodes(node);
        }
    }

    synchronized Set<Member> of(Tile tile) {
        return new LinkedHashSet<>(nodesByTile.getOrDefault(tile, Set.of()));
    }

    synchronized Receipts receipts() {
        return receipts.build();
    }
}
