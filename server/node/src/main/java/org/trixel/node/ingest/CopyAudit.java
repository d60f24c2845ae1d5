package org.trixel.node.ingest;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.Witnesses;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.GiveReceiptsRequest;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Receipt;
import org.trixel.protocol.v1.TileSetProto;

/**
 * Counts a bulk ingest's copies just before its commit, since an acknowledgement must not rest on nodes that have died
 * or lost their disks while it ran. Each page met the copy rule when it was staged, and the catalog has released no copy
 * since without checking that again. So if every member answers, and none has started since, nothing need be counted.
 * Otherwise the nodes that answer are asked for new receipts, and the parts that fall short are named. An instance
 * serves one count.
 */
final class CopyAudit {
    /** Bounds the heap, and the work of one call. */
    private static final int TILES_AT_ONCE = 1 << 15;

    /** @param witnesses the receipts, without tiles, that must still be honoured when the ingest commits */
    record Result(List<Receipt> witnesses, List<String> lacking) {}

    private record PartBatch(String part, BatchRecord batch) {}

    private final PeerNetwork network;
    private final Catalog catalog;
    private final UUID ingest;
    private final Set<Receipt> witnesses = new LinkedHashSet<>();
    private final Set<String> lacking = new LinkedHashSet<>();
    private final Set<String> living = ConcurrentHashMap.newKeySet();
    private final List<PartBatch> pending = new ArrayList<>();
    private long pendingTiles;

    CopyAudit(PeerNetwork network, Catalog catalog, UUID ingest) {
        this.network = network;
        this.catalog = catalog;
        this.ingest = ingest;
    }

    Result run(ChosenParts parts) {
        CatalogView view = catalog.view();
        List<Receipt> members = view.federation().members().stream()
                .flatMap(node -> view
                        .diskOf(node)
                        .map(disk -> view.blankReceipt(node, disk).build())
                        .stream())
                .toList();
        List<Receipt> answering = new Witnesses(network, view).ofLivingNodes(members, Function.identity());
        if (answering.size() == members.size() && !catalog.bulkIngests().haveNodesChanged(ingest)) {
            return new Result(members, List.of());
        }
        answering.forEach(witness -> living.add(witness.getNode()));
        for (String part : parts.parts()) {
            parts.pagesOf(part)
                    .flatMap(page -> catalog.bulkIngests().batchesOf(page).stream())
                    .forEach(batch -> add(new PartBatch(part, batch)));
        }
        countPending();
        return new Result(List.copyOf(witnesses), List.copyOf(lacking));
    }

    private void add(PartBatch batch) {
        pending.add(batch);
        pendingTiles += TileSetWire.decode(batch.batch().getFootprint()).size();
        if (pendingTiles >= TILES_AT_ONCE) {
            countPending();
        }
    }

    private void countPending() {
        Map<String, Map<Integer, TileSetProto>> questions = new TreeMap<>();
        for (int place = 0; place < pending.size(); place++) {
            for (Map.Entry<String, TileSetProto> kept :
                    keepersOf(pending.get(place).batch()).entrySet()) {
                questions.computeIfAbsent(kept.getKey(), _ -> new TreeMap<>()).put(place, kept.getValue());
            }
        }
        questions.keySet().retainAll(living);
        ListMultimap<Integer, Receipt> receipts = Multimaps.synchronizedListMultimap(ArrayListMultimap.create());
        TaskGroup.forEach(questions.entrySet(), question -> ask(question.getKey(), question.getValue(), receipts::put));
        for (int place = 0; place < pending.size(); place++) {
            receipts.get(place)
                    .forEach(receipt ->
                            witnesses.add(receipt.toBuilder().clearTiles().build()));
            if (!catalog.bulkIngests().hasItsCopies(pending.get(place).batch(), receipts.get(place))) {
                lacking.add(pending.get(place).part());
            }
        }
        pending.clear();
        pendingTiles = 0;
    }

    /** Only the copies that may not be swept count: those of holders, and hinted ones. */
    private Map<String, TileSetProto> keepersOf(BatchRecord batch) {
        TileMap map = catalog.view().tileMap();
        Map<String, List<Tile>> held = new HashMap<>();
        for (Tile base : TileSetWire.decode(batch.getFootprint())) {
            for (Tile leaf : map.leaves(base)) {
                map.holders(leaf)
                        .forEach(node -> held.computeIfAbsent(node.name(), _ -> new ArrayList<>())
                                .add(leaf));
            }
        }
        Map<String, TileSetProto> kept = new HashMap<>(Maps.transformValues(held, TileSetWire::encode));
        batch.getHandoffNodesList().forEach(node -> kept.merge(node.getNode(), node.getTiles(), TileSetWire::union));
        return kept;
    }

    private void ask(String node, Map<Integer, TileSetProto> tiles, BiConsumer<Integer, Receipt> answers) {
        GiveReceiptsRequest.Builder request = GiveReceiptsRequest.newBuilder();
        tiles.forEach((place, its) -> request.addBatchesBuilder()
                .setId(pending.get(place).batch().getId())
                .setTiles(its));
        try {
            Member member = catalog.view().federation().member(node);
            List<Receipt> receipts = network.call(member, PeersGrpc.getGiveReceiptsMethod(), request.build())
                    .getReceiptsList();
            Streams.forEachPair(tiles.keySet().stream(), receipts.stream(), answers);
        } catch (TrixelException _) {
            TrixelException.throwIfInterrupted();
            living.remove(node);
        }
    }
}
