package org.trixel.client;

import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.UUID;
import java.util.function.LongFunction;
import org.trixel.ingest.IngestCalls;
import org.trixel.ingest.IngestPipeline;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.CommitRequest;
import org.trixel.protocol.v1.Committed;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.LeaseRequest;
import org.trixel.protocol.v1.Receipts;
import org.trixel.protocol.v1.ReplicateRequest;

/**
 * The RPCs through which a bulk loader's {@link IngestPipeline} replicates parcels, renews its lease and commits, for
 * one attempt at an ingest. Each call fails over between nodes. The seal that a node returns for each parcel is kept,
 * and sent with the commit.
 */
final class LoaderCalls implements IngestCalls {
    /** The seals of some thousand parcels. */
    private static final int MAX_UNMERGED_SEAL_BYTES = 1 << 20;

    private final FailoverNodes nodes;
    private final Duration timeout;
    private final SealCollector seals;

    LoaderCalls(FailoverNodes nodes, Duration timeout) {
        this.nodes = nodes;
        this.timeout = timeout;
        this.seals = new SealCollector(
                MAX_UNMERGED_SEAL_BYTES, some -> nodes.call(ClientsGrpc.getMergeSealsMethod(), _ -> some, timeout));
    }

    /** Full parcels come from a long ingest, for which it pays to connect to more nodes and spread the load. */
    @Override
    public Receipts replicate(ReplicateRequest parcel) {
        LongFunction<ReplicateRequest> request =
                millis -> parcel.toBuilder().setTimeoutMillis(millis).build();
        Receipts receipts = parcel.getSerializedSize() >= IngestPipeline.PARCEL_BYTES
                ? nodes.callRoundRobin(ClientsGrpc.getReplicateMethod(), request, timeout)
                : nodes.call(ClientsGrpc.getReplicateMethod(), request, timeout);
        seals.add(receipts.getSeal());
        return receipts;
    }

    @Override
    public void renew(UUID ingest, Duration wait) {
        call(ClientsGrpc.getRenewMethod(), ingest, wait);
    }

    @Override
    public void abort(UUID ingest, Duration wait) {
        call(ClientsGrpc.getAbandonMethod(), ingest, wait);
    }

    /** The node does not trust a loader's description of its batches, and builds them from the seals instead. */
    @Override
    public Committed commit(IngestManifest manifest) {
        return nodes.write(
                ClientsGrpc.getCommitMethod(),
                (millis, seen) -> CommitRequest.newBuilder()
                        .setManifest(manifest.toBuilder().clearBatches().setSeenVersion(seen))
                        .addAllSeals(seals.all())
                        .setTimeoutMillis(millis)
                        .build(),
                timeout);
    }

    private void call(MethodDescriptor<LeaseRequest, Empty> method, UUID ingest, Duration wait) {
        LeaseRequest.Builder request = LeaseRequest.newBuilder().setIngest(ingest.toString());
        nodes.call(method, millis -> request.setTimeoutMillis(millis).build(), wait);
    }
}
