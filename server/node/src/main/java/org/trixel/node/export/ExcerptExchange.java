package org.trixel.node.export;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.UnsafeByteOperations;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.cells.CellWindow;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.dataset.Halo;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.PieceKey;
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
import org.trixel.protocol.v1.Excerpt;
import org.trixel.protocol.v1.ExcerptRequest;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.PieceKeyProto;

/**
 * Both ends of the call {@code ReadExcerpts}: fetches excerpts of pieces from their holders at this site, and answers
 * from this node's own. Cells that are not reduced cross no link between sites. Thread-safe.
 */
record ExcerptExchange(PeerNetwork network, CatalogView catalog, DataServices data) {
    private static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(5);

    /** Returns the sources that no node of this site has given within the timeout. */
    List<Source> gather(ExportPlan plan, List<Source> sources, Duration timeout, Consumer<Excerpt> excerpts) {
        ReplicaLocator<Source> replicas = new TileReplicaLocator<Source>(
                        catalog, Source::tile, source -> List.of(source.batch()))
                .only(network::isAtThisSite);
        ScatterGather.Task<Source> task = (node, items, answers) -> {
            ExcerptRequest.Builder request = ExcerptRequest.newBuilder()
                    .setDataset(plan.dataset().id().toString())
                    .setWindow(WindowWire.encode(plan.window()));
            Map<PieceKeyProto, Integer> places = new HashMap<>();
            for (Source item : items) {
                PieceKeyProto key = ModelWire.encode(item.key());
                places.put(key, request.getSourcesCount());
                request.addSourcesBuilder().setKey(key).addAllUnits(item.units());
            }
            network.stream(
                    node,
                    PeersGrpc.getReadExcerptsMethod(),
                    request.build(),
                    excerpt -> answers.accept(
                            List.of(places.getOrDefault(excerpt.getSource(), -1)), () -> excerpts.accept(excerpt)));
        };
        return new ScatterGather<>(network, replicas, task, new IdleTimeout(timeout), () -> {})
                .hedgedIf(true)
                .dividedBy(plan::leavesOf)
                .run(sources);
    }

    /** Answers for each piece that this node can read. */
    void serve(Member caller, ExcerptRequest request, Consumer<Excerpt> replies) {
        checkState(network.isAtThisSite(caller), "Node %s of another site asked for raw cells", caller);
        Dataset dataset = data.datasets().requireById(DatasetId.parse(request.getDataset()), CATALOG_TIMEOUT);
        CellWindow window = WindowWire.decode(request.getWindow());
        data.pieceTasks()
                .runEach(
                        request.getSourcesCount(),
                        item -> excerptOf(request.getSources(item), dataset, window),
                        (piece, item) -> piece.ifPresent(bytes -> replies.accept(Excerpt.newBuilder()
                                .setSource(request.getSources(item).getKey())
                                .setPiece(UnsafeByteOperations.unsafeWrap(bytes))
                                .build())));
    }

    private Optional<byte[]> excerptOf(ExcerptRequest.Source source, Dataset dataset, CellWindow window) {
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
            return PieceExcerpt.of(wanted);
        });
    }
}
