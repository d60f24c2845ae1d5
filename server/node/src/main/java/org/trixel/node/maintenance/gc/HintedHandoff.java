package org.trixel.node.maintenance.gc;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.state.IngestRegistry;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.GiveReceiptsRequest;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Receipt;

/** Ends this node's hinted copies: asks the holders whether they have the pieces by now, and tells the catalog. For one thread. */
final class HintedHandoff {
    private static final Logger LOG = LoggerFactory.getLogger(HintedHandoff.class);
    private static final int TILES_PER_ENTRY = 2048;

    /** As many as one tile can be split into. A hinted copy may have far more tiles, and each may have been split since. */
    static final int MAX_LEAVES_AT_ONCE = 1 << 14;

    private final PeerNetwork network;
    private final CatalogView catalog;
    private final IngestRegistry ingestRegistry;
    private TileMap tileMap;

    HintedHandoff(PeerNetwork network, CatalogView catalog, IngestRegistry ingestRegistry) {
        this.network = network;
        this.catalog = catalog;
        this.tileMap = catalog.tileMap();
        this.ingestRegistry = ingestRegistry;
    }

    void run() {
        for (List<IngestRegistry.HintedCopy> hintedCopies =
                        ingestRegistry.hintedCopiesOn(network.self(), Optional.empty(), TILES_PER_ENTRY);
                !hintedCopies.isEmpty();
                hintedCopies = ingestRegistry.hintedCopiesOn(
                        network.self(), Optional.of(hintedCopies.getLast()), TILES_PER_ENTRY)) {
            handoffInParts(hintedCopies);
        }
    }

    private void handoffInParts(List<IngestRegistry.HintedCopy> hintedCopies) {
        tileMap = catalog.tileMap();
        List<IngestRegistry.HintedCopy> part = new ArrayList<>();
        int leaves = 0;
        for (IngestRegistry.HintedCopy hintedCopy : hintedCopies) {
            List<Tile> tiles = new ArrayList<>();
            for (Tile tile : hintedCopy.tiles()) {
                int more = tileMap.leaves(tile).size();
                if (leaves + more > MAX_LEAVES_AT_ONCE) {
                    part.add(new IngestRegistry.HintedCopy(hintedCopy.serial(), hintedCopy.batch(), tiles));
                    handoff(part);
                    part = new ArrayList<>();
                    tiles = new ArrayList<>();
                    leaves = 0;
                }
                tiles.add(tile);
                leaves += more;
            }
            part.add(new IngestRegistry.HintedCopy(hintedCopy.serial(), hintedCopy.batch(), tiles));
        }
        handoff(part);
    }

    private void handoff(List<IngestRegistry.HintedCopy> hintedCopies) {
        List<IngestRegistry.HintedCopy> reachable =
                narrow(hintedCopies, (_, leaf) -> tileMap.holders(leaf).stream().noneMatch(network::isSuspect));
        // Holders read a piece only once all are known to have it: one of them may lack it for days.
        List<IngestRegistry.HintedCopy> present = withAllReceipts(reachable, ask(reachable, false));
        Map<IngestRegistry.HintedCopy, List<Receipt>> receipts = ask(present, true);
        if (!withAllReceipts(present, receipts).isEmpty()) {
            ingestRegistry.handoff(network.self(), tileMap, receipts, SweepService.CATALOG_TIMEOUT);
        }
    }

    private Map<IngestRegistry.HintedCopy, List<Receipt>> ask(
            List<IngestRegistry.HintedCopy> hintedCopies, boolean verify) {
        Map<IngestRegistry.HintedCopy, List<Receipt>> receipts = new LinkedHashMap<>();
        hintedCopies.forEach(hintedCopy -> receipts.put(hintedCopy, new CopyOnWriteArrayList<>()));
        Map<Member, Map<IngestRegistry.HintedCopy, List<Tile>>> shares = new LinkedHashMap<>();
        for (IngestRegistry.HintedCopy hintedCopy : hintedCopies) {
            for (Tile tile : hintedCopy.tiles().stream()
                    .flatMap(hinted -> tileMap.leaves(hinted).stream())
                    .toList()) {
                tileMap.holders(tile)
                        .forEach(holder -> shares.computeIfAbsent(holder, _ -> new LinkedHashMap<>())
                                .computeIfAbsent(hintedCopy, _ -> new ArrayList<>())
                                .add(tile));
            }
        }
        TaskGroup.forEach(shares.entrySet(), share -> ask(share.getKey(), share.getValue(), verify, receipts));
        return receipts;
    }

    private void ask(
            Member holder,
            Map<IngestRegistry.HintedCopy, List<Tile>> share,
            boolean verify,
            Map<IngestRegistry.HintedCopy, List<Receipt>> receipts) {
        GiveReceiptsRequest.Builder request =
                GiveReceiptsRequest.newBuilder().setVerify(verify).setMapIndex(tileMap.index());
        share.forEach((hintedCopy, tiles) -> request.addBatchesBuilder()
                .setId(ModelWire.encode(hintedCopy.batch()))
                .setTiles(TileSetWire.encode(tiles)));
        try {
            Iterator<Receipt> given = network.call(holder, PeersGrpc.getGiveReceiptsMethod(), request.build())
                    .getReceiptsList()
                    .iterator();
            share.keySet().forEach(hintedCopy -> receipts.get(hintedCopy).add(given.next()));
        } catch (TrixelException e) {
            LOG.debug("Node {} gave no receipts for its pieces: {}", holder, e.getMessage());
        }
    }

    private List<IngestRegistry.HintedCopy> withAllReceipts(
            List<IngestRegistry.HintedCopy> hintedCopies, Map<IngestRegistry.HintedCopy, List<Receipt>> receipts) {
        return narrow(
                hintedCopies,
                (hintedCopy, tile) -> receipts.get(hintedCopy).stream()
                                .filter(receipt -> TileSetWire.contains(receipt.getTiles(), tile))
                                .count()
                        == tileMap.holders(tile).size());
    }

    /** To the tiles whose every leaf passes a test. */
    private List<IngestRegistry.HintedCopy> narrow(
            List<IngestRegistry.HintedCopy> hintedCopies, BiPredicate<IngestRegistry.HintedCopy, Tile> test) {
        return hintedCopies.stream()
                .map(hintedCopy -> new IngestRegistry.HintedCopy(
                        hintedCopy.serial(),
                        hintedCopy.batch(),
                        hintedCopy.tiles().stream()
                                .filter(tile ->
                                        tileMap.leaves(tile).stream().allMatch(leaf -> test.test(hintedCopy, leaf)))
                                .toList()))
                .filter(hintedCopy -> !hintedCopy.tiles().isEmpty())
                .toList();
    }
}
