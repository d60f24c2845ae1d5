package org.trixel.client;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.Unit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.rpc.Crew;
import org.trixel.protocol.v1.BatchManifest;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.CommitRequest;
import org.trixel.protocol.v1.CutProto;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.Parcel;
import org.trixel.protocol.v1.Receipt;
import org.trixel.protocol.v1.Receipts;
import org.trixel.protocol.v1.ReplicateRequest;
import org.trixel.protocol.v1.TileSetProto;
import org.trixel.storage.cut.Batch;
import org.trixel.storage.cut.Cutter;

/** One attempt at an ingest: cuts files into batches, has their pieces replicated meanwhile, and commits. */
final class Upload implements AutoCloseable {
    private static final long BATCH_BYTES =
            Math.min(160L << 20, Runtime.getRuntime().maxMemory() / 6);
    private static final int PARCEL_BYTES = 4 << 20;
    private static final int PARCELS_IN_FLIGHT = 8;

    private final Nodes nodes;
    private final Dataset dataset;
    private final Tiling tiling;
    private final Duration timeout;
    private final UUID id = UUID.randomUUID();
    private final Crew senders = new Crew(PARCELS_IN_FLIGHT);

    /** Hands one batch's parcels to the senders while the next is cut. The senders are its own until it has ended. */
    private final Crew dispatcher = new Crew(1);

    private final List<SentBatch> batches = new ArrayList<>();
    private final Lease lease;

    Upload(Nodes nodes, Dataset dataset, Tiling tiling, Duration renewalPeriod, Duration timeout) {
        this.nodes = nodes;
        this.dataset = dataset;
        this.tiling = tiling;
        this.timeout = timeout;
        this.lease = new Lease(nodes, id, renewalPeriod);
    }

    IngestReport run(List<Function<Dataset, CellSource>> files, ProgressListener listener, Runnable beforeEachBatch) {
        IngestProgress progress = new IngestProgress(listener, files.size());
        Cutter cutter = new Cutter(dataset, tiling, BATCH_BYTES, batch -> {
            beforeEachBatch.run();
            send(batch, progress);
        });
        for (int file = 0; file < files.size(); file++) {
            try (CellSource source = files.get(file).apply(dataset)) {
                cutter.add(progress.watch(source, file));
            }
        }
        cutter.finish();
        dispatcher.awaitAll();
        senders.awaitAll();
        long version = commitOrBar(manifest(cutter.units()));
        lease.committed();
        return new IngestReport(version, cutter.cells(), cutter.dropped());
    }

    /**
     * A refusal is not final: an earlier try, held up at another node, may yet commit with renewed receipts. Were the
     * ingest started again before this attempt is barred, it could take effect twice, and undo a later one.
     */
    private long commitOrBar(IngestManifest manifest) {
        try {
            return commit(manifest);
        } catch (TrixelException refusal) {
            if (refusal.code() != ErrorCode.STALE_INGEST) {
                throw refusal;
            }
            lease.abandon(timeout);
            try {
                return commit(manifest);
            } catch (TrixelException e) {
                throw e.code() == ErrorCode.STALE_INGEST ? refusal : e;
            }
        }
    }

    private long commit(IngestManifest manifest) {
        CommitRequest.Builder request = CommitRequest.newBuilder().setManifest(manifest);
        return nodes.call(
                        ClientsGrpc.getCommitMethod(),
                        millis -> request.setTimeoutMillis(millis).build(),
                        timeout)
                .getVersion();
    }

    private void send(Batch batch, IngestProgress progress) {
        checkState(batch.number() == batches.size(), "Batches must come in order");
        lease.beforeSending();
        SentBatch sent = new SentBatch(batch);
        batches.add(sent);
        Queue<Parcel> parcels = parcelsOf(batch);
        double cellsPerByte = (double) batch.cells() / sent.description.getBytes();
        dispatcher.start(() -> {
            while (!parcels.isEmpty()) {
                Parcel parcel = parcels.remove();
                senders.start(() -> {
                    sent.add(replicate(parcel));
                    progress.stored(cellsPerByte * bytesOf(parcel));
                });
            }
        });
    }

