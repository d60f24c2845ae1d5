package org.trixel.client;

import java.time.Duration;
import java.util.List;
import org.trixel.protocol.rpc.Patience;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.DivisionProto;
import org.trixel.protocol.v1.MapReply;
import org.trixel.protocol.v1.MapRequest;
import org.trixel.protocol.v1.SelectionProto;
import org.trixel.protocol.v1.SplitRequest;
import org.trixel.protocol.v1.SplittingProto;
import org.trixel.protocol.v1.SplittingRequest;
import org.trixel.protocol.v1.TileProto;

/** What an operator may see and change of the tile map. Thread-safe. */
public final class TileMapClient {
    private final Nodes nodes;
    private final Duration timeout;

    TileMapClient(Nodes nodes, Duration timeout) {
        this.nodes = nodes;
        this.timeout = timeout;
    }

    /** @param limit the most leaves to list */
    public MapReply map(SelectionProto selection, int limit) {
        MapRequest request =
                MapRequest.newBuilder().setSelection(selection).setLimit(limit).build();
        return nodes.call(ClientsGrpc.getShowMapMethod(), _ -> request, timeout);
    }

    /** Returns when jobs and ingests use the tiles' children. A tile that is split already stays as it is. */
    public void split(List<TileProto> tiles, int levels, int parts, ProgressListener progress) {
        SplitRequest request = SplitRequest.newBuilder()
                .addAllTiles(tiles)
                .setDivision(DivisionProto.newBuilder().setLevels(levels).setParts(parts))
                .setTimeoutMillis(timeout.toMillis())
                .build();
        Patience patience = new Patience(timeout);
        nodes.withFailover(
                patience,
                node -> node.stream(ClientsGrpc.getSplitTilesMethod(), request, reply -> {
                    patience.progressed();
                    progress.reached(reply.getFraction());
                }));
    }

    /** Changes the settings that are given, and returns them all. */
    public SplittingProto setSplitting(SplittingProto change) {
        SplittingRequest.Builder request = SplittingRequest.newBuilder().setChange(change);
        return nodes.call(
                ClientsGrpc.getSetSplittingMethod(),
                millis -> request.setTimeoutMillis(millis).build(),
                timeout);
    }
}
