package org.trixel.ingest;

import java.time.Duration;
import java.util.UUID;
import org.trixel.protocol.v1.Committed;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.Receipts;
import org.trixel.protocol.v1.ReplicateRequest;

/**
 * What an {@link IngestPipeline} asks of the federation: over the network in a loader, and directly in a node. Each means what
 * the call of its name does in {@code client.proto}, and is safe to repeat. Thread-safe.
 */
public interface IngestCalls {
    Receipts replicate(ReplicateRequest request);

    void renew(UUID ingest, Duration timeout);

    void abort(UUID ingest, Duration timeout);

    /** The manifest lacks its {@code seen_version}, which only the client that waits for the ingest can give. */
    Committed commit(IngestManifest manifest);
}
