package org.trixel.ingest;

import java.time.Duration;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.tile.Tile;
import org.trixel.piece.cut.Batch;
import org.trixel.protocol.v1.Committed;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.Receipts;
import org.trixel.protocol.v1.ReplicateRequest;

/**
 * The calls that an {@link IngestPipeline} makes to the rest of its node. Each is safe to repeat.
 * Implementations are thread-safe.
 */
public interface IngestCalls {
    /**
     * Encodes the batch's pieces in turn, and passes on each once it is found valid. Returns only if together they are
     * what the batch says of them.
     */
    void verify(Dataset dataset, Batch batch, BiConsumer<Tile, byte[]> valid);

    /** Stores a parcel of pieces, and returns once the copy rule is met for each. */
    Receipts replicate(ReplicateRequest request);

    /** Renews the ingest's lease, so that its uncommitted pieces are not swept. */
    void renew(UUID ingest, Duration timeout);

    /** Aborts the ingest, unless it has committed. */
    void abort(UUID ingest, Duration timeout);

    /**
     * Makes the ingest visible. The implementation fills in the manifest's {@code seen_version}, which only the client
     * that waits for the ingest can give.
     */
    Committed commit(IngestManifest manifest);
}
