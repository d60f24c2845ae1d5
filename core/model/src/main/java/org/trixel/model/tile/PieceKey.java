package org.trixel.model.tile;

import org.trixel.model.dataset.Halo;

/**
 * The key under which a node stores a piece: the immutable bytes that hold one batch's cells for one tile.
 *
 * @param supplement {@link Halo#NONE} for the piece as it was ingested. Otherwise the key names a <i>halo
 *     supplement</i>: all of the batch's cells that other tiles own within that halo, gathered later because the
 *     dataset's halo was widened.
 */
public record PieceKey(BatchId batch, Tile tile, Halo supplement) {
    public PieceKey(BatchId batch, Tile tile) {
        this(batch, tile, Halo.NONE);
    }
}
