package org.trixel.node.ingest;

import java.util.function.BiConsumer;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.piece.PieceBytes;
import org.trixel.piece.cut.Batch;
import org.trixel.piece.cut.CellOwners;
import org.trixel.piece.cut.PlannedPiece;
import org.trixel.piece.verify.PieceVerifier;

/**
 * Encodes the pieces of each batch that this node has cut, and runs a {@link PieceVerifier} over each before it is sent. All copies come from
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

    /** Passes on each piece once it is found valid, and returns only if together they are what the batch says. */
    void verify(Dataset dataset, Batch batch, BiConsumer<Tile, byte[]> valid) {
        PieceVerifier verifier = new PieceVerifier(dataset, dataset.ingestHalo(), tiling, owners);
        batch.planned().forEach((tile, planned) -> valid.accept(tile, encode(dataset, tile, planned, verifier)));
        verifier.checkHasSeenAllOf(batch);
    }

    private byte[] encode(Dataset dataset, Tile tile, PlannedPiece planned, PieceVerifier verifier) {
        try (ParentBudget.Lease lease = memory.newLease()) {
            lease.grow(PieceVerifier.maxHeapBytes(dataset, planned));
            return cpu.compute(cpu.ingests(), () -> {
                byte[] piece = planned.encode();
                verifier.verify(tile, PieceBytes.of(piece));
                return piece;
            });
        }
    }
}
