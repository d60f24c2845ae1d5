package org.trixel.node.ingest;

import org.trixel.model.dataset.Dataset;
import org.trixel.model.tile.Tiling;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.piece.cut.Batch;
import org.trixel.piece.cut.CellOwners;
import org.trixel.piece.verify.PieceVerifier;

/**
 * Runs a {@link PieceVerifier} over each batch that this node has cut, before any of it is sent. All copies come from
 * these bytes, so a fault in the cutting would spoil every one. This class bounds that work, by the node's memory
 * budget and by its share of the cores. Thread-safe.
 */
final class BatchVerifier {
    private final Tiling tiling;
    private final CpuScheduler cpu;
    private final CellOwners owners;
    private final ParentBudget.Child memory;

    BatchVerifier(Tiling tiling, CpuScheduler cpu, ParentBudget parent) {
        this.tiling = tiling;
        this.cpu = cpu;
        this.owners = new CellOwners(tiling.level(), parent.heapBytes() / 48);
        this.memory = parent.newChild(ParentBudget.Role.WORKER, 0);
    }

    void verify(Dataset dataset, Batch batch) {
        try (ParentBudget.Lease lease = memory.newLease()) {
            lease.grow(PieceVerifier.maxHeapBytes(dataset, batch));
            cpu.run(
                    cpu.ingests(),
                    () -> new PieceVerifier(dataset, dataset.ingestHalo(), tiling, owners).verify(batch));
        }
    }
}
