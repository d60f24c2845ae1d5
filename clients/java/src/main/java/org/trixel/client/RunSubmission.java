package org.trixel.client;

import java.util.Optional;
import java.util.function.Consumer;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.result.JobId;
import org.trixel.protocol.v1.ResultFrame;
import org.trixel.protocol.v1.SubmitRequest;

/**
 * A run's submission, for as long as the catalog may lack its record. A node may answer a small run first, and the record is
 * lost if that node dies. So the client keeps the submission, pinned to the snapshot that it was given. It resumes with that,
 * and submits it again before it shows the job's id. Thread-safe.
 */
final class RunSubmission {
    private final Consumer<SubmitRequest> submit;
    private SubmitRequest request;
    private boolean isPinned;
    private boolean isRecorded;
    private boolean hasSecondId;

    /** @param submit returns once the catalog has that job's record */
    RunSubmission(SubmitRequest request, Consumer<SubmitRequest> submit) {
        this.request = request;
        this.submit = submit;
    }

    synchronized JobId id() {
        return new JobId(request.getId());
    }

    /** What a fetch must carry. */
    synchronized Optional<SubmitRequest> ifUnrecorded() {
        return isRecorded ? Optional.empty() : Optional.of(request);
    }

    /** Takes a frame with a layout. */
    synchronized void answered(ResultFrame frame) {
        isRecorded |= !frame.getIsUnrecorded();
        if (!isPinned) {
            isPinned = true;
            request = request.toBuilder()
                    .setSnapshot(frame.getLayout().getSnapshot())
                    .setSnapshotId(frame.getLayout().getSnapshotId())
                    .build();
        }
    }

    /**
     * Makes a call that carries the submission. An earlier try, whose answer never came, may have bound the id to another
     * snapshot. A node then refuses the pinned job as a bad argument, and it goes on under a new id.
     */
    void sending(Runnable call) {
        try {
            call.run();
        } catch (TrixelException e) {
            if (!saysIdIsTaken(e) || !drawSecondId()) {
                throw e;
            }
            call.run();
        }
    }

    /** A sink may refuse with the same code. */
    private boolean saysIdIsTaken(TrixelException e) {
        return e.code() == ErrorCode.BAD_ARGUMENT
                && String.valueOf(e.getMessage()).contains(id().text());
    }

    private synchronized boolean drawSecondId() {
        if (!isPinned || isRecorded || hasSecondId) {
            return false;
        }
        hasSecondId = true;
        request = request.toBuilder().setId(JobId.random().toString()).build();
        return true;
    }

    /** An id under which the catalog has this job, at the snapshot that was read. */
    synchronized JobId recordedId() {
        if (!isRecorded) {
            sending(() -> submit.accept(request));
            isRecorded = true;
        }
        return id();
    }
}
