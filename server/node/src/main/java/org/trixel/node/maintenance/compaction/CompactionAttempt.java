package org.trixel.node.maintenance.compaction;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.Tile;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.Witnesses;
import org.trixel.node.scheduler.PeriodicTask;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.BuildCompactedRequest;
import org.trixel.protocol.v1.CompactionSource;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Receipt;

/**
 * One attempt by the {@link Compactor} to replace some batches by one. It asks every live holder to build the new
 * pieces ({@link CompactedPieceBuilder}), and commits their receipts in one catalog entry, which also removes the
 * sources.
 *
 * <p>It works like an ingest whose pieces the holders make themselves: it has a fresh ingest id and a lease, and
 * nothing is visible until it commits. If it dies at any step, the lease expires and its pieces are swept.
 */
final class CompactionAttempt {
    private static final Logger LOG = LoggerFactory.getLogger(CompactionAttempt.class);
    private static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(10);
    private static final int TRIALS = 4;

    private final PeerNetwork network;
    private final Catalog catalog;
    private final List<StoredBatch> batches;
    private final Optional<Halo> ingestHalo;
    private final UUID id = UUID.randomUUID();

    /**
     * Prepares an attempt.
     *
     * @param batches the sources, all of one dataset and halo
     * @param ingestHalo the dataset's ingest halo when they were chosen, if that bore on the choice
     */
    CompactionAttempt(PeerNetwork network, Catalog catalog, List<StoredBatch> batches, Optional<Halo> ingestHalo) {
        this.ingestHalo = ingestHalo;
        this.network = network;
        this.catalog = catalog;
        this.batches = batches;
    }

    void run(Duration renewalPeriod) {
        List<CompactionSource> sources = batches.stream().map(this::sourceOf).toList();
        Map<Member, List<Tile>> shares = shares();
        try (var _ = new PeriodicTask("compaction-lease", renewalPeriod, this::renew)) {
            catalog.compactions().commit(id, ingestHalo, sources, build(sources, shares), CATALOG_TIMEOUT);
        } catch (TrixelException e) {
            // Harmless if the commit went through after all. If this fails too, the lease runs out.
            catalog.ingests().abort(id, CATALOG_TIMEOUT);
            throw e;
        }
    }

    /** Has a few holders build a piece each, and store nothing. Returns whether half of those would be much shorter. */
    boolean wouldShrink() {
        BuildCompactedRequest.Builder trial = BuildCompactedRequest.newBuilder()
                .addAllSources(batches.stream().map(this::sourceOf).toList())
                .setIsTrial(true);
        List<Map.Entry<Member, List<Tile>>> shares = List.copyOf(shares().entrySet());
        int shrinking = 0;
        for (int number = 0; number < TRIALS && !shares.isEmpty(); number++) {
            Map.Entry<Member, List<Tile>> share = shares.get(number * shares.size() / TRIALS);
            Tile tile = share.getValue().get((2 * number + 1) * share.getValue().size() / (2 * TRIALS));
            trial.setTiles(TileSetWire.encode(List.of(tile)));
            Receipt receipt = network.call(share.getKey(), PeersGrpc.getBuildCompactedMethod(), trial.build());
            shrinking += TileSetWire.decode(receipt.getTiles()).size();
        }
        return 2 * shrinking >= TRIALS;
    }

    private void renew() {
        catalog.ingests().renew(id, CATALOG_TIMEOUT);
    }

    private CompactionSource sourceOf(StoredBatch batch) {
        return CompactionSource.newBuilder()
                .setSerial(batch.serial())
                .setId(ModelWire.encode(batch.id()))
                .addAllUnits(catalog.compactions().unitsNeeded(batch))
                .setFootprint(TileSetWire.encode(batch.footprint()))
                .build();
    }

    /**
     * Returns the tiles that each node is to build. Fails before anything is written if too few holders are up. Those
     * that are down copy the result later, by repair.
     */
    private Map<Member, List<Tile>> shares() {
        TileMap map = catalog.view().tileMap();
        Map<Member, List<Tile>> shares = new LinkedHashMap<>();
        boolean arePlaced = batches.stream().anyMatch(StoredBatch::isPlaced);
        for (Tile leaf : tiles(map, arePlaced)) {
            List<Member> builders = (leaf.isTimeless() && !arePlaced
                            ? map.federation().members()
                            : map.holders(leaf))
                    .stream().filter(node -> !network.isSuspect(node)).toList();
            if (!catalog.view().copyRule().isMet(builders)) {
                throw new TrixelException(ErrorCode.DATA_UNAVAILABLE, "Too few holders of %s are up.", leaf);
            }
            builders.forEach(
                    node -> shares.computeIfAbsent(node, _ -> new ArrayList<>()).add(leaf));
        }
        return shares;
    }

    /** What lies on every node stays whole. The holders of its leaves cut theirs later, as a repair. */
    private List<Tile> tiles(TileMap map, boolean arePlaced) {
        List<Tile> leaves = batches.stream()
                .flatMap(batch -> batch.footprint().stream())
                .distinct()
                .flatMap(base -> base.isTimeless() && !arePlaced ? Stream.of(base) : map.leaves(base).stream())
                .limit(StoredBatch.MAX_TILES + 1)
                .toList();
        if (leaves.size() > StoredBatch.MAX_TILES) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED, "The compacted batch would have over %d tiles.", StoredBatch.MAX_TILES);
        }
        return leaves;
    }

    private List<Receipt> build(List<CompactionSource> sources, Map<Member, List<Tile>> shares) {
        BuildCompactedRequest common = BuildCompactedRequest.newBuilder()
                .setCompacted(ModelWire.encode(new BatchId(id, 0)))
                .addAllSources(sources)
                .build();
        List<Receipt> receipts = new CopyOnWriteArrayList<>();
        TaskGroup.forEach(shares.entrySet(), share -> {
            BuildCompactedRequest request = common.toBuilder()
                    .setTiles(TileSetWire.encode(share.getValue()))
                    .build();
            try {
                receipts.add(network.call(share.getKey(), PeersGrpc.getBuildCompactedMethod(), request));
            } catch (TrixelException e) {
                LOG.info("Node {} did not build its compacted pieces: {}", share.getKey(), e.getMessage());
            }
        });
        // The slowest builder may have taken minutes, in which others have died.
        return new Witnesses(network, catalog.view()).ofLivingNodes(receipts, receipt -> receipt);
    }
}
