package org.trixel.node.maintenance.gc;

import static java.util.Objects.requireNonNull;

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
import org.trixel.catalog.state.IngestRegistry.HintedCopy;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.Witnesses;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.GiveReceiptsRequest;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Receipt;

/**
 * Hinted handoff: releases the hinted copies on this node once the pieces' holders have their own. A node has a hinted
 * copy when it stored a piece in place of a holder that was down or full, or when the tile was split or moved while the
 * piece was being committed.
 *
 * <p>Unlike in Dynamo, no data is pushed: the holders fetch the pieces by repair. This class only asks every holder for
 * a receipt ({@link ReceiptService}), and writes the receipts to the catalog, which ends the hint. {@link PieceSweeper}
 * then removes the copy. {@link SweepService} runs it periodically, on one thread.
 */
final class HintedHandoff {
    private static final Logger LOG = LoggerFactory.getLogger(HintedHandoff.class);
    static final int TILES_PER_ENTRY = 2048;

    /**
     * As many as one tile can be split into. A hinted copy may have far more tiles, and each may have been split since.
     */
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
        for (List<HintedCopy> hintedCopies =
                        ingestRegistry.hintedCopiesOn(network.self(), Optional.empty(), TILES_PER_ENTRY);
                !hintedCopies.isEmpty();
                hintedCopies = ingestRegistry.hintedCopiesOn(
                        network.self(), Optional.of(hintedCopies.getLast()), TILES_PER_ENTRY)) {
            handoffInParts(hintedCopies);
        }
    }

    private void handoffInParts(List<HintedCopy> hintedCopies) {
        tileMap = catalog.tileMap();
        List<HintedCopy> part = new ArrayList<>();
        int leaves = 0;
        for (HintedCopy hintedCopy : hintedCopies) {
            List<Tile> tiles = new ArrayList<>();
            for (Tile tile : hintedCopy.tiles()) {
                int more = tileMap.leaves(tile).size();
                if (leaves + more > MAX_LEAVES_AT_ONCE) {
                    part.add(new HintedCopy(hintedCopy.serial(), hintedCopy.batch(), tiles));
                    handoff(part);
                    part = new ArrayList<>();
                    tiles = new ArrayList<>();
                    leaves = 0;
                }
                tiles.add(tile);
                leaves += more;
            }
            part.add(new HintedCopy(hintedCopy.serial(), hintedCopy.batch(), tiles));
        }
        handoff(part);
    }

    private void handoff(List<HintedCopy> hintedCopies) {
        List<HintedCopy> reachable = narrow(hintedCopies, (_, leaf) -> canTakeOver(tileMap.holders(leaf)));
        // Holders read and verify a piece only once all of them report having it: one may lack it for days.
        List<HintedCopy> present = withAllReceipts(reachable, ask(reachable, false));
        // A holder may have died while another was verifying.
        Map<HintedCopy, List<Receipt>> receipts = new Witnesses(network, catalog).ofLivingNodes(ask(present, true));
        if (!withAllReceipts(present, receipts).isEmpty()) {
            ingestRegistry.handoff(network.self(), tileMap, receipts, SweepService.CATALOG_TIMEOUT);
        }
    }

    /** While a federation grows, a slot's holders fall short of the copy rule until it has moved. */
    private boolean canTakeOver(List<Member> holders) {
        return holders.stream().noneMatch(network::isSuspect)
                && catalog.copyRule().isMet(holders);
    }

    private Map<HintedCopy, List<Receipt>> ask(List<HintedCopy> hintedCopies, boolean verify) {
        Map<HintedCopy, List<Receipt>> receipts = new LinkedHashMap<>();
        hintedCopies.forEach(hintedCopy -> receipts.put(hintedCopy, new CopyOnWriteArrayList<>()));
        Map<Member, Map<HintedCopy, List<Tile>>> shares = new LinkedHashMap<>();
        for (HintedCopy hintedCopy : hintedCopies) {
            for (Tile tile : hintedCopy.tiles().stream()
                    .flatMap(hintedTile -> tileMap.leaves(hintedTile).stream())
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
            Member holder, Map<HintedCopy, List<Tile>> share, boolean verify, Map<HintedCopy, List<Receipt>> receipts) {
        GiveReceiptsRequest.Builder request =
                GiveReceiptsRequest.newBuilder().setVerify(verify).setMapIndex(tileMap.index());
        share.forEach((hintedCopy, tiles) -> request.addBatchesBuilder()
                .setId(ModelWire.encode(hintedCopy.batch()))
                .setTiles(TileSetWire.encode(tiles)));
        try {
            Iterator<Receipt> given = network.call(holder, PeersGrpc.getGiveReceiptsMethod(), request.build())
                    .getReceiptsList()
                    .iterator();
            share.keySet()
                    .forEach(hintedCopy ->
                            requireNonNull(receipts.get(hintedCopy)).add(given.next()));
        } catch (TrixelException e) {
            LOG.debug("Node {} gave no receipts for its pieces: {}", holder, e.getMessage());
        }
    }

    private List<HintedCopy> withAllReceipts(List<HintedCopy> hintedCopies, Map<HintedCopy, List<Receipt>> receipts) {
        return narrow(
                hintedCopies,
                (hintedCopy, tile) -> requireNonNull(receipts.get(hintedCopy)).stream()
                                .filter(receipt -> TileSetWire.contains(receipt.getTiles(), tile))
                                .count()
                        == tileMap.holders(tile).size());
    }

    /** Narrows each hinted copy to the tiles whose every leaf passes a test, and drops the copies that have none. */
    private List<HintedCopy> narrow(List<HintedCopy> hintedCopies, BiPredicate<HintedCopy, Tile> test) {
        return hintedCopies.stream()
                .map(hintedCopy -> new HintedCopy(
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
