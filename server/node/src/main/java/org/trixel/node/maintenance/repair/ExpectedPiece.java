package org.trixel.node.maintenance.repair;

import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.tile.PieceKey;

record ExpectedPiece(Dataset dataset, StoredBatch batch, PieceKey key, int slot, boolean isPending) {
    boolean isSupplement() {
        return !key.supplement().equals(Halo.NONE);
    }
}
