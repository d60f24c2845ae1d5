package org.trixel.node.ingest;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.TileSize;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.tile.Tilings;
import org.trixel.model.work.YieldPoint;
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
    /** Between two slices the core goes to a scan, which keeps it for longer than a small piece takes. */
    private static final long MAX_SLICE_BYTES = 1 << 20;

    private final Tilings tilings;
    private final CpuScheduler cpu;
    private final Map<Integer, CellOwners> ownersByLevel = new HashMap<>();
    private final ParentBudget.Child memory;

    BatchVerifier(Tilings tilings, CpuScheduler cpu, ParentBudget parent) {
        this.tilings = tilings;
        this.cpu = cpu;
        for (TileSize size : TileSize.values()) {
            // Only coarse grids have long tiles, and their owners take little room.
            long bytes = parent.heapBytes() / (size == TileSize.BASE ? 48 : 192);
            ownersByLevel.computeIfAbsent(tilings.of(size).level(), level -> new CellOwners(level, bytes));
        }
        this.memory = parent.newChild(ParentBudget.Role.WORKER, 0);
    }

    /** Passes on each piece once it is found valid, and returns only if together they are what the batch says. */
    void verify(Dataset dataset, Batch batch, BiConsumer<Tile, byte[]> valid) {
        Tiling tiling = tilings.of(dataset);
        CellOwners owners = requireNonNull(ownersByLevel.get(tiling.level()));
        PieceVerifier verifier = new PieceVerifier(dataset, dataset.ingestHalo(), tiling, owners);
        Map<Tile, PlannedPiece> slice = new LinkedHashMap<>();
        long bytes = 0;
        for (Map.Entry<Tile, PlannedPiece> next : batch.planned().entrySet()) {
            if (!slice.isEmpty() && bytes + next.getValue().maxBytes() > MAX_SLICE_BYTES) {
                encode(dataset, slice, verifier).forEach(valid);
                slice = new LinkedHashMap<>();
                bytes = 0;
            }
            slice.put(next.getKey(), next.getValue());
            bytes += next.getValue().maxBytes();
        }
        encode(dataset, slice, verifier).forEach(valid);
        verifier.checkHasSeenAllOf(batch);
    }

    private Map<Tile, byte[]> encode(Dataset dataset, Map<Tile, PlannedPiece> slice, PieceVerifier verifier) {
        long kept = 0;
        long peak = 0;
        for (PlannedPiece planned : slice.values()) {
            peak = Math.max(peak, kept + PieceVerifier.maxHeapBytes(dataset, planned));
            kept += planned.maxBytes();
        }
        try (ParentBudget.Lease lease = memory.newLease()) {
            lease.grow(peak);
            return cpu.compute(cpu.ingests(), () -> {
                Map<Tile, byte[]> pieces = new LinkedHashMap<>();
                slice.forEach((tile, planned) -> {
                    YieldPoint.offer();
                    byte[] piece = planned.encode();
                    verifier.verify(tile, PieceBytes.of(piece));
                    pieces.put(tile, piece);
                });
                return pieces;
            });
        }
    }
}