    private Queue<Parcel> parcelsOf(Batch batch) {
        Queue<Parcel> parcels = new ArrayDeque<>();
        Parcel.Builder parcel = Parcel.newBuilder().setBatch(ModelWire.encode(new BatchId(id, batch.number())));
        long bytes = 0;
        for (Map.Entry<Tile, List<byte[]>> piece : batch.parts().entrySet()) {
            ByteString joined =
                    ByteString.copyFrom(Lists.transform(piece.getValue(), UnsafeByteOperations::unsafeWrap));
            parcel.addPiecesBuilder().setTile(ModelWire.encode(piece.getKey())).setPiece(joined);
            bytes += joined.size();
            if (bytes >= PARCEL_BYTES || piece.getKey().equals(batch.parts().lastKey())) {
                parcels.add(parcel.build());
                parcel.clearPieces();
                bytes = 0;
            }
        }
        return parcels;
    }

    private Receipts replicate(Parcel parcel) {
        ReplicateRequest.Builder builder = ReplicateRequest.newBuilder()
                .setParcel(parcel)
                .setCut(CutProto.newBuilder().setDataset(dataset.id()).setHalo(ModelWire.encode(dataset.ingestHalo())));
        LongFunction<ReplicateRequest> request =
                millis -> builder.setTimeoutMillis(millis).build();
        return bytesOf(parcel) >= PARCEL_BYTES
                ? nodes.callInTurn(ClientsGrpc.getReplicateMethod(), request, timeout)
                : nodes.call(ClientsGrpc.getReplicateMethod(), request, timeout);
    }

    private static long bytesOf(Parcel parcel) {
        return parcel.getPiecesList().stream()
                .mapToLong(piece -> piece.getPiece().size())
                .sum();
    }

    private IngestManifest manifest(List<Unit> units) {
        IngestManifest.Builder manifest = IngestManifest.newBuilder()
                .setIngest(id.toString())
                .setDataset(dataset.id())
                .setHalo(ModelWire.encode(dataset.ingestHalo()));
        for (Unit unit : units) {
            switch (unit) {
                case Unit.Step step -> manifest.addSteps(step.time());
                case Unit.Granule granule -> manifest.addGranules(granule.name());
            }
        }
        batches.forEach(batch -> manifest.addBatches(batch.manifest()));
        return manifest.build();
    }

    @Override
    public void close() {
        dispatcher.close();
        senders.close();
        lease.close();
    }

    /** What the commit needs to know of a batch, without its bytes. */
    private static final class SentBatch {
        private final BatchManifest description;
        /** One receipt for each node and disk, keyed by itself without tiles. */
        private final Map<Receipt, TileSetProto> receipts = new LinkedHashMap<>();

        SentBatch(Batch batch) {
            LongSummaryStatistics sizes = batch.parts().values().stream()
                    .mapToLong(parts ->
                            parts.stream().mapToLong(part -> part.length).sum())
                    .summaryStatistics();
            description = BatchManifest.newBuilder()
                    .setFootprint(TileSetWire.encode(batch.parts().keySet()))
                    .addAllUnits(Ints.asList(batch.units()))
                    .setTimes(ModelWire.encode(batch.times()))
                    .addAllOwnedTimes(
                            batch.ownedTimes().stream().map(ModelWire::encode).toList())
                    .setCells(batch.cells())
                    .setLargestPiece(sizes.getMax())
                    .setBytes(sizes.getSum())
                    .build();
        }

        synchronized void add(Receipts more) {
            for (Receipt receipt : more.getReceiptsList()) {
                receipts.merge(receipt.toBuilder().clearTiles().build(), receipt.getTiles(), TileSetWire::union);
            }
        }

        synchronized BatchManifest manifest() {
            BatchManifest.Builder manifest = description.toBuilder();
            receipts.forEach(
                    (receipt, tiles) -> manifest.addReceipts(receipt.toBuilder().setTiles(tiles)));
            return manifest.build();
        }
    }
}
