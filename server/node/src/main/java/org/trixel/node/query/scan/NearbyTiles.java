package org.trixel.node.query.scan;

import java.util.List;
import java.util.stream.Stream;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.mesh.Trixel;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.Patch;

/**
 * The stored tiles of one level that may own cells near a scanned trixel, whatever its own level. A scan that takes from
 * each of them what that owns has every such cell once, and needs no halo. That is how it reads timeless tiles and tiles of
 * another size.
 *
 * @param map the same throughout the scan, or a split could show a cell twice
 * @param near the base trixels within the distance
 */
record NearbyTiles(TileMap map, Trixel scanned, long millimetres, List<Trixel> near) {
    static NearbyTiles within(TileMap map, Trixel scanned, long millimetres, int level) {
        return new NearbyTiles(map, scanned, millimetres, TrixelCover.near(scanned, millimetres, level));
    }

    /** A batch that lies on every node stays whole there, even if its timeless tile is split. */
    Stream<Tile> leaves(StoredBatch batch, TimeRange period) {
        return near.stream()
                .map(trixel -> new Tile(trixel, period))
                .filter(batch::has)
                .flatMap(base -> base.isTimeless() && !batch.isPlaced()
                        ? Stream.of(base)
                        : map
                                .leaves(base, leaf -> TrixelCover.mayBeWithin(leaf.trixel(), scanned, millimetres))
                                .stream());
    }

    /** Whether a patch of one of the {@link #leaves} is to be taken. */
    boolean takes(Patch patch) {
        return patch.isOwned() && TrixelCover.mayBeWithin(scanned, patch.extent(), millimetres);
    }
}
