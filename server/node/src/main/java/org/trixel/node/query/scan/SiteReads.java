package org.trixel.node.query.scan;

import java.util.ArrayList;
import java.util.List;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.tile.Tile;
import org.trixel.node.data.HaloExchange;
import org.trixel.node.data.SitePieces;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.piece.PieceBytes;

/** What the scan of one tile reads from other nodes of its site. Not thread-safe. */
final class SiteReads {
    private record Opened(StoredBatch batch, Tile tile) {}

    private final SitePieces pieces;
    private final TileMap map;
    private final HaloExchange halos;
    private final JobTrafficCounter traffic;
    private final boolean readsTimed;
    private final List<Opened> opened = new ArrayList<>();

    /** @param readsTimed whether the scan was sent to its partners, and not to its own tile */
    SiteReads(SitePieces pieces, HaloExchange halos, JobTrafficCounter traffic, boolean readsTimed) {
        this.readsTimed = readsTimed;
        this.pieces = pieces;
        map = pieces.map();
        this.halos = halos;
        this.traffic = traffic;
    }

    boolean readsTimed() {
        return readsTimed;
    }

    HaloExchange halos() {
        return halos;
    }

    /** The same for the whole scan, which a split would otherwise show some cells twice, or not at all. */
    TileMap map() {
        return map;
    }

    void prefetch(List<SitePieces.Wanted> wanted) {
        pieces.prefetch(wanted, traffic);
    }

    PieceBytes open(StoredBatch batch, Tile tile) {
        opened.add(new Opened(batch, tile));
        return pieces.open(batch, tile, traffic);
    }

    /** After the scan has met corruption. */
    void doubtAll() {
        opened.forEach(piece -> pieces.doubt(piece.batch(), piece.tile()));
    }
}
