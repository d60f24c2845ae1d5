package org.trixel.node.ingest;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.tile.Tiling;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.piece.cut.CellOwners;
import org.trixel.piece.verify.BatchContents;
import org.trixel.piece.verify.PieceVerifier;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.CutProto;
import org.trixel.protocol.v1.Parcel;
import org.trixel.protocol.v1.TilePiece;

/**
 * Checks a bulk loader's parcel for {@link LoaderService}, before any of it is stored: runs a {@link PieceVerifier}
 * over each piece, and returns what the pieces contain. This class bounds that work, by the node's memory budget and by
 * its share of the cores. Thread-safe.
 */
final class ParcelVerifier {
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    /** Enough for the JIT to compile the verifier. */
    private static final int WARM_UP_BYTES = 8 << 20;

    private final Tiling tiling;
    private final CpuScheduler cpu;
    private final CellOwners owners;
    private final ParentBudget.Child memory;

    /** A usual parcel needs under a hundredth of what is allowed for here. */
    private final Semaphore verifiers =
            new Semaphore(Math.clamp(HEAP_BYTES / 7 / PieceVerifier.MAX_HEAP_BYTES, 1, Integer.MAX_VALUE), true);

    ParcelVerifier(Tiling tiling, CpuScheduler cpu, ParentBudget parent) {
        this.tiling = tiling;
        this.cpu = cpu;
        this.owners = new CellOwners(tiling.level(), HEAP_BYTES / 48);
        this.memory = parent.newChild(ParentBudget.Role.WORKER, 0);
    }

    BatchContents verify(Parcel parcel, Dataset dataset, CutProto cut) {
        InterruptibleWaits.acquire(verifiers, 1);
        try (ParentBudget.Lease lease = memory.newLease()) {
            lease.grow(maxHeapBytes(parcel, dataset));
            return cpu.compute(cpu.verification(), () -> verifyPieces(parcel, dataset, cut));
        } finally {
            verifiers.release();
        }
    }

    /**
     * Verifies a sample repeatedly, for {@link VerifierWarmUp}. It runs as maintenance, and takes no turn that a
     * loader's parcel could be waiting for.
     */
    void warmUp(Parcel sample, Dataset dataset) {
        try (ParentBudget.Lease lease = memory.newLease()) {
            lease.growWithin(sample.getSerializedSize() + maxHeapBytes(sample, dataset), Duration.ZERO);
            cpu.run(cpu.maintenance(), () -> {
                if (dataset.schema().geometry() instanceof RectilinearGrid grid) {
                    owners.prefetch(grid);
                }
                for (int bytes = 0; bytes < WARM_UP_BYTES; bytes += sample.getSerializedSize()) {
                    verifyPieces(sample, dataset, sample.getVerifiedCut());
                }
            });
        }
    }

    private static long maxHeapBytes(Parcel parcel, Dataset dataset) {
        List<ReceivedBytes> pieces = parcel.getPiecesList().stream()
                .map(piece -> new ReceivedBytes(piece.getPiece()))
                .toList();
        return PieceVerifier.maxHeapBytes(dataset, pieces);
    }

    private BatchContents verifyPieces(Parcel parcel, Dataset dataset, CutProto cut) {
        PieceVerifier verifier = new PieceVerifier(dataset, ModelWire.decode(cut.getHalo()), tiling, owners);
        for (TilePiece piece : parcel.getPiecesList()) {
            verifier.verify(ModelWire.decode(piece.getTile()), new ReceivedBytes(piece.getPiece()));
        }
        return verifier.contents();
    }
}
