package org.trixel.node.maintenance.repair;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.PieceKey;
import org.trixel.protocol.rpc.InterruptibleWaits;

/**
 * The backfill of a {@link HaloWidening} on one node: walks a dataset's stored batches, and finds the halo supplements
 * that this node lacks for the wider halo. Clients decide how many widenings are asked for, and each walk holds batch
 * records that no memory budget is charged for, so only a few run at once and the others queue. Thread-safe.
 */
final class HaloBackfills {
    static final int MAX_RUNNING = 3;

    /** How often a queued backfill checks that its widening is still wanted. */
    private static final Duration RECHECK_PAUSE = Duration.ofSeconds(1);

    private final ExpectedPieces expectedPieces;
    private final Predicate<PieceKey> isHere;
    private final Semaphore turns = new Semaphore(MAX_RUNNING, /* fair= */ true);

    HaloBackfills(ExpectedPieces expectedPieces, Predicate<PieceKey> isHere) {
        this.expectedPieces = expectedPieces;
        this.isHere = isHere;
    }

    /**
     * Hands the missing supplements to {@code gather}, a page at a time. Fails with {@link ErrorCode#CANCELLED} if the
     * thread is interrupted, and with {@link ErrorCode#WIDENING_CANCELLED} once the halo is no longer wanted.
     */
    void run(Dataset dataset, Halo halo, BooleanSupplier isWanted, Consumer<List<ExpectedPiece>> gather) {
        Runnable checkWanted = () -> {
            TrixelException.throwIfInterrupted();
            if (!isWanted.getAsBoolean()) {
                throw dataset.wideningCancelled();
            }
        };
        do {
            checkWanted.run();
        } while (!InterruptibleWaits.tryAcquire(turns, RECHECK_PAUSE));
        try {
            ExpectedPiecePages pages = new ExpectedPiecePages(gather, (_, _) -> {});
            expectedPieces.forEachBatchOf(dataset.id(), batch -> {
                checkWanted.run();
                pages.add(
                        dataset.id(),
                        batch,
                        expectedPieces.supplements(dataset, batch, halo).filter(supplement -> {
                            // One batch may have millions.
                            checkWanted.run();
                            return !isHere.test(supplement.key());
                        }));
            });
            pages.flush();
        } finally {
            turns.release();
        }
    }
}
