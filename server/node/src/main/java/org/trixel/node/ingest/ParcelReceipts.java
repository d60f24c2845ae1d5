package org.trixel.node.ingest;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.v1.Receipt;
import org.trixel.protocol.v1.Receipts;

/**
 * Accumulates the receipts for one parcel as they arrive, so that {@link ParcelReplicator} and {@link SiteRelay} can
 * tell which nodes have each tile's piece, and where copies are still needed. It also notes the nodes whose disks are
 * full. Thread-safe.
 */
final class ParcelReceipts {
    private final CatalogView catalog;
    private final Receipts.Builder receipts = Receipts.newBuilder();
    private final Set<Receipt> seen = new HashSet<>();
    private final Map<Tile, Set<Member>> nodesByTile = new HashMap<>();

    ParcelReceipts(CatalogView catalog) {
        this.catalog = catalog;
    }

    synchronized void add(Receipt receipt) {
        // A parcel that waits for a missing copy is given the same ones in every round.
        if (!seen.add(receipt)) {
            return;
        }
        receipts.addReceipts(receipt);
        // A node that has just joined may be unknown here yet, and one that has left counts no more.
        Federation federation = catalog.federation();
        federation
                .find(receipt.getNode())
                .filter(node -> !federation.hasLeft(node))
                .ifPresent(node -> {
                    for (Tile tile : TileSetWire.decode(receipt.getTiles())) {
                        nodesByTile
                                .computeIfAbsent(tile, _ -> new LinkedHashSet<>())
                                .add(node);
                    }
                });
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
