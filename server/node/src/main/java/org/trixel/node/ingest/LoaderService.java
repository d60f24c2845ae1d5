package org.trixel.node.ingest;

import java.time.Duration;
import java.util.function.Consumer;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.view.IngestState;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.BatchId;
import org.trixel.node.data.DatasetLookup;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.piece.verify.BatchContents;
import org.trixel.piece.verify.PieceVerifier;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.security.SealKey;
import org.trixel.protocol.v1.CommitRequest;
import org.trixel.protocol.v1.CutProto;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.Parcel;
import org.trixel.protocol.v1.Receipts;
import org.trixel.protocol.v1.ReplicateRequest;
import org.trixel.protocol.v1.SealList;

/**
 * The coordinator's side of a bulk loader's ingest. A loader cuts its own pieces, but {@link ParcelReplicator} and
 * {@link IngestCommitter} trust their callers, so this class is the trust boundary between them. It verifies each
 * parcel ({@link ParcelVerifier}), replicates it, and returns a <em>seal</em>: a signed statement of the parcel's
 * contents and receipts ({@link SealSigner}). At the commit, which may go to another node, it builds the manifest from
 * the seals ({@link SealedManifest}). Thread-safe.
 */
final class LoaderService {
    private final Catalog catalog;
    private final DatasetLookup datasets;
    private final ParcelReplicator replicator;
    private final CpuScheduler cpu;
    private final SealSigner seals;
    private final ParcelVerifier verifier;
    private final ParentBudget.Child memory;

    LoaderService(
            Catalog catalog,
            DatasetLookup datasets,
            ParcelVerifier verifier,
            ParcelReplicator replicator,
            CpuScheduler cpu,
            ParentBudget parent,
            SealKey key) {
        this.catalog = catalog;
        this.datasets = datasets;
        this.replicator = replicator;
        this.cpu = cpu;
        this.memory = parent.newChild(ParentBudget.Role.WORKER, 0);
        this.seals = new SealSigner(key);
        this.verifier = verifier;
    }

    /** Serves {@code Replicate}: verifies and replicates a parcel, and returns its receipts with their seal. */
    Receipts replicate(ReplicateRequest request) {
        Parcel parcel = request.getParcel();
        BatchId batch = ModelWire.decode(parcel.getBatch());
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        if (parcel.getPiecesCount() == 0) {
            throw new TrixelException(ErrorCode.BAD_PIECE, "A parcel has no piece. %s", PieceVerifier.REMEDY);
        }
        // Holders refuse this too, but one that lacks the piece may not have heard of the commit yet.
        if (catalog.ingests().stateOf(batch.ingest()) instanceof IngestState.Committed) {
            throw WriteOnceStore.committedAlready(batch);
        }
        BatchContents contents = verifier.verify(parcel, datasetOf(request.getCut(), timeout), request.getCut());
        Receipts receipts = replicateOrAbort(request, batch, timeout);
        SealStatementBuilder statement =
                new SealStatementBuilder(request.getCut(), contents).addReceipts(receipts.getReceiptsList());
        return receipts.toBuilder()
                .setSeal(seals.seal(batch, statement.build()))
                .build();
    }

    /** Serves {@code MergeSeals}: combines the seals of many parcels into one for each batch. */
    SealList mergeSeals(SealList unmerged) {
        SealList.Builder merged = SealList.newBuilder();
        cpu.run(
                cpu.maintenance(),
                () -> seals.open(
                        unmerged.getSealsList(), (batch, statement) -> merged.addSeals(seals.seal(batch, statement))));
        return merged.build();
    }

    /**
     * Completes a loader's manifest from its seals, and passes it to {@code commit}. Seals swell tenfold when parsed,
     * so memory is reserved for them meanwhile.
     */
    void withManifest(CommitRequest request, Consumer<IngestManifest> commit) {
        IngestManifest given = request.getManifest();
        Dataset dataset = datasets.requireById(
                DatasetId.parse(given.getDataset()), Duration.ofMillis(request.getTimeoutMillis()));
        try (ParentBudget.Lease lease = memory.newLease()) {
            lease.grow(request.getSealsList().stream()
                    .mapToLong(seals::heapBytesOf)
                    .sum());
            commit.accept(SealedManifest.complete(given, request.getSealsList(), seals, dataset));
        }
    }

    /**
     * A batch that claimed a wider halo than it has would be given no halo supplements when the dataset's is widened.
     */
    private Dataset datasetOf(CutProto cut, Duration timeout) {
        Halo halo = ModelWire.decode(cut.getHalo());
        Dataset dataset = datasets.requireById(DatasetId.parse(cut.getDataset()), timeout);
        if (!dataset.ingestHalo().covers(halo)) {
            catalog.sync(timeout);
            dataset = datasets.requireById(DatasetId.parse(cut.getDataset()), timeout);
        }
        if (!dataset.ingestHalo().covers(halo)) {
            throw new TrixelException(
                    ErrorCode.STALE_INGEST,
                    "The pieces were cut with a halo of %s, but dataset '%s' now has %s. Ingest again.",
                    halo,
                    dataset.name(),
                    dataset.ingestHalo());
        }
        return dataset;
    }

    /** Once two different pieces have been sent under one key, holders may differ. So neither may ever commit. */
    private Receipts replicateOrAbort(ReplicateRequest request, BatchId batch, Duration timeout) {
        ReplicateRequest.Builder verified = request.toBuilder();
        verified.getParcelBuilder().setVerifiedCut(request.getCut());
        try {
            return replicator.replicate(verified.build());
        } catch (TrixelException e) {
            if (e.code() == ErrorCode.BAD_PIECE) {
                catalog.ingests().abort(batch.ingest(), timeout);
            }
            throw e;
        }
    }
}
