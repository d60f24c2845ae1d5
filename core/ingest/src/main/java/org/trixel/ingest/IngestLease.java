package org.trixel.ingest;

import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;

/** Tells the federation that an ingest is still wanted, for as long as it runs; and that it is not, if it fails. */
final class IngestLease implements AutoCloseable {
    /** Abandoning only saves the federation some waiting, so it is not worth much of the user's. */
    private static final Duration ABORT_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

    private final IngestCalls calls;
    private final UUID ingest;
    private final TaskGroup renewer = new TaskGroup(1);
    private volatile @Nullable TrixelException abortedBy;
    private boolean hasPieces;

    /** An ingest that is shorter than one period costs the catalog nothing. */
    IngestLease(IngestCalls calls, UUID ingest, Duration period) {
        this.calls = calls;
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
        calls.abort(ingest, timeout);
        hasPieces = false;
    }

    private boolean renew(Duration timeout) {
        try {
            calls.renew(ingest, timeout);
            return true;
        } catch (TrixelException e) {
            if (e.code() == ErrorCode.STALE_INGEST) {
                abortedBy = e;
            }
            return false;
        }
    }

    /** If a commit's outcome is unknown, the catalog settles it: whichever it has first stands. */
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
