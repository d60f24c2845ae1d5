package org.trixel.node.ingest;

import static org.trixel.node.auth.AccessRole.PEER;
import static org.trixel.node.auth.AccessRole.WRITER;

import java.time.Duration;
import org.trixel.catalog.Catalog;
import org.trixel.model.cells.CellSource;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.node.auth.Permissions;
import org.trixel.node.data.DataServices;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.node.rpc.Witnesses;
import org.trixel.node.rpc.admission.RequestClass;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.memory.IngestMemory;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.piece.cut.ScratchSpace;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.Committed;
import org.trixel.protocol.v1.DeleteRequest;
import org.trixel.protocol.v1.PartsRequest;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.SaveProto;

/**
 * Builds the node's part in ingests, and registers its RPCs. A node coordinates an ingest for a client that streams
 * cells ({@link StreamingIngestService}). It also
 * relays and stores the parcels that other coordinators send ({@link SiteRelay}).
 */
public final class IngestServices {
    private final Catalog catalog;
    private final Witnesses witnesses;
    private final Acknowledgements acknowledgements;
    private final SiteRelay relay;
    private final StreamingIngestService streaming;
    private final BulkIngestService bulk;

    public IngestServices(
            PeerNetwork network,
            Catalog catalog,
            CpuScheduler cpu,
            ParentBudget heap,
            DataServices data,
            ScratchSpace scratch,
            Duration leaseRenewalPeriod) {
        this.catalog = catalog;
        witnesses = new Witnesses(network, catalog.view());
        acknowledgements = new Acknowledgements(network, catalog);
        relay = new SiteRelay(
                network, catalog, data.pieces(), Runtime.getRuntime().maxMemory() / 8);
        ParcelReplicator replicator = new ParcelReplicator(network, catalog.view(), data.datasets(), data.pieceTasks());
        BatchVerifier verifier = new BatchVerifier(catalog.view().federation().tilings(), cpu, heap);
        IngestCommitter committer = new IngestCommitter(network, catalog);
        IngestMemory memory = new IngestMemory(Runtime.getRuntime().maxMemory() / 8, heap);
        streaming = new StreamingIngestService(
                catalog,
                data.datasets(),
                verifier,
                replicator,
                committer,
                acknowledgements,
                cpu,
                memory,
                scratch,
                network.health(),
                leaseRenewalPeriod);
        int lanes = Math.clamp(IngestMemoryPlan.largeIngestsIn(memory.maxBytes()), 1, cpu.cores());
        bulk = new BulkIngestService(network, catalog, data.datasets(), lanes, leaseRenewalPeriod);
    }

    public void route(RpcRoutes routes) {
        routes.duplex(ClientsGrpc.getIngestMethod(), WRITER, streaming::serve)
                .limitedAs(RequestClass.CELLS)
                .checkedBy(IngestRequests::check);
        routes.unary(ClientsGrpc.getListLanesMethod(), WRITER, _ -> bulk.listLanes());
        routes.unary(ClientsGrpc.getCommitPartsMethod(), WRITER, bulk::commit)
                .permittedBy(bulk::checkWrite)
                .audited("ingest", PartsRequest::getDataset)
                .checkedBy(IngestRequests::check);
        routes.unary(ClientsGrpc.getAbortPartsMethod(), WRITER, bulk::abort)
                .permittedBy(bulk::checkWrite)
                .checkedBy(IngestRequests::check);
        routes.unary(ClientsGrpc.getDeleteMethod(), WRITER, this::delete)
                .permittedBy((caller, request) -> new Permissions(catalog).checkWrite(caller, request.getDataset()))
                .audited("delete", DeleteRequest::getDataset)
                .checkedBy(IngestRequests::check);

        routes.unary(PeersGrpc.getRelayMethod(), PEER, relay::relay).limitedAs(RequestClass.RELAYED_PARCEL);
        routes.unary(PeersGrpc.getStoreMethod(), PEER, relay::store).limitedAs(RequestClass.STORED_PARCEL);
    }

    /**
     * Ingests a job's result, and returns its version.
     *
     * @param seenVersion the commit may replace only what was written up to this one
     * @param onProgress runs whenever pieces are made, or get nearer to their holders
     */
    public long save(
            Dataset dataset,
            CellSource result,
            SaveProto save,
            long seenVersion,
            String user,
            Duration timeout,
            Runnable onProgress) {
        return streaming.save(dataset, result, save, seenVersion, user, timeout, onProgress);
    }

    /** Returns once a version of a dataset may be acknowledged. See {@link Acknowledgements}. */
    public void awaitSafe(DatasetId dataset, long version, Duration timeout) {
        acknowledgements.awaitVersion(dataset, version, timeout);
    }

    private Committed delete(DeleteRequest request) {
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        long version = witnesses.confirm(timeout, () -> catalog.delete(request, timeout));
        return Committed.newBuilder().setVersion(version).build();
    }
}
