package org.trixel.node.ingest;

import static org.trixel.node.rpc.AccessRole.BULK_LOADER;
import static org.trixel.node.rpc.AccessRole.CLIENT;
import static org.trixel.node.rpc.AccessRole.PEER;

import java.time.Duration;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.trixel.catalog.Catalog;
import org.trixel.model.dataset.DatasetId;
import org.trixel.node.data.DataServices;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.memory.IngestMemory;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.protocol.security.SealKey;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.CommitRequest;
import org.trixel.protocol.v1.Committed;
import org.trixel.protocol.v1.DeleteRequest;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.LeaseRequest;
import org.trixel.protocol.v1.Parcel;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Receipt;

/**
 * Builds the node's part in ingests, and registers its RPCs. A node coordinates an ingest for a client that streams
 * cells ({@link StreamingIngestService}) or for a bulk loader that cuts its own pieces ({@link LoaderService}). It also
 * relays and stores the parcels that other coordinators send ({@link SiteRelay}).
 */
public final class IngestServices {
    private final Catalog catalog;
    private final SiteRelay relay;
    private final VerifierWarmUp warmUp;
    private final IngestCommitter committer;
    private final LoaderService loaders;
    private final StreamingIngestService streaming;

    public IngestServices(
            PeerNetwork network,
            Catalog catalog,
            CpuScheduler cpu,
            ParentBudget heap,
            DataServices data,
            SealKey sealKey,
            Duration leaseRenewalPeriod) {
        this.catalog = catalog;
        relay = new SiteRelay(
                network, catalog, data.pieces(), Runtime.getRuntime().maxMemory() / 8);
        ParcelReplicator replicator = new ParcelReplicator(network, catalog.view(), data.datasets(), data.pieceTasks());
        ParcelVerifier verifier = new ParcelVerifier(catalog.view().federation().tiling(), cpu, heap);
        warmUp = new VerifierWarmUp(
                sample -> catalog.view()
                        .datasetById(DatasetId.parse(sample.getVerifiedCut().getDataset()))
                        .ifPresent(dataset -> verifier.warmUp(sample, dataset)),
                Thread::startVirtualThread);
        loaders = new LoaderService(catalog, data.datasets(), verifier, replicator, cpu, heap, sealKey);
        committer = new IngestCommitter(network, catalog);
        IngestMemory memory = new IngestMemory(Runtime.getRuntime().maxMemory() / 8, heap);
        streaming = new StreamingIngestService(
                catalog, data.datasets(), replicator, committer, cpu, memory, network.health(), leaseRenewalPeriod);
    }

    public void route(RpcRoutes routes) {
        routes.duplex(ClientsGrpc.getIngestMethod(), CLIENT, (_, stream) -> streaming.serve(stream));
        routes.unary(ClientsGrpc.getDeleteMethod(), CLIENT, this::delete);

        routes.unary(ClientsGrpc.getReplicateMethod(), BULK_LOADER, loaders::replicate);
        routes.unary(ClientsGrpc.getMergeSealsMethod(), BULK_LOADER, loaders::mergeSeals);
        routes.unary(
                ClientsGrpc.getRenewMethod(), BULK_LOADER, request -> changeLease(request, catalog.ingests()::renew));
        routes.unary(
                ClientsGrpc.getAbandonMethod(), BULK_LOADER, request -> changeLease(request, catalog.ingests()::abort));
        routes.unary(ClientsGrpc.getCommitMethod(), BULK_LOADER, this::commit);

        routes.unary(PeersGrpc.getRelayMethod(), PEER, relay::relay);
        routes.unary(PeersGrpc.getStoreMethod(), PEER, this::store);
    }

    private Committed delete(DeleteRequest request) {
        long version = catalog.delete(request, Duration.ofMillis(request.getTimeoutMillis()));
        return Committed.newBuilder().setVersion(version).build();
    }

    private static Empty changeLease(LeaseRequest request, BiConsumer<UUID, Duration> change) {
        change.accept(UUID.fromString(request.getIngest()), Duration.ofMillis(request.getTimeoutMillis()));
        return Empty.getDefaultInstance();
    }

    private Committed commit(CommitRequest request) {
        loaders.withManifest(
                request, manifest -> committer.commit(manifest, Duration.ofMillis(request.getTimeoutMillis())));
        return catalog.ingests()
                .outcomeOf(UUID.fromString(request.getManifest().getIngest()))
                .orElseThrow();
    }

    private Receipt store(Parcel parcel) {
        Receipt receipt = relay.store(parcel);
        warmUp.offer(parcel);
        return receipt;
    }
}
