package org.trixel.node.export;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.trixel.catalog.Catalog;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.tile.Tile;
import org.trixel.node.auth.AccessRole;
import org.trixel.node.auth.Principal;
import org.trixel.node.export.ExportAdmission.Export;
import org.trixel.node.export.ExportPlan.Source;
import org.trixel.node.rpc.RequestChecks;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.node.rpc.admission.RequestClass;
import org.trixel.protocol.v1.CellRows;
import org.trixel.protocol.v1.CellSelectionProto;
import org.trixel.protocol.v1.CellValues;
import org.trixel.protocol.v1.CellsRequest;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.ExportListRequest;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.RowsRequest;

/**
 * The coordinator of reads of decoded cells. Each is a part of an export, whose snapshot, rights, site and memory it
 * has. A grid's values come as a dense slab, and cells with positions of their own as rows. Thread-safe.
 */
record CellReadService(
        Catalog catalog,
        ExportAdmission admission,
        ExcerptExchange exchange,
        ExcerptRounds rounds,
        ExportMemory memory) {

    void route(RpcRoutes routes) {
        routes.stream(ClientsGrpc.getReadCellsMethod(), AccessRole.CLIENT, this::readCells)
                .limitedAs(RequestClass.LARGE_COMMAND)
                .checkedBy(request -> ExportAdmission.check(request.getExport()));
        routes.stream(ClientsGrpc.getReadRowsMethod(), AccessRole.CLIENT, this::readRows)
                .checkedBy(request -> {
                    ExportAdmission.check(request.getExport());
                    RequestChecks.checkCount("granules", request.getGranulesCount(), ExportPlan.MAX_GRANULES);
                    RequestChecks.checkCount("layers", request.getLayersCount(), RowDecoder.MAX_LAYERS);
                });
        routes.stream(PeersGrpc.getPickCellsMethod(), AccessRole.PEER, RpcRoutes.forPeers(exchange::servePicks))
                .limitedAs(RequestClass.MAINTENANCE);
    }

    private Export begin(Principal caller, ExportListRequest request, int generation) {
        catalog.requireFormat(Feature.CELL_READS, "Reading cells", Duration.ofMillis(request.getTimeoutMillis()));
        Export export = admission.begin(caller, request);
        if (export.plan().dataset().generation() != generation) {
            throw new TrixelException(
                    ErrorCode.UNKNOWN_DATASET,
                    "Dataset '%s' has been dropped and created again since it was opened. Open it again.",
                    request.getDataset());
        }
        return export;
    }

    private void readCells(Principal caller, CellsRequest request, Consumer<CellValues> client) {
        Export export = begin(caller, request.getExport(), request.getGeneration());
        admission.checkSize(caller, export.plan().dataset(), request.getPlannedValues());
        if (request.hasSelection()) {
            CellSelection selection = CellSelection.of(
                    request.getSelection(), export.plan().dataset().schema());
            admission.checkSize(caller, export.plan().dataset(), selection.size());
            var _ = memory.run(
                    export.user(),
                    CellSlab.bytesFor(selection),
                    export.timeout(),
                    () -> gather(export, selection, request.getSelection()),
                    slab -> slab.send(values -> {
                        export.checkRights().run();
                        client.accept(values);
                    }));
        }
    }

    private CellSlab gather(Export export, CellSelection selection, CellSelectionProto message) {
        ExportPlan plan = export.plan();
        // A curvilinear grid stores no cell where its file has no position.
        boolean mayLackSome = !(plan.dataset().schema().geometry() instanceof RectilinearGrid);
        CellSlab slab = new CellSlab(selection, mayLackSome);
        Predicate<Tile> isWanted = selection.tileFilter();
        Iterable<Source> sources = Iterables.filter(plan.allSources(Set.of()), source -> isWanted.test(source.tile()));
        for (List<Source> round : Iterables.partition(sources, ExcerptRounds.MAX_SOURCES_A_ROUND)) {
            for (Source lacking : exchange.pick(plan, message, round, export.timeout(), slab::add)) {
                if (isWanted.test(lacking.tile()) && plan.needs(lacking)) {
                    throw exchange.unavailable(plan.dataset(), lacking.tile());
                }
            }
        }
        if (mayLackSome ? slab.filled() > selection.size() : slab.filled() != selection.size()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "Dataset '%s' has %,d values in the window for a selection of %,d. Select only steps that version %d has.",
                    plan.dataset().name(),
                    slab.filled(),
                    selection.size(),
                    plan.snapshot());
        }
        return slab;
    }

    private void readRows(Principal caller, RowsRequest request, Consumer<CellRows> client) {
        Export export = begin(caller, request.getExport(), request.getGeneration());
        ExportPlan plan = export.plan();
        Schema schema = plan.dataset().schema();
        boolean isOneStep = schema.isTimeless() || plan.window().times().length() == 1;
        if (schema.geometry() instanceof RectilinearGrid
                || (schema.geometry() instanceof Geometry.Grid && !isOneStep)) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "Only a swath, or one step of a curvilinear grid, can be read as rows.");
        }
        admission.checkSize(caller, plan);
        RowDecoder decoder = new RowDecoder(
                plan, CellSelection.layersOf(request.getLayersList(), schema), request.getGranulesList());
        rounds.send(
                export,
                plan.allSources(Set.copyOf(request.getGranulesList())).iterator(),
                excerpt -> decoder.decode(excerpt.getPiece(), client));
    }
}
