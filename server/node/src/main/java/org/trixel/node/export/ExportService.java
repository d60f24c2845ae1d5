package org.trixel.node.export;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.Set;
import java.util.function.Consumer;
import org.trixel.catalog.Catalog;
import org.trixel.model.result.JobId;
import org.trixel.node.auth.AccessRole;
import org.trixel.node.auth.Principal;
import org.trixel.node.data.DataServices;
import org.trixel.node.export.ExportAdmission.Export;
import org.trixel.node.export.ExportPlan.Source;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.RequestChecks;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.node.rpc.admission.RequestClass;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.piece.DerivedPiece;
import org.trixel.protocol.DatasetWire;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.Excerpt;
import org.trixel.protocol.v1.ExportList;
import org.trixel.protocol.v1.ExportListRequest;
import org.trixel.protocol.v1.ExportRequest;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.PieceKeyProto;

/**
 * The coordinator of an export. A client first lists the units in its window, which fixes the snapshot, and then asks for
 * the cells of a few units at a time. Any node answers either call from the export's record in the catalog, so the
 * client can go on at another. Thread-safe.
 */
public final class ExportService {
    private static final int PAGE_UNITS = 20_000;

    private final Catalog catalog;
    private final ExportAdmission admission;
    private final ExcerptExchange exchange;
    private final ExcerptRounds rounds;
    private final CellReadService cellReads;

    /** @param maxBytesOfReader the limit for a user who may not write the dataset */
    public ExportService(
            PeerNetwork network, Catalog catalog, DataServices data, ParentBudget heap, long maxBytesOfReader) {
        this.catalog = catalog;
        admission = new ExportAdmission(network, catalog, data.datasets(), maxBytesOfReader);
        exchange = new ExcerptExchange(network, catalog.view(), data);
        ExportMemory memory = new ExportMemory(
                Math.max(ExcerptRounds.ROUND_BYTES + DerivedPiece.MAX_BYTES, heap.heapBytes() / 16),
                heap,
                ExcerptRounds.ROUND_TIME.multipliedBy(3));
        rounds = new ExcerptRounds(exchange, memory);
        cellReads = new CellReadService(catalog, admission, exchange, rounds, memory);
    }

    public void route(RpcRoutes routes) {
        cellReads.route(routes);
        routes.stream(
                        ClientsGrpc.getListExportMethod(),
                        AccessRole.CLIENT,
                        (caller, request, replies) -> replies.accept(list(caller, request)))
                .limitedAs(RequestClass.LARGE_SURVEY)
                .checkedBy(ExportAdmission::check);
        routes.stream(ClientsGrpc.getExportMethod(), AccessRole.CLIENT, this::send)
                .checkedBy(request -> {
                    ExportAdmission.check(request.getId(), request.getWindow(), request.getTimeoutMillis());
                    RequestChecks.checkCount("granules", request.getGranulesCount(), ExportPlan.MAX_GRANULES);
                });
        routes.stream(PeersGrpc.getReadExcerptsMethod(), AccessRole.PEER, RpcRoutes.forPeers(exchange::serve))
                .limitedAs(RequestClass.MAINTENANCE);
    }

    private ExportList list(Principal caller, ExportListRequest request) {
        ExportPlan plan = admission.begin(caller, request).plan();
        admission.checkSize(caller, plan);
        ExportList.Builder list = ExportList.newBuilder()
                .setDataset(DatasetWire.encode(plan.dataset()))
                .setSnapshotId(catalog.view().snapshotId(plan.snapshot()));
        for (ExportPlan page : plan.pages()) {
            if (list.getUnitsCount() >= PAGE_UNITS) {
                return list.setNext(page.window().times().start()).build();
            }
            list.addAllUnits(page.units(request.getCountsOnce()));
        }
        return list.build();
    }

    private void send(Principal caller, ExportRequest request, Consumer<Excerpt> client) {
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        Export export = admission.resume(caller, new JobId(request.getId()), request.getWindow(), timeout);
        admission.checkSize(caller, export.plan());
        Set<PieceKeyProto> done = Set.copyOf(request.getDoneList());
        Iterable<Source> sources = Iterables.filter(
                export.plan().allSources(Set.copyOf(request.getGranulesList())),
                source -> !done.contains(ModelWire.encode(source.key())));
        rounds.send(export, sources.iterator(), client);
    }
}
