package org.trixel.node.data;

import java.util.List;
import java.util.Set;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.tile.BatchId;

/** Tells which batches have a piece that no node can show. */
public interface LostBatches {
    Set<BatchId> among(List<StoredBatch> batches);
}
