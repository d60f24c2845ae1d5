package org.trixel.node.export;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.cells.CellWindow;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.Calendar;
import org.trixel.node.data.DataServices;
import org.trixel.node.export.ExportPlan.Source;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.ReplicaLocator;
import org.trixel.node.rpc.ScatterGather;
import org.trixel.node.rpc.TileReplicaLocator;
import org.trixel.piece.Patch;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceExcerpt;
import org.trixel.piece.cut.PieceSplitter;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.WindowWire;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.CellSelectionProto;
import org.trixel.protocol.v1.Excerpt;
import org.trixel.protocol.v1.ExcerptRequest;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.PickRequest;
import org.trixel.protocol.v1.PickedCells;
import org.trixel.protocol.v1.PieceKeyProto;

/**
 * Both ends of the calls {@code ReadExcerpts} and {@code PickCells}: fetches cells from their holders at this site, and
 * answers from this node's own. Cells that are not reduced cross no link between sites. Thread-safe.
 */
record ExcerptExchange(PeerNetwork network, CatalogView catalog, DataServices data) {
    private static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(5);
    private static final int REPLY_BYTES = 256 << 10;
    private static final Duration REPLY_TIME = Duration.ofMillis(250);

    /** Returns the sources that no node of this site has given within the timeout. */
    List<Source> gather(ExportPlan plan, List<Source> sources, Duration timeout, Consumer<Excerpt> excerpts) {
        return scatter(plan, sources, timeout, (node, items, answers) -> {
            ExcerptRequest request = requestFor(plan, items);
            Map<PieceKeyProto, Integer> places = new HashMap<>();
            for (int place = 0; place < items.size(); place++) {
                places.put(request.getSources(place).getKey(), place);
            }
            network.stream(
                    node,
                    PeersGrpc.getReadExcerptsMethod(),
                    request,
                    excerpt -> answers.accept(
                            List.of(places.getOrDefault(excerpt.getSource(), -1)), () -> excerpts.accept(excerpt)));
        });
    }

    /** Likewise, for the blocks of a {@link ValuePicker}, which are handed on one at a time. */
    List<Source> pick(
            ExportPlan plan,
            CellSelectionProto selection,
            List<Source> sources,
            Duration timeout,
            Consumer<ByteString> blocks) {
        return scatter(
                plan,
                sources,
                timeout,
                (node, items, answers) -> network.stream(
                        node,
                        PeersGrpc.getPickCellsMethod(),
                        PickRequest.newBuilder()
                                .setExcerpts(requestFor(plan, items))
                                .setSelection(selection)
                                .build(),
                        picked -> answers.accept(
                                picked.getSourcesList(),
                                () -> picked.getBlocksList().forEach(blocks))));
    }

    private static ExcerptRequest requestFor(ExportPlan plan, List<Source> sources) {
        ExcerptRequest.Builder request = ExcerptRequest.newBuilder()
                .setDataset(plan.dataset().id().toString())
                .setWindow(WindowWire.encode(plan.window()));
        for (Source source : sources) {
            request.addSourcesBuilder().setKey(ModelWire.encode(source.key())).addAllUnits(source.units());
        }
        return request.build();
    }

    private List<Source> scatter(
            ExportPlan plan, List<Source> sources, Duration timeout, ScatterGather.Task<Source> task) {
        ReplicaLocator<Source> replicas = new TileReplicaLocator<Source>(
                        catalog, Source::tile, source -> List.of(source.batch()))
                .only(network::isAtThisSite);
        return new ScatterGather<>(network, replicas, task, new IdleTimeout(timeout), () -> {})
                .hedgedIf(true)
                .dividedBy(plan::leavesOf)
                .run(sources);
    }

    TrixelException unavailable(Dataset dataset, Tile tile) {
        Calendar calendar = dataset.schema().calendar();
        return new TrixelException(
                ErrorCode.DATA_UNAVAILABLE,
                "No node of site %s has the cells of dataset '%s' in trixel %d%s. An export reads only at the sites that it"
                        + " asks: add nodes of another to TRIXEL_URL, or see 'trixel status'.",
                network.self().site(),
                dataset.name(),
                tile.trixel().id(),
                tile.isTimeless()
                        ? ""
                        : " from %s to %s"
                                .formatted(
                                        calendar.format(tile.period().start()),
                                        calendar.format(tile.period().end())));
    }

    /** Answers for each piece that this node can read. */
    void serve(Member caller, ExcerptRequest request, Consumer<Excerpt> replies) {
        Dataset dataset = datasetFor(caller, request);
        CellWindow window = WindowWire.decode(request.getWindow());
        data.pieceTasks()
                .runEach(
                        request.getSourcesCount(),
                        item -> read(request.getSources(item), dataset, window, PieceExcerpt::of),
                        (piece, item) -> piece.ifPresent(bytes -> replies.accept(Excerpt.newBuilder()
                                .setSource(request.getSources(item).getKey())
                                .setPiece(UnsafeByteOperations.unsafeWrap(bytes))
                                .build())));
    }

    /** Likewise. Small answers share a reply. */
    void servePicks(Member caller, PickRequest picks, Consumer<PickedCells> replies) {
        ExcerptRequest request = picks.getExcerpts();
        Dataset dataset = datasetFor(caller, request);
        CellWindow window = WindowWire.decode(request.getWindow());
        CellSelection selection = CellSelection.of(picks.getSelection(), dataset.schema());
        PickedCells.Builder reply = PickedCells.newBuilder();
        AtomicLong bytes = new AtomicLong();
        Stopwatch age = new Stopwatch();
        ValuePicker picker = new ValuePicker(selection);
        data.pieceTasks()
                .runEach(
                        request.getSourcesCount(),
                        item -> read(request.getSources(item), dataset, window, picker::blocksOf),
                        (picked, item) -> picked.ifPresent(blocks -> {
                            reply.addSources(item).addAllBlocks(blocks);
                            blocks.forEach(block -> bytes.addAndGet(block.size()));
                            if (bytes.get() >= REPLY_BYTES || age.elapsed().compareTo(REPLY_TIME) > 0) {
                                replies.accept(reply.build());
                                reply.clear();
                                bytes.set(0);
                                age.restart();
                            }
                        }));
        if (reply.getSourcesCount() > 0) {
            replies.accept(reply.build());
        }
    }

    private Dataset datasetFor(Member caller, ExcerptRequest request) {
        checkState(network.isAtThisSite(caller), "Node %s of another site asked for raw cells", caller);
        return data.datasets().requireById(DatasetId.parse(request.getDataset()), CATALOG_TIMEOUT);
    }

    private <T> Optional<T> read(
            ExcerptRequest.Source source, Dataset dataset, CellWindow window, Function<List<Patch>, T> work) {
        PieceKey key = ModelWire.decode(source.getKey());
        return data.pieces().read(key, stored -> {
            Piece piece = PieceSplitter.lazily(
                    key.tile(),
                    stored,
                    dataset,
                    Halo.NONE,
                    catalog.tileMap().tilings().of(dataset));
            List<Patch> wanted =
                    piece.patches(dataset, unit -> Collections.binarySearch(source.getUnitsList(), unit) >= 0).stream()
                            .filter(patch -> patch.isOwned()
                                    && patch.times().overlaps(window.times())
                                    && patch.extent().overlaps(window.region()))
                            .toList();
            return work.apply(wanted);
        });
    }
}
