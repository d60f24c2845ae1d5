package org.trixel.node.maintenance.repair;

import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.tile.PieceKey;

/**
 * A piece or a halo supplement that, according to the catalog, this node should have on its disk.
 *
 * @param slot the tile map's slot of its tile
 * @param isPending whether only a pending split or move needs it here, so that lacking it puts no data at risk
 */
record ExpectedPiece(Dataset dataset, StoredBatch batch, PieceKey key, int slot, boolean isPending) {
    boolean isSupplement() {
        return !key.supplement().equals(Halo.NONE);
    }
}
