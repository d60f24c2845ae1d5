package org.trixel.node.ingest;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.Catalog;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.BatchId;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.Witnesses;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.rpc.StageTimer;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.BatchManifest;
import org.trixel.protocol.v1.GiveReceiptsRequest;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Receipt;

/**
 * The last step of an ingest on its coordinator: proposes the manifest, with the holders' receipts, to the catalog.
 * That one log entry makes the ingest visible, and gives it its version.
 *
 * <p>The catalog honours no receipt from before its node's latest start, since the disk may have been restored from a
 * backup in between. So that a restart does not void a long ingest, this class first asks such nodes for new receipts.
 * A node that has died since it gave its receipt has had no further start, so this class leaves its receipts out. If too
 * few copies remain, the catalog refuses the commit, and the client ingests again. Thread-safe.
 */
final class IngestCommitter {
    private static final Logger LOG = LoggerFactory.getLogger(IngestCommitter.class);

    /** Nodes that come and go could give other receipts for ever. */
    private static final int MAX_TRIES = 4;

    private record ReceiptPosition(int batch, int receipt) {}

    private final PeerNetwork network;
    private final Catalog catalog;
    private final Witnesses witnesses;

    IngestCommitter(PeerNetwork network, Catalog catalog) {
        this.network = network;
        this.catalog = catalog;
        this.witnesses = new Witnesses(network, catalog.view());
    }

    /** Returns the ingest's version. It is safe to repeat. */
    long commit(IngestManifest manifest, Duration timeout, StageTimer stages) {
        return propose(() -> withoutDeadNodes(manifest), sent -> {
            stages.ended("witnesses");
            try {
                return catalog.commit(sent, timeout);
            } finally {
                stages.ended("catalog");
            }
        });
    }

    /** Likewise stages a page of a bulk ingest. Nodes that have died are left to the {@link CopyAudit} at its end. */
    void stage(UUID ingest, UUID part, IngestManifest page, int pagesOfPart, Duration timeout) {
        var _ = propose(() -> page, sent -> {
            catalog.bulkIngests().stage(ingest, part, sent, pagesOfPart, timeout);
            return 0;
        });
    }

    private long propose(Supplier<IngestManifest> manifest, ToLongFunction<IngestManifest> write) {
        IngestManifest sent = renewReceipts(manifest.get());
        for (int tries = 1; ; tries++) {
            try {
                return write.applyAsLong(sent);
            } catch (TrixelException e) {
                // The refusal has brought this node's view up to date, which may show further restarts.
                IngestManifest renewed =
                        e.code() == ErrorCode.STALE_INGEST && tries < MAX_TRIES ? renewReceipts(manifest.get()) : sent;
                if (renewed.equals(sent)) {
                    throw e;
                }
                sent = renewed;
            }
        }
    }

    private IngestManifest withoutDeadNodes(IngestManifest manifest) {
        IngestManifest.Builder pruned = manifest.toBuilder();
        witnesses
                .ofLivingNodes(Maps.toMap(pruned.getBatchesBuilderList(), BatchManifest.Builder::getReceiptsList))
                .forEach((batch, kept) -> batch.clearReceipts().addAllReceipts(kept));
        return pruned.build();
    }

    private IngestManifest renewReceipts(IngestManifest manifest) {
        Map<ReceiptPosition, Receipt> fresh = new ConcurrentHashMap<>();
        TaskGroup.forEach(outdated(manifest).entrySet(), node -> {
            List<Receipt> receipts = askForReceipts(node.getKey(), manifest, node.getValue());
            for (int index = 0; index < receipts.size(); index++) {
                fresh.put(node.getValue().get(index), receipts.get(index));
            }
        });
        IngestManifest.Builder renewed = manifest.toBuilder();
        fresh.forEach((position, receipt) ->
                renewed.getBatchesBuilder(position.batch()).setReceipts(position.receipt(), receipt));
        return renewed.build();
    }

    private Map<Member, List<ReceiptPosition>> outdated(IngestManifest manifest) {
        Map<String, Optional<Receipt>> current = new LinkedHashMap<>();
        Map<Member, List<ReceiptPosition>> positions = new LinkedHashMap<>();
        for (int batch = 0; batch < manifest.getBatchesCount(); batch++) {
            List<Receipt> receipts = manifest.getBatches(batch).getReceiptsList();
            for (int index = 0; index < receipts.size(); index++) {
                Receipt receipt = receipts.get(index);
                if (current.computeIfAbsent(receipt.getNode(), this::blankReceipt)
                        .filter(blank ->
                                !blank.equals(receipt.toBuilder().clearTiles().build()))
                        .isPresent()) {
                    positions
                            .computeIfAbsent(
                                    catalog.view().federation().member(receipt.getNode()), _ -> new ArrayList<>())
                            .add(new ReceiptPosition(batch, index));
                }
            }
        }
        return positions;
    }

    /** A receipt without tiles, as the node would issue it now. Empty for a name that the catalog does not know. */
    private Optional<Receipt> blankReceipt(String name) {
        return catalog.view().federation().members().stream()
                .filter(member -> member.name().equals(name))
                .findFirst()
                .flatMap(member -> catalog.view()
                        .diskOf(member)
                        .map(disk -> catalog.view().blankReceipt(member, disk).build()));
    }

    /** Returns no receipts if the node does not answer. The catalog judges whether the other copies are enough. */
    private List<Receipt> askForReceipts(Member node, IngestManifest manifest, List<ReceiptPosition> positions) {
        UUID ingest = UUID.fromString(manifest.getIngest());
        GiveReceiptsRequest.Builder request = GiveReceiptsRequest.newBuilder();
        for (ReceiptPosition position : positions) {
            request.addBatchesBuilder()
                    .setId(ModelWire.encode(new BatchId(ingest, position.batch())))
                    .setTiles(manifest.getBatches(position.batch())
                            .getReceipts(position.receipt())
                            .getTiles());
        }
        try {
            return network.call(node, PeersGrpc.getGiveReceiptsMethod(), request.build())
                    .getReceiptsList();
        } catch (TrixelException e) {
            LOG.info("Node {} did not renew its receipts: {}", node, e.getMessage());
            return List.of();
        }
    }
}
