package org.trixel.ingest;

import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;

/**
 * The lease of an uncommitted ingest. A background thread renews it in the catalog for as long as the
 * {@link IngestPipeline} runs; without renewals, nodes take its process for dead, abort the ingest and sweep its
 * pieces. Closing the lease between {@link #beforeSending} and the commit aborts the ingest at once.
 */
public final class IngestLease implements AutoCloseable {
    /**
     * Aborting only saves the federation from waiting for the lease to expire, so it is not worth much of the user's
     * time.
     */
    private static final Duration ABORT_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

    /** A write to the catalog. */
    public interface Write {
        void make(UUID ingest, Duration timeout);
    }

    private final Write renew;
    private final Write abort;
    private final UUID ingest;
    private final TaskGroup renewer = new TaskGroup(1);
    private volatile @Nullable TrixelException abortedBy;
    private boolean hasPieces;

    /** Starts renewing after one period, so an ingest that is shorter than that costs the catalog nothing. */
    public IngestLease(Write renew, Write abort, UUID ingest, Duration period) {
        this.renew = renew;
        this.abort = abort;
        this.ingest = ingest;
        renewer.start(() -> {
            for (boolean isRenewed = true; abortedBy == null; isRenewed = renew(period)) {
                InterruptibleWaits.sleep(isRenewed ? period : RETRY_PAUSE);
            }
        });
    }

    /** Throws {@link ErrorCode#STALE_INGEST} if the ingest is known to be aborted, so that it can start again early. */
    void beforeSending() {
        TrixelException failure = abortedBy;
        if (failure != null) {
            throw failure;
        }
        hasPieces = true;
    }

    void committed() {
        hasPieces = false;
    }

    /** Returns once the ingest is aborted, unless it has committed. */
    void abort(Duration timeout) {
        abort.make(ingest, timeout);
        hasPieces = false;
    }

    private boolean renew(Duration timeout) {
        try {
            renew.make(ingest, timeout);
            return true;
        } catch (TrixelException e) {
            if (e.code() == ErrorCode.STALE_INGEST) {
                abortedBy = e;
            }
            return false;
        }
    }

    /**
     * Stops renewing, and aborts the ingest unless it is known to have committed. If a commit's outcome is unknown, the
     * catalog settles it: whichever of the commit and the abort it has first stands.
     */
    @Override
    public void close() {
        renewer.close();
        boolean wasInterrupted = Thread.interrupted();
        try {
            if (hasPieces) {
                abort(ABORT_TIMEOUT);
            }
        } catch (TrixelException _) {
            // The lease runs out instead.
        } finally {
            if (wasInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
