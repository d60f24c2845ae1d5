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
import org.trixel.catalog.state.Custody;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.node.rpc.Network;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.rpc.Crew;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Receipt;
import org.trixel.protocol.v1.VouchRequest;

/** Ends this node's loans: asks the holders whether they have the pieces by now, and tells the catalog. For one thread. */
final class HandBack {
    private static final Logger LOG = LoggerFactory.getLogger(HandBack.class);
    private static final int TILES_AN_ENTRY = 2048;

    /** As many as one tile can be split into. A loan may have far more tiles, and each may have been split since. */
    static final int MAX_LEAVES_AT_ONCE = 1 << 14;

    private final Network network;
    private final CatalogView catalog;
    private final Custody custody;
    private TileMap tileMap;

    HandBack(Network network, CatalogView catalog, Custody custody) {
        this.network = network;
        this.catalog = catalog;
        this.tileMap = catalog.tileMap();
        this.custody = custody;
    }

    void run() {
        for (List<Custody.Loan> loans = custody.loansTo(network.self(), Optional.empty(), TILES_AN_ENTRY);
                !loans.isEmpty();
                loans = custody.loansTo(network.self(), Optional.of(loans.getLast()), TILES_AN_ENTRY)) {
            handBackInParts(loans);
        }
    }

    private void handBackInParts(List<Custody.Loan> loans) {
        tileMap = catalog.tileMap();
        List<Custody.Loan> part = new ArrayList<>();
        int leaves = 0;
        for (Custody.Loan loan : loans) {
            List<Tile> tiles = new ArrayList<>();
            for (Tile tile : loan.tiles()) {
                int more = tileMap.leaves(tile).size();
                if (leaves + more > MAX_LEAVES_AT_ONCE) {
                    part.add(new Custody.Loan(loan.serial(), loan.batch(), tiles));
                    handBack(part);
                    part = new ArrayList<>();
                    tiles = new ArrayList<>();
                    leaves = 0;
                }
                tiles.add(tile);
                leaves += more;
            }
            part.add(new Custody.Loan(loan.serial(), loan.batch(), tiles));
        }
        handBack(part);
    }

    private void handBack(List<Custody.Loan> loans) {
        List<Custody.Loan> reachable =
                narrow(loans, (_, leaf) -> tileMap.holders(leaf).stream().noneMatch(network::isSuspect));
        // Holders read a piece only once all are known to have it: one of them may lack it for days.
        List<Custody.Loan> present = withAllReceipts(reachable, ask(reachable, false));
        Map<Custody.Loan, List<Receipt>> receipts = ask(present, true);
        if (!withAllReceipts(present, receipts).isEmpty()) {
            custody.handBack(network.self(), tileMap, receipts, Sweeping.CATALOG_WAIT);
        }
    }

    private Map<Custody.Loan, List<Receipt>> ask(List<Custody.Loan> loans, boolean verify) {
        Map<Custody.Loan, List<Receipt>> receipts = new LinkedHashMap<>();
        loans.forEach(loan -> receipts.put(loan, new CopyOnWriteArrayList<>()));
        Map<Member, Map<Custody.Loan, List<Tile>>> shares = new LinkedHashMap<>();
        for (Custody.Loan loan : loans) {
            for (Tile tile : loan.tiles().stream()
                    .flatMap(lent -> tileMap.leaves(lent).stream())
                    .toList()) {
                tileMap.holders(tile)
                        .forEach(holder -> shares.computeIfAbsent(holder, _ -> new LinkedHashMap<>())
                                .computeIfAbsent(loan, _ -> new ArrayList<>())
                                .add(tile));
            }
        }
        Crew.forEach(shares.entrySet(), share -> ask(share.getKey(), share.getValue(), verify, receipts));
        return receipts;
    }

    private void ask(
            Member holder,
            Map<Custody.Loan, List<Tile>> share,
            boolean verify,
            Map<Custody.Loan, List<Receipt>> receipts) {
        VouchRequest.Builder request =
                VouchRequest.newBuilder().setVerify(verify).setMapIndex(tileMap.index());
        share.forEach((loan, tiles) -> request.addBatchesBuilder()
                .setId(ModelWire.encode(loan.batch()))
                .setTiles(TileSetWire.encode(tiles)));
        try {
            Iterator<Receipt> given = network.call(holder, PeersGrpc.getVouchMethod(), request.build())
                    .getReceiptsList()
                    .iterator();
            share.keySet().forEach(loan -> receipts.get(loan).add(given.next()));
        } catch (TrixelException e) {
            LOG.debug("Node {} did not vouch for its pieces: {}", holder, e.getMessage());
        }
    }

    private List<Custody.Loan> withAllReceipts(List<Custody.Loan> loans, Map<Custody.Loan, List<Receipt>> receipts) {
        return narrow(
                loans,
                (loan, tile) -> receipts.get(loan).stream()
                                .filter(receipt -> TileSetWire.contains(receipt.getTiles(), tile))
                                .count()
                        == tileMap.holders(tile).size());
    }

    /** To the tiles whose every leaf passes a test. */
    private List<Custody.Loan> narrow(List<Custody.Loan> loans, BiPredicate<Custody.Loan, Tile> test) {
        return loans.stream()
                .map(loan -> new Custody.Loan(
                        loan.serial(),
                        loan.batch(),
                        loan.tiles().stream()
                                .filter(tile -> tileMap.leaves(tile).stream().allMatch(leaf -> test.test(loan, leaf)))
                                .toList()))
                .filter(loan -> !loan.tiles().isEmpty())
                .toList();
    }
}
