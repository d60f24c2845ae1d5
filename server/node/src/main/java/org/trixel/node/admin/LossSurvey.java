package org.trixel.node.admin;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.IngestState;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.Calendar;
import org.trixel.node.data.LostBatches;
import org.trixel.node.maintenance.rebalance.CompletenessCollector;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.GiveReceiptsRequest;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.RecoverFromReply;
import org.trixel.protocol.v1.RecoverReply;

/**
 * Finds the pieces that a recovered catalog names, and that no node has. Completeness proofs clear most slots at once.
 * Only for the others does it walk the batches, and ask every node for their pieces, which may have moved since the backup.
 */
record LossSurvey(PeerNetwork network, Catalog catalog) {
    private static final int MAX_NAMED = 1000;
    private static final int BATCHES_AT_ONCE = 256;

    RecoverFromReply addTo(RecoverFromReply reply, Duration timeout) {
        RecoverReply found = addTo(RecoverReply.getDefaultInstance(), timeout);
        return reply.toBuilder()
                .addAllLosses(found.getLossesList())
                .setHasMoreLosses(found.getHasMoreLosses())
                .build();
    }

    RecoverReply addTo(RecoverReply reply, Duration timeout) {
        BitSet doubtful = slotsInDoubt(timeout);
        List<RecoverReply.Loss> losses = new ArrayList<>();
        CatalogView view = catalog.view();
        for (var page = view.ingestsAfter(0, BATCHES_AT_ONCE);
                !doubtful.isEmpty() && !page.isEmpty() && losses.size() <= MAX_NAMED;
                page = view.ingestsAfter(page.getLast().serial(), BATCHES_AT_ONCE)) {
            Map<Long, DatasetId> datasets =
                    page.stream().collect(Collectors.toMap(CatalogView.Ingest::serial, CatalogView.Ingest::dataset));
            for (List<StoredBatch> batches : Iterables.partition(
                    Iterables.concat(Lists.transform(page, CatalogView.Ingest::batches)), BATCHES_AT_ONCE)) {
                Multiset<BatchId> gone = gone(batches, doubtful);
                batches.stream()
                        .filter(batch -> gone.contains(batch.id()))
                        .forEach(batch -> view.datasetById(requireNonNull(datasets.get(batch.serial())))
                                .ifPresent(dataset -> losses.add(lossOf(dataset, batch, gone.count(batch.id())))));
            }
        }
        return reply.toBuilder()
                .addAllLosses(Iterables.limit(losses, MAX_NAMED))
                .setHasMoreLosses(losses.size() > MAX_NAMED)
                .build();
    }

    /** Waits for the nodes that answer to compare their disks with the catalog. */
    private BitSet slotsInDoubt(Duration timeout) {
        for (IdleTimeout wait = new IdleTimeout(timeout); ; InterruptibleWaits.sleep(Duration.ofSeconds(1))) {
            TileMap map = catalog.view().tileMap();
            CompletenessCollector.Findings findings = new CompletenessCollector(network, catalog)
                    .collect(map.federation().members());
            BitSet doubtful = new BitSet();
            IntStream.range(0, TileMap.SLOTS)
                    .filter(slot -> map.holdersOfSlot(slot).stream()
                            .noneMatch(node -> findings.proofs().isComplete(node, slot)))
                    .forEach(doubtful::set);
            if (doubtful.isEmpty()
                    || wait.isOver()
                    || findings.set().getProofsCount()
                            == findings.available().size() + findings.full().size()) {
                return doubtful;
            }
        }
    }

    /** Has each batch once for each of its leaves that nobody has. */
    private Multiset<BatchId> gone(List<StoredBatch> batches, BitSet doubtful) {
        TileMap map = catalog.view().tileMap();
        Set<PieceKey> open = new HashSet<>();
        GiveReceiptsRequest.Builder request = GiveReceiptsRequest.newBuilder();
        for (StoredBatch batch : batches) {
            Set<Tile> tiles = new HashSet<>();
            batch.footprint().stream()
                    .flatMap(base -> map.leaves(base).stream())
                    .filter(leaf -> doubtful.get(map.slotOf(leaf)))
                    .forEach(leaf -> {
                        open.add(new PieceKey(batch.id(), leaf));
                        tiles.add(leaf);
                        tiles.addAll(map.lineage(leaf));
                    });
            request.addBatchesBuilder().setId(ModelWire.encode(batch.id())).setTiles(TileSetWire.encode(tiles));
        }
        network.askAll(map.federation().members(), PeersGrpc.getGiveReceiptsMethod(), request.build())
                .values()
                .forEach(reply -> Streams.forEachPair(
                        batches.stream(),
                        reply.getReceiptsList().stream(),
                        (batch, receipt) -> TileSetWire.decode(receipt.getTiles()).stream()
                                .flatMap(tile -> map.leaves(tile).stream())
                                .forEach(leaf -> open.remove(new PieceKey(batch.id(), leaf)))));
        // A batch may have been compacted or collected meanwhile.
        Set<BatchId> named = batches.stream()
                .filter(batch -> catalog.ingests()
                        .datasetOf(
                                new IngestState.Committed(batch.serial()),
                                batch.id().number())
                        .isPresent())
                .map(StoredBatch::id)
                .collect(Collectors.toSet());
        return open.stream()
                .map(PieceKey::batch)
                .filter(named::contains)
                .collect(Collectors.toCollection(HashMultiset::create));
    }

    /** For one request, since it rests on the proofs of this moment. */
    LostBatches lostBatches() {
        BitSet doubtful = slotsInDoubt(Duration.ZERO);
        return batches -> doubtful.isEmpty()
                ? Set.of()
                : Lists.partition(batches, BATCHES_AT_ONCE).stream()
                        .flatMap(some -> gone(some, doubtful).stream())
                        .collect(Collectors.toSet());
    }

    private static RecoverReply.Loss lossOf(Dataset dataset, StoredBatch batch, int pieces) {
        RecoverReply.Loss.Builder loss =
                RecoverReply.Loss.newBuilder().setDataset(dataset.name()).setPieces(pieces);
        if (!dataset.schema().isTimeless()) {
            Calendar calendar = dataset.schema().calendar();
            loss.setStart(calendar.format(batch.times().start()))
                    .setEnd(calendar.format(batch.times().end() - 1));
        }
        return loss.build();
    }
}
