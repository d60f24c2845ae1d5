package org.trixel.ingest;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.tile.BatchId;
import org.trixel.piece.cut.Batch;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.IngestManifest;

/**
 * The batches that an {@link IngestPipeline} sends under one ingest id, and the lease on that id. An ingest at one node
 * has a single page, its whole manifest. A part of a bulk ingest begins a new page whenever one {@link #isFull}, so that
 * neither a log entry nor the node's heap grows with the part.
 */
final class ManifestPage {
    private static final int MAX_BATCHES = 64;
    private static final int MAX_TILES = 1 << 14;
    private static final int MAX_PLACES = 4096;

    final UUID id = UUID.randomUUID();
    final IngestLease lease;

    /** The size of the manifests of those batches that have all their receipts. */
    final AtomicLong bytes = new AtomicLong();

    private final Dataset dataset;
    private final List<SentBatch> batches = new ArrayList<>();
    private final IntSummaryStatistics units = new IntSummaryStatistics();
    private long tiles;

    ManifestPage(IngestCalls calls, Dataset dataset, Duration renewalPeriod) {
        this.dataset = dataset;
        this.lease = new IngestLease(calls::renew, calls::abort, id, renewalPeriod);
    }

    /** Returns the id that the batch's pieces bear. */
    BatchId add(Batch batch, SentBatch sent) {
        lease.beforeSending();
        Arrays.stream(batch.units()).forEach(units);
        tiles += batch.planned().size();
        batches.add(sent);
        return new BatchId(id, batches.size() - 1);
    }

    boolean isFull(long maxBytes) {
        return batches.size() >= MAX_BATCHES
                || tiles >= MAX_TILES
                || units.getCount() >= MAX_PLACES
                || bytes.get() >= maxBytes;
    }

    /** The index just past the last unit of its batches. */
    int endOfUnits() {
        return Math.max(0, units.getMax() + 1);
    }

    /**
     * Lists the units from one index up to another, and any earlier ones of which its batches have cells.
     *
     * @param all the units of the ingest or the part
     */
    IngestManifest manifest(List<IngestUnit> all, UnitSources sources, int from, int to) {
        int first = Math.min(from, units.getMin());
        IngestManifest.Builder manifest = sources.list(all, first, to)
                .setIngest(id.toString())
                .setDataset(dataset.id().toString())
                .setHalo(ModelWire.encode(dataset.ingestHalo()));
        batches.forEach(batch -> manifest.addBatches(batch.manifest()));
        return manifest.build();
    }
}
